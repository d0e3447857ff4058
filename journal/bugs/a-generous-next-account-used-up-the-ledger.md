# A generous `--next-account` used up the ledger

**Found by** a model that tested the operator's tools.

**How it showed.** The drafter of an accepted loss gave 100,000,000 to be safe. `propose` cut that down to the ledger's capacity without a word, and `show` bore it out. Afterwards no account could be opened, and each validator took 3.5 GB.
A second recovery could not undo it.

**Cause.** Retired numbers are real accounts that nobody holds. A lying validator's count was capped for that reason, and the drafter's was not.

**Fix.** A number beyond the capacity is bad input. `propose` and `show` refuse a decision that retires over 1,048,576 numbers beyond those that the validators know of. The members may really hold a higher one, if all
memory of it is lost. Each then names it with `--highest-account`, which is a fact that they can check, and no margin. All three commands say how many numbers are left, and how much memory the rest take.

**Test.** `no_guess_of_the_next_account_uses_up_the_ledger`.

**Cost.** One more option. `approve` works offline, so it only states the numbers, and a member that skips `show` can still sign a lying drafter's.
