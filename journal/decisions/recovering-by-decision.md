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

## A liar that hides its seal

Take n validators, a quorum of q, f liars, and s that answer from their own disks. A block with a receipt has at least s + q − n sealers among those s,
and no more can be counted on. So nothing is lost without a liar if s > n − q, and nothing is lost at all only if s > n − q + f. Where n = 3f + 1, that is a quorum,
and a network with a quorum has not stalled. Three disks of five are a proof, though. A test tries every quorum of up to ten validators.

Below that bound no design can know. The world in which liars hide a block and the one in which it never existed give the same answers. Yet `recover`
wrote such a decision with no option, reported `may_lose_receipts: false`, and had members sign "that no later block has a receipt".

| Option | Verdict |
|---|---|
| Count what others hold | Already so: every answering validator's certificate and seal is kept, whatever its disk. |
| Demand `--accept-loss` | It would become a habit, and then a sound validator that is silent for 2 s costs receipts again. Such decisions also cannot be joined after a split. |
| **An option of its own, `--trust-answers`** | Chosen at first, and [withdrawn](../bugs/a-hidden-seal-in-a-recovery.md). |
| **Let members bring receipts** | Chosen too. A receipt cannot restore its block, but it turns the risk into a refusal. |
| An option for `approve` | It cannot weigh the risk offline, so it would always need one. It states the risk before it signs, and asks at a terminal. |

**Two wrong guesses** came out of the count. A liar can name a rival of an honest validator's seal in a higher round, so only validators whose seal is the
base, or is overtaken, count towards the proof. And one liar that said it had sealed the decision switched the check off in `show`, which now never skips it.
