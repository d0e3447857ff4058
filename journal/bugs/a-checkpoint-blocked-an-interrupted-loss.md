# A newer checkpoint lets no decision pass after an interrupted loss

**Found by** a model that tried the last fixes of 0.8.0 on real processes. It is open, and no fix had caused it.

**How it showed.** Backups held the half-sealed block of a loss that was later finished, and the validators had its checkpoint. A second loss went back to those backups, and its first try was interrupted. Every further decision ended in `unknown`.
Starting the validators without `checkpoint.json` ended the stall, in the one run that tried it.

**Cause,** by reading only. A validator takes the checkpoint's certificate for that block, whose finishing proposal no disk holds. It drops that certificate only for a decision with another claim or no higher sequence, and a second try has neither.

**Test.** `scripts/known-issues/open/checkpoint_blocks_an_interrupted_loss.py` is expected to fail. We had no time to try a cure.
