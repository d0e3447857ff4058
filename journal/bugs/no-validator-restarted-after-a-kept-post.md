# After a loss to backups of 0.6.0 that kept a post, no validator started again

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** The recovery succeeded. At its next start, each validator said that its log replayed to other blocks than those certified.

**Cause.** The recovery's header got an extension for the roster, which a header of the old version cannot store.

**Fix.** That header gets no extension.

**Test.** `validators_start_again_after_it_has_kept_a_post`.

**Cost.** Clients can prove the kept post only from the next block on.
