# A second reading of the fixes for wrong answers

A model that had written none of these fixes tried other inputs of each kind, through the command and both clients, on real
validators. The same model then read every test outside the simulator that had changed since release 0.4.0.

## Wrong answers that were found

| Input | Seen | Cure | Its cost |
|---|---|---|---|
| A validator is frozen or cut off during a recovery, and never restarts | `receipt` called an undone payment settled | It serves blocks and receipts only while it hears n - q peers on its chain, where q is the quorum | A validator that hears fewer gives no old receipts either |
| Every disk is put back to just before a payment, and the validators were killed within 250 ms of it | They all voted, and the payment was gone unnoticed | The log notes each sync in a third slot of the mark file | One small write for each sync of the log |
| `--only-refused --name N`, where only a payer of settled lines had used N | The refused lines were paid again | N counts only if a payer of a refused line has used it | |
| `--only-refused` with another payer in a refused line | Each new payer could pay the line once more | A line's `id` must be one that its payer sent under the job's name | A refused line cannot be moved to another payer |
| A Rust program reruns a name that release 0.3.0 had let lapse | `submit` returned the old receipt as a success | `Error::UsedBeforeUpgrade`, as in the command and in Python | |
| `0,1,Invoices 17,18,5000,` under `from,to,reference,amount,note` | 18 was to be paid for 5,000 | A spare empty cell is refused if text may have pushed the numbers on | |
| `1,23E+06` between commas | 1 was to be paid | It is a doubt, as `1,23` is | |
| The service on Python's page reads its file again after a spreadsheet has saved it. The one on Rust's page read files alike. | The byte-order mark made a new name, and the first invoice was paid twice | Both drop the mark and stray spaces | |

Python's service also stored a negative amount and then failed for good, and took `out_of_names` for a final result.

**The frozen validator.** Our first cure asked when each peer was last heard. It failed its test: a process that wakes reads old
heartbeats from its sockets, and took them for new. Each heartbeat echoes the receiver's clock, so that now dates it. A peer counts for
about 2 s after its last one. A recovery that is decided and carried out within those 2 s, with no link closing, would go unnoticed until they end.

**The mark.** Syncing it with the log would have doubled the syncs on the path of every vote. The third slot is not synced there, so it outlasts
a killed process but not a loss of power. Three tests had waited a second or deleted marks to get round the lag. They no longer do.

## What was left

| Case | Why it is no wrong answer |
|---|---|
| A survivor halts, and one of the other three loses its disk | Two voters of four are no quorum. If the survivor is first wiped as the runbook says, payments go on. If not, a recovery loses nothing. |
| `1234,567` pays 1,234 with the reference `567` | No grouping of thousands writes it, and three decimals are rare. It was [refused later](a-third-reading.md). |

## Tests that had changed

| Test | Verdict |
|---|---|
| Junk from a peer's address comes after its vote; datagrams wait while their allowance is spent | Weaker. A peer's own vote now shares a socket with that junk, so it cannot come first. A new test demands that another peer's vote does. |
| A datagram opens neither at its sender nor on another link | It was deleted with the mirror, but the rule still holds. Restored. |
| Packets for each batch at 5% loss, from 1.9 to 2.0; a bottleneck is forgotten in 10 s, not 3 | Both tests were new, and were eased together with the change that added parity and a longer memory. They state that change's price. |
| The other tests of the mirror, the loss gauge, relay circles and parcels | Their code is gone. Flows, envelopes and routing have tests of loss, replay, dead relays and restarts. |
| Files whose references are numbers pay | The right result changed: such rows are refused unless quoted. |
| Reruns of old names and carried motions; `--only-refused` under a new name; `recover propose` with a possible loss; the seals that leave `raft` | The right result changed, and each asserts at least as much as before. |
| An offline order with a changed time is `expired` | It is now refused as changed. A test with a moving clock covers a real expiry. |
| The cap on buffers holds for 199 validators at 256 MiB | The default cap now grows past 64 validators. The sum is checked for every size up to 1,024. |
| A damaged index of accounts, at other offsets | The file's layout changed. Damage at the old offset, in the preamble, is harmless now: we tried it. |
| The ledger stays stopped after a name that cannot be read | That assertion moved to the executor's tests, with the behaviour. |
| Python's refusals, epochs and recovery | The same assertions, now through fake validators and shared fixtures |

This reading changed two tests itself. The second recovery from the same backups now follows a payment, since deleting marks no longer
brings about the first stall. The receipt from before a checkpoint still gets only one validator's word, but that validator keeps a peer.
