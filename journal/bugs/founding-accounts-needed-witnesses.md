# The founding accounts needed witnesses

**Found by** a model testing an unreleased fix on real processes.

**How it showed.** Among 49 validators, a member that reached only its own could not fetch 98,000 founding accounts. So its feed, its statement, an audit and a new observer all failed.

**Cause.** [Unproved reads of several members' accounts](a-list-of-accounts-believed-anybody.md) had begun to ask witnesses, but in pages that were too long for one carrier. The founding accounts need no witnesses, since the network's id covers them.

**Fix.** Their first read takes any one source's word again. Other unproved reads use short pages where answers must be carried, as witnessed reads do.

**Test.** `founding_accounts_that_fit_the_networks_id_need_no_witnesses`. It was seen to fail without the fix. The shorter pages have no test of their own.

**Cost.** Through one validator, an unproved read of many accounts takes more requests.
