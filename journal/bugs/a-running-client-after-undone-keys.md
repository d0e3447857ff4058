# A running client after a recovery that undid keys

**Found by** a model that read the caveats of release 0.5.0, and shown by one following up leads.

**How it showed.** Three of four validators get new keys, and a recovery then goes back to the old ones. A running Python client got no answer for payments that settled, and
a running `credits` blamed an honest validator in place of saying `given_up`.

**Cause.** A client took a recovery only if more than f of its sealers still had their keys. It must not drop that rule, or retired keys could take it back at will.

**Fix.** The members' approvals tell the two cases apart. The decision now names the keys that seal it. Validators keep it beside their marks, and `GetHandoffs` gives it with its
approvals. Both clients take the recovery if more than f have approved it with the operator keys that the client knows. They also take one that is reached through their present keys,
which the Python client had refused.

**Tests.** `replaced_keys_are_named_before_anybody_signs_and_a_running_client_goes_back_to_them`, `replaced_keys_take_a_checker_back_only_by_the_members_decision`, and
Python's `test_a_running_client_follows_the_members_back_to_replaced_keys`.

**Both kinds of keys.** If most members had replaced their operator keys too, no approval that the validators showed was by a key that the client trusted. Such a loss needs [approvals by the later keys](replaced-operator-keys-approved-a-recovery.md) anyway, so validators now store and show those too.
`a_running_client_goes_back_to_old_keys_of_both_kinds_by_the_later_approvals` failed before that.

**Release 0.7.0.** A model that tested this on real processes found that clients and validators of 0.7.0 stayed stuck, since they read only each member's first approval. A validator now puts the later approval first for just as many members as it takes.
It checks those against the newest keys that it knows, so that false ones cannot hide true ones. The same test now asserts this, and failed before.

**What is left.** If no survivor knows of the later keys, only the old ones sign, and their thieves could show the same. The client then needs the recovery's checkpoint, as `known_bug_a_checker_stays_on_new_keys_that_the_members_have_lost_all_trace_of` shows.

**Cost.** A decision is longer, and is stored and served with its approvals. A decision file of 0.5.0 cannot be read.
