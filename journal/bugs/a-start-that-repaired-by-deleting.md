# A start that repaired by deleting

**Found by** a model that was testing storage on release 0.5.0.

**How it showed.** One bit rotted on each of four validators in turn, and each mended it from its peers. A later clean restart of all
cut every log at the mended frame, and 35 of 40 payments with receipts were on no disk. In the same way, one bad page of names made the only
validator with whole history delete it, and one missing segment hid all before it.

**Cause.** A start treated the log as one run of frames from its snapshot on, judged without the patches. It answered any break in that run by
removing all that followed, with the patches and snapshots beyond. One question, "is the log whole?", stood for two: whether the validator still
knows its votes, and whether it can rebuild its ledger.

**Fix.** The two are now apart, and neither removes anything but an unsynced end.

- Votes are judged by the newest segment alone, which opens with all that is undecided. The scan goes on past a bad frame, by the token. A loss
  is harmless if later frames show that it held only a part of a block, or if both a checkpoint and a committed proposal were logged after it.
- The ledger is rebuilt through the reader that clients use, so through patches. If that meets a hole, the validator stands still, serves its peers from
  all that it holds, fetches the rest, and starts again. The same goes for lost pages of names, and for a pruned log without a snapshot.
- A missing segment is damage between its neighbours. A damaged index or summary is made up for by reading the frames, so that one spoilt byte
  costs at most one commit. A snapshot that is passed over stays until there is a newer one.
- A patch that reaches past the log extends it. A reader checks that each commit follows the last, and the index of accounts reports a gap
  where it used to abort.

**Tests.** `damage.rs` in `crates/settlement/replica/tests/stored`, two in `names.rs`, and
`validators_that_all_restart_with_another_block_damaged_lose_nothing_and_need_no_new_epoch` in the simulator.

Five tests asserted the deletion or the needless amnesia, and were replaced: `damage_past_the_mark_is_told_from_a_torn_tail`,
`damaged_snapshots_cost_only_a_longer_replay`, `a_pruned_log_without_its_snapshots_starts_afresh_as_a_follower`,
`lost_names_are_made_again_from_a_whole_log_and_fetched_after_a_pruned_one` and
`a_validator_with_a_flipped_byte_says_why_it_follows_and_recovers_from_its_peers`. The seeded properties keep their seeds and assertions, and those that harm a disk
let a sound peer end a standstill. A second model judged my first versions too lax: the fixture ended every standstill unasked, and the simulator's test no longer said in
which epoch the validator must vote. A start must now need no peer unless the test says so, and a validator that lost only a block must vote in the same epoch.

**Rejected.** Turning the log's tail into patches and going back to the hole. It copies up to the whole history on a disk that is failing, loses the
undecided proposals, and so makes every validator with a rotten block forgetful. A snapshot as soon as damage is found helps only if it is found in time.

**Wrong guess.** A later checkpoint does not always supersede a lost one: it may borrow its last bytes. Checkpoints that would borrow under 32 bytes
are now written whole, so that such a chain ends with each new lock.

**Costs.** A validator with a hole since its snapshot does not catch up until a peer has supplied that block or a snapshot. If no peer has either, its
operator must move `data/` away, where 0.5.0 deleted it unasked. A damaged index makes reads of that segment slow until it has been fetched
again. Pruning syncs the folder after each segment. A checkpoint takes up to 31 bytes more.
