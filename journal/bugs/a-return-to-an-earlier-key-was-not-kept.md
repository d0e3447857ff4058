# A loss did not keep a member's return to an earlier key

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. Release 0.7.0 keeps no keys at all.

**How it showed.** A member used a temporary operator key at the time of the backups, and then went back to its first. After a loss, the temporary key gave orders again.

**Cause.** The drafter took any key that the kept chain had ever listed for an old one. That is right only if the lost chain has missed a change of the kept one.

**Fix.** It asks that first.

**Test.** `a_loss_keeps_a_return_to_an_earlier_operator_key`. It was written with the fix, and the tester's script had shown the failure.
