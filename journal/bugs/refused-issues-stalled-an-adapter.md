# Refused issues stalled an adapter

**Found by** a tester, a model, in the fix of [a rejected issue that settled](a-rejected-issue-settled-after-a-rollback.md). No release has it.

**How it showed.** An account with no money sent 20,000 named issues in 13 s, and all were refused. Its member's adapter then paid nothing for 107 s.

**Cause.** A feed's rows lack a submission's name. So the follower fetched the whole block for each refused issue, and synced each name by itself.

**Fix.** It passes over accounts that are no issuers, reads a block once for all its refusals, and stores their names in one commit.

**Test.** `scripts/known-issues/mended/refused_issues_stop_a_members_adapter.py` counts the calls to validators.

**Cost.** If an account is no issuer when the follower reads its refusal, only the adapter that has given the 422 remembers the name.
That matters if a rollback undoes both the refusal and a change of the issuer. An institution still proves each of its issuer's refusals by itself.
