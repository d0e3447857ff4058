# Gaps that were never filled

**Found by** models that were testing storage and the operator's procedures, on release 0.5.0.

**How it showed.** Four validators kept a day of history, and each was down once for 10,000 blocks. Statements of the last minutes then failed
at random as `pruned`, and `audit` always did. A validator that kept everything, restored from an old backup beside peers that prune, fetched none
of the blocks that they still held. And disks that were replaced one by one, each when `status` allowed it, took all old history with them.

**Causes.** A validator that pruned filled no gap, however young. Any other asked only from a gap's first block, and gave up if no peer had that. Nothing
told an operator that a voting validator still lacked its history.

**Fix.** Every validator fills its gaps, as far back as it keeps history. If a peer lacks a gap's start, or that is too old, the validator asks where the peer's
history resumes. The answer is a certificate with its header, so the patch begins at a proved place and time. `status` warns, and an alert fires, until every gap
is filled or every peer has said that it holds none of it. The runbook waits for that before the next disk.

**Tests.** The first two in `crates/settlement/replica/tests/stored/gaps.rs`. `a_validator_that_prunes_fills_no_gap_and_prunes_its_patches` asserted the bug in
its first half, which is gone.

**What failed.** At first the question was put only after every peer had failed on the gap's start. Their pauses then ran out one by one, and the
only peer that held anything was always asked the wrong question. Now the same peer is asked at once. Another model then found that a gap's first commit was skipped if the block before it was
too old to keep, as after a quiet spell. So every gap is now first tried from its start: `a_young_block_is_fetched_although_the_one_before_it_is_too_old_to_keep`.

A new disk then still read [no balance from before its snapshot](no-state-before-a-new-disks-blocks.md).

**Costs.** One more request on the wire. A validator that prunes fetches up to its retention's worth after an outage, at 8 MiB/s. The oldest commit that a
peer holds is not fetched, since it only shows where to begin. Nothing can stop an operator who replaces a disk in spite of the warning.
