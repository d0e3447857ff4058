# Undone newcomers never heard of the recovery

**Found by** a model that read the code.

**How it showed.** A given-up chain had retired every member of the standing one. Its newcomers ran on.

**Cause.** Nobody dials a retired number, and each side had retired the other's.

**Fix.** A validator trades notices with leavers while enough have left to recover by themselves. It says nothing unless the address shows a key that the leaver once had.

**Test.** `a_validator_whose_chain_has_retired_every_standing_member_hears_of_the_recovery` was an expected failure.

**Cost.** Once most members of some epoch have left, their last addresses are dialled once a minute.
