# A statement under a checkpoint blamed validators

**Found by** a model that tested recoveries at random.

**How it showed.** With a checkpoint and replaced disks, `statement` waited out its timeout, exited with 3, and said that a sound validator did not serve a block. It should have said `pruned`.

**Cause.** The client refuses a proof by keys that the checkpoint has retired. `fetch_page` dropped that reason, found that the witnesses held the block, and blamed the source.

**Fix.** After such a proof it asks the validators for the same movements as in any other read. That gives `pruned` only if none has a better proof.
Passing the one source's setback on would have been shorter. But the refusal comes before any signature is checked, so one liar could have made any statement `pruned`.

**Test.** `movements_from_before_the_checkpoint_are_pruned`. No test has that liar.

**Cost.** One more read after such a proof.
