# A block skipped on a liar's word

**Found by** a model that refereed the snapshots' code, with a patched leader against unchanged validators.

**How it showed.** The leader kept the only certificate of a block, gave its client a receipt, and said `Pruned` to everybody. All loaded its snapshot and dropped the proposal
that they had sealed. When the liar left, nobody held the block.

**Cause.** A download began if all peers that claimed to be ahead had pruned, even if that was one. And any certified snapshot was taken, though a certificate shows only that a block is final.

**Fix.** The five rules of `engine/src/sync/skipping.rs`. The engine now reads each offer before the download does. A certificate exists only after its seals, so whoever sealed the offered
proposal holds it by then, and there is no race.

**Wrong guesses.** Asking for 17 peers' word was not enough. An honest laggard that needs a snapshot would take the liars' newest, and then be the seventeenth to say `Pruned`. Hence the limit on an offer's height.
Nor can 17 always be had: after a loss of disks one survivor may be all that is ahead. Keeping sealed proposals in the log past a snapshot helps nobody, since they cannot be served without a certificate.

**What remains.** A validator still skips a proposal that it sealed if an honest peer has committed that block and no peer sends it in time. Mending fetches it again.
While no quorum can form without the peers that claim to be ahead, their word is taken after a wait, but never for a proposal in the validator's own log.

**Tests.** `snapshots.rs` in the simulator, with the liar `feign-pruning`. Four fail without the fix, each for one rule. Another holds that a lone survivor is still followed.

**Cost.** A laggard with uncertified seals, or with few peers ahead, waits 2 s and one request's patience for each validator before it downloads. It is about 12 s among 49.
