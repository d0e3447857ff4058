# Going on after too many disks are lost

**Problem.** A validator that may have forgotten a vote waits for a new epoch, and only a quorum can begin one. So when two of
four restored a backup, all held one chain and nothing ever settled again. An operator key could not be replaced either.

## Who signs the end of the epoch

| Option | Verdict |
|---|---|
| Operators sign a handoff themselves | It would also survive the loss of most validator keys. But every checker would need a second kind of certificate, the closing header must be computed before anyone signs, and a decision that turns out to be stale is already a certified fork. Not built. |
| Operators let forgetful validators vote on in the old epoch | They would sign slots twice, and a quorum of them could override a lock that only the sound ones remember. Not built. |
| **Operators sign a decision, and validators seal the empty proposal that it stands for** | Chosen. The handoff is an ordinary one, so the log, snapshots, `audit`, `verify` and both clients needed no change. A stale decision is refused by the validators that know better. |

The price is that a quorum of validator keys must survive. They are small and never change by themselves, so they are easy to back up.

The decision keeps the highest *seal* that any validator reports, and not only the highest certificate. A certificate is
written without a sync, and may have existed only on a lost disk, while its client holds a receipt. Each sealer has the block on
disk. `a_decision_keeps_a_block_whose_only_certificate_is_lost` is that case. A seal is one validator's word, so `--without` can
leave a validator out.

A decision names the running processes that it readmits. Readmitting whoever seals it would let an old decision, sent again
after a later loss, readmit a validator to an epoch in which it has voted. The cost is that a restart between drafting and
submitting may need a second decision.

**A wrong guess.** The first version readmitted a validator whenever the commit that ended the epoch held the decision's proposal.
Random power cuts in the simulator, with half the disks lost, broke it at the 20th seed: one validator had certified the last block
before a switch, had voted in the next epoch and was then wiped. The decision's base was that same last block, so it reopened
that epoch, and the validator signed a slot twice. Now only a proposal that itself makes the last block readmits, and the decision
goes on to end the next epoch too.

**A second one.** A validator at first gave up its own seal for a base of a higher round, as in a view change. A review showed that
nothing proves that round: one member could report a far one, and have all others drop a block that they had sealed. No seal is
given up now. That costs nothing, since the protocols never abandon a fork that more than f honest validators have sealed.

## Signing offline

A submission can be ordered for 60 s after the time in its id, which is too short to carry a file out of a safe room.

| Option | Verdict |
|---|---|
| A second kind of order with a deadline, wrapped in a submission under another key | New signed bytes and a new table against replays, in the ledger and in both clients |
| A longer window for ids | Every index, and the proof that an id has expired, rests on the 60 s |
| **One signature for each half minute, all under one name** | Chosen. A name already takes effect once. The ledger is unchanged. A file for 24 hours holds 3,000 signatures, about 400 KB. |

## Restarts when every peer has answered

[An earlier entry](reports-at-a-restart.md) rejected going on once everyone has answered. That left three Raft validators waiting for
ever after one was wiped while a laggard restarted. The rule is now taken, but only while no more disks are lost than the protocol can
spare. The earlier counter-example, a wiped disk beside a rollback that nobody can expose, is then one fault more than Raft tolerates.
