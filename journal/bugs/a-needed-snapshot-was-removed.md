# A snapshot that balances were read from was removed

**Found by** a model that tested [the limit on fetched snapshots](a-liar-filled-the-disk-with-old-snapshots.md), which caused it. No release had it.

**How it showed.** An archive was stopped while it mended, and its peers pruned. It then fetched another snapshot and deleted the one from which it had been answering balances. With a lasting hole, two honest snapshots deleted each other in turn.

**Cause.** The limit kept only a snapshot past the last hole, but balances are read from any snapshot as far as blocks follow it.

**Fix.** Each run of held blocks keeps its oldest fetched snapshot. A liar can add short runs, so only the eight longest in a skipped range count.

**Test.** `a_fetched_snapshot_that_balances_are_read_from_outlasts_the_next_although_a_hole_follows` fails without the fix. No test reaches the limit of eight.

**Cost.** A skipped range may hold nine fetched snapshots, not two. With more than eight runs, the shortest lose their balances.
