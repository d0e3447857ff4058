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

**What is left.** If two thirds of the members had replaced both their keys, nothing that the client trusts has signed. It then needs the recovery's checkpoint.

**Cost.** A decision is longer, and is stored and served with its approvals. A decision file of 0.5.0 cannot be read.
