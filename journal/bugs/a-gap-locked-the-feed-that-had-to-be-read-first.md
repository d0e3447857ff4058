# A gap locked the feed that had to be read first

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** An adapter that waited at a gap of pruned blocks refused its feed and known repeats. Accepting the gap then dropped five unread
credits.

**Cause.** Every read waited for the newest block. An index that was over five days behind also dropped its lines before it named the gap.

**Fix.** Such an index is read as far as it goes, once its last block is shown to be canonical. The feed ends there with `history_missing`. Of
repeats, only a settled one is answered, since a hold may have ended and a rejection may have been retried in the gap. No line is dropped before the
gap is accepted.

**Tests.** `an_adapter_that_waits_at_a_gap_serves_its_feed_and_settled_repeats_however_long_it_was_away` in
`crates/cli/tests/paying/adapter/pruned.rs`.

**Cost.** The gap of an index that is over five days behind now grows while it waits, as that of a newer one always did.
An old index that has an archive now reads all its missing blocks, and not only their keys.
