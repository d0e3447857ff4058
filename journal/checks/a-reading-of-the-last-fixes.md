# A reading of the last fixes

**Result.** The new way to believe a recovery lets thieves of replaced keys and one liar use a dropped decision again. That has since been cured. The ledger's late changes keep validators alike. Three changed tests ask for less than before.

This is a model's check by reading, of the code at `1aab63b9`. The model wrote none of that code, and built and ran nothing.

## Thieves can choose the members that a decision leaves

Since `bfbe02b8`, a checker goes over on more than f approvals and a quorum of [the members that the decision leaves](../decisions/retired-keys-prove-no-recovery.md#a-check-by-a-model-that-did-not-write-this).
`are_left_by_decision` takes those members from the other side's chain, at the epoch of its recovery, and no approval signs them. `is_given_up_by` compares the round, the header's parent and the list of keys.
But that list keeps the keys of retired members, and a header can name any parent.

1. A, B, C and D found a network, and only D lies. They admit E.
2. They approve a loss that goes back to the founding epoch, and drop it. Payments go on.
3. A and B replace their validator keys, and D obtains the old ones. It now has a quorum of the founding epoch.
4. D forges three handoffs from that epoch, which retire C, B and A.
5. D alone seals a recovery with the decision's round, and with its base as the parent. It shows these four handoffs and the approved decision.

One known key is then a quorum of "the members that the decision leaves". A client goes over to a chain whose only member is D, even with the newest checkpoint, and a validator takes its own chain for given up.
All five [assumptions of a recovery](../../docs/concepts/recovery.md#what-a-recovery-assumes) hold. A decision that was carried out serves as well, against a checker that has missed it.
The decision must name the checker's present members among the sets that it undoes, or follow or supersede a recovery that the checker has missed.

The rule before that commit refused this, since D is not more than f. Release 0.8.0 believed approvals alone, so it is no safer. The new unit test retires members only after the recovery.
The model of the design has no forged bases, and too few members for the new rule to act, so running it would show nothing.

**The smallest cure** is one more condition in `are_left_by_decision`. The era that sealed the recovery must be the one that the checker's own chain has at `decision.epoch`.
Undone newcomers that have missed two recoveries and are shown only the second decision would then not halt. Letting the decision sign its seats would cover them too, but changes signed bytes.

That history was then reproduced as `thieves_cannot_choose_the_members_that_a_dropped_loss_leaves`, which failed first and passes with the cure.
A second model read that cure, and found that equal eras ask too much if the decision's base has itself begun an era. So the rule compares the members and the fault model, at the decision's epoch or just after its base.
That last form has no test of its own for such a base. A base that changed the members, and that the checker lacks, still convinces no undone newcomer.

**A third model doubts that form for a checker that is behind the decision's base. Nobody has reproduced or ruled out its history.** Such a checker takes any later epoch for its present era.
It knows members 0 to 9, of whom 7 to 9 lie. The base has six newcomers, and a dropped loss retires 0 to 5, with the approvals of 6 to 9. Thieves hold keys from before the checkpoint, and four members' keys of the base.
They forge the newcomers' retirement, so that the members match the checker's, and the liars are then a quorum of the four that are left. The cure would be to demand that the checker's chain has reached the decision's epoch, or to sign the seats.
Undone newcomers that have missed two recoveries are a quorum of old machines that run on, until they get the new checkpoint.

That history was later reproduced as `thieves_cannot_choose_those_members_for_a_checker_that_is_behind_the_loss`, which failed first. The checker's chain must now have reached the decision's epoch.
It must also have passed the same recoveries by then, since a chain that an earlier loss has given up has other members under the same epoch's number. Signing the seats was weighed again and left: a decision may go on to end a second epoch with other members, while the signed part that would hold them must not change.

With that cure, a dropped loss serves only a quorum of the present keys of the members that it leaves. Assumption 3 excludes that, and now covers unused losses.

## The promises against `87d85ec5`

No promise was reworded for this rule. These assume more, or except more, than they did. Each case was a known issue then, so the program is no less safe.

| Promise | What is new |
|---|---|
| 2 | It excepts a machine that was replaced or retired under `raft`, and runs on. |
| P4 | It excepts a quorum of old machines that run on. |
| S3 | A hold that is placed while block time is ahead runs by block time. |
| S11 | The operator has accepted no gap that holds the payment, and the directory has the bank's history. |
| O14 | A Byzantine protocol runs. As worded, that also limits what it says of a leaver's keys. |

Promise 4 has new exceptions too, but is one of progress.

## The ledger

We found no way for two validators to differ, and no change to what version 4 computes.

| Change | Why validators agree | Gate |
|---|---|---|
| A later loss of a key no longer counts | The rule now fences only what is dated at most 5 s after the key's return. The bounds of a running and of a restored ledger both cover that return. | Only version 5 writes the memos. |
| A move to a fenced key on an upgraded network | It rests on the state and the genesis, which a restore reads too. It raises the bounds. | `record_key_change` |
| Lists of former issuers | A read gives the same record from memory or disk. A failed one voids the execution and stops the executor. The new note comes last, so no tag has moved. | Both calls in `admission.rs` |
| Guarded fences | They rest on the stored fence alone. | `raise_fence` |
| Suspended names, and the members that issuers await | The set is stored with the governance, and is empty without a suspension. | A loss of version 5 |

The stored suspension and the lists have changed their bytes, so data of version 5 from earlier builds that holds either does not carry over.

## The changed tests

| Test | Verdict |
|---|---|
| The adapter's `status.rs` | **Looser.** It allowed one empty block in two seconds, and now allows one a second and two more. That is the new design's rate, and a new test demands a new block for each answer. |
| `strangers.rs` | **Slightly looser.** It probes an account, so nothing shows that the status answers beside the strangers. The bound on memory and the payments are unchanged. |
| `known_bug_nobody_notices…` | **Narrower.** It expects the exact text of `87d85ec5` again, but stops the validators first. A reader beside running validators goes by a race, and no test covers that. |
| The ledger model's `predates_its_key` | It changed with the rule, and is as exact. The model lacks the rule for upgraded networks, which one test in `key_changes.rs` covers. |
| `old_settlements`, `undone_holds`, `settling/currencies` | As strict. They demand a string for a fence. |
| `an_archive_tells_a_holds_payer…` | As strict. It demands exit status 4 in place of 1, which is true while the id is open. |
| The drill's excuses | As strict. A claim is excused only if the replay shows that its own account is suspended. |
| `pruned::the_ledger_keeps…` | Stricter. It mends a wrong list, and checks both answers. |
| `new_keys.rs` | Stricter. It keeps every case of version 5, and adds version 4. |
| `suspension::each_members_accounts…` | Stricter. The file must send nothing, and a second balance is checked. |
| `sole_holders` | Stricter. It leaves time for a wrong copy. |
| `only_a_listed_block_needs_no_signatures` | Stricter. A validator's answer without signatures must fail. |
| `a_new_machine_with_a_checkpoint_refuses_founding_keys…` | Stricter. It demands height 0, by the validator's own word. |
