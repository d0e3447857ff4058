# An undone newcomer was not asked for its orders

**Found by** a model that read the code of [what a loss keeps](a-loss-gave-authority-back.md). No release had it.

**How it showed.** Only a newcomer whose admission the loss undid still had its file `orders`. The decision kept no freeze.

**Cause.** The drafter asked only the validators with a seat in the backups.

**Fix.** It asks all that answer. A proof holds whoever shows it, and only members' words count where there is none.

**Test.** `a_loss_keeps_an_order_that_only_an_undone_newcomer_can_prove`, which fails with the program from before the fix.
