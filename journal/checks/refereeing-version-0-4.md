# Refereeing version 0.4

The referee was a language model that had written none of the code. It read the changes since release 0.3.0 for breaks
of the five promises, and wrote a test for each that it suspected. This is a reading with tests, not a formal proof.

## What was found

| | Break | Seen before the fix | Fix, and its test |
|---|---|---|---|
| 1 | One member reports a seal in a far round. A recovery then drops a block that the others have sealed. | Two final blocks at one height, with 4 of 7 disks intact | No seal is given up for an unproved round. Sim `decisions.rs`. |
| 2 | A liar changes its key, and sends parcels that are good in one epoch and not in the next. | An honest relay is convicted | A parcel names its key. Sim `relays.rs`. |
| 3 | A leader dates its proposals ahead, and voters wait for their time. | Every payment waits 4 s (9 s is possible), and the leader stays | A proposal counts once its time has come: 0.5 s. Sim `dawdling.rs`. |
| 4 | A leader sends a run of handovers, each of which waits for a quorum. | 3.8 s | A handover's child is accepted only after that quorum: 0.5 s. Sim `dawdling.rs`. |
| 5 | Members of a panel let one quorum form just before each stall would show. | 4.7 s, under an honest leader | A limit on the age of a ready proposal: 0.6 s. Sim `panels.rs`. |
| 6 | A leader starves f honest validators, so that quorums need its accomplices, which do the same. | 6.4 s after 8 s, and growing | The same limit, at four stalls' time. Sim `dawdling.rs`. |
| 7 | A leader names one batch many times, of which an honest door let junk through. | That member is rationed, and refuses its clients | A batch is charged once. Sim `admission.rs`. |
| 8 | A laggard holds the certificates, and its peers have pruned the batches. No liar is needed. | It never asks for a snapshot. One seeded run at 13 validators met this. | Every refusal counts. Sim `laggards.rs`. |
| 9 | Two liars copy a proposed batch to one follower, which then never files it under its origin. | By reading: the batch is never owed, so its origin can be censored | It joins any short queue. A unit test only. |
| 10 | A quiet author's old parcels are played to a validator that has restarted. | By reading: they fill that author's share there | Batches from before the remembered commits are skipped. A unit test only. |

Breaks 3 to 6 have one cause. Every stall timer began again with any quorum, and the deadline stands still for a proposed
batch, so nothing measured how long one proposal waits. Running the deadline on until the commit would have blamed honest
leaders for slow disks. The limit is therefore generous, and counts from when a proposal is ready, so that a slow follower
does not blame its leader for its own backlog.

## The panel's proof

No break of safety was found. The rules match the code, and these points, which the model leaves out, hold by reading:

- **First view and epochs.** An epoch's origin has an empty memo, so its child is wide. Statements are signed under their
  epoch's scope, and the tally ends with the epoch.
- **Restarts.** The tip is saved with every vote. The anchor's memo decides the next panel, so a false one would fork the
  view. It comes from the proposal that the certificate names, in a downloaded snapshot too.
- **Late prepares.** A validator also prepares a lock that has overtaken its tip, under the lock's panel. The proof must
  speak of a proposal's first quorum to cover that, and now does.
- **Forwarded quorums.** Only kinds that the protocol declares may name a panel, by any route. A seal that names one still
  needs a whole quorum. Outsiders in a panel only raise its threshold, and a panel of f or fewer can reach none.
- **Data and time.** A narrow quorum can start the next view although one honest validator alone has checked its time.
  The core's own limit of 10 s on any proposal's lead bounds the harm.
- **Splits.** More than f must differ from the favourite, which liars cannot bring about, whatever panels they name.

Nothing was found in eras and receipts, the end of a crash epoch, the replacement of operator keys, the upgrade, or the
book of names with its undo and snapshots. Relays that surrounded one validator could not make it doubt its leader, in a
trial with dead relays and one with fickle ones.

## What remains

The first was simulated, and the others are by reading.

- With no liar, and syncs and checks of up to 250 ms, the panel changed its leader 14 times in 15 s at 19 validators. PBFT
  never did, and made 566 blocks against 403.
- A leader that keeps its followers busy slows their deadline eightfold, until fair turns are used up. It can so add up
  to about 2 s to every payment. With f accomplices it can stay just inside the limit of break 6, about 3 s on `wan5.toml`.
- A batch is owed only once every honest validator reports it, if f liars keep quiet. So whatever keeps one of them from
  holding it lets a leader censor its origin. Breaks 9 and 10 were two such ways.
- A leader's parcels are passed on free of charge for their bytes, up to about 250 a second.
- Named orders have no daily limit, so one member can grow the book of names.

## Tests that changed in 0.4.0

| Test | As strict as before? |
|---|---|
| A leader that is late with everything; one that serves only its own clients; the flooded window; progress and memory checks of the suite | Stricter |
| The rival Raft entry; growth of receipts; two-faced claims; passed timeouts | Yes. The first is stricter, and now shows that laggards were misled. |
| A flood of private batches | Yes for an honest origin, which must now report its own batch |
| Leaving a crash epoch, in the simulator, the suite and the drills | They ask for 41 in place of 33, as the new rule must, and test both sides of it |
| Collectors, now relays | Yes, once the forging relay also repeated a signer, which was added |
| Pinned seeds, now scenarios with planted bugs | By reading, yes. The patches apply; the referee did not run them. |
| HotStuff's and Raft's scenarios of leaders | Yes: the same rounds and times, in a new order of turns |
| Withholders are quarantined although nothing commits | It had been loosened. The old test passes, and is back. |
| Claims to be central after a stall | It had been dropped. It is back as "a stall costs one change of leader". |
| Version 1's quota of names | It had been dropped. It is back, with the real limit. |
| gRPC health, swapped addresses, places for connections, names that lapse | Yes, under their new rules |
| A rolled-back validator waits while its witnesses are wiped | **No.** If every peer answers and few enough disks are known lost, it now votes. That is the price of mending such a network without an operator; `docs/concepts/promises.md` names it. |
| A new leader that sent no complaint | **No.** Only one that has also gone quiet is passed over. One that still sends heartbeats costs a deadline. |
| What a start must find on disk | **Slightly less.** A proposal that was once abandoned need never be found again. |
| A patch is written as it always was | Its checksum had been replaced. Version 1 gives the old one, so both are pinned now. |

## The other changed tests

Another language model, which had written none of these, compared each with its earlier form. It judged by reading.

| Test | As strict as before? |
|---|---|
| The terms of the budget | It had been loosened: only differences between two caps were checked. The test of the whole sum passes, and is back. |
| A switch to an unknown protocol, now one with too long a name | Yes in version 2. Version 1's refusal had lost its test, and has one again. |
| The drill's larger quorum for leaving a crash epoch | Stricter. No test pinned its number, and now one does. |
| One member cannot use up all accounts | Stricter: it also counts each share. The full-sized one passed. |
| A handoff's quorum; two errors of another name; a flood of motions | Yes. The old cases stay, under version 1, and the errors still refuse. |
| An invalid change of operator, with a proposal for each | Yes: each keeps its own cause |
| Replica tests that count epochs in place of handoffs | Yes: the bound is the same, and the epoch is now worked out from the commits |
| Garbage from a peer, now typed requests | Yes. The wire's test cuts and changes every kind of request. |
| Backed forks, of which the last ends with a small batch; PBFT's note under `panel` | Yes: the forks are as large, and the follower must fetch one more batch |
| A dead leader, a remote one, and failing central ones, now by distances | Yes: the same outcomes. The last now has its failure declared, in place of a timeout. |
| Liars that claim to be central | Yes: they now claim a distance of 0 to everyone |
| The engine's tests of collectors, the timetable and the old window | Their subjects are deleted. The new window has its own. |
| The merge of two benchmarks; the saved record | Yes. Only a late start is tried again, and the wait has gained a deadline. |
| A flood of bytes | Yes: the same kinds of message, and half of the batches now have authority |
| The receipt of a pruned name; a leader that serves only its own clients | Stricter |
| A seeded run that awaits the larger quorum | Only if the whole healed quorum is still in the crash epoch, where the new rule needs it |
| Three tests of recovery presume no liars | **Less than other runs**, of necessity: the lost disks already exceed the faults allowed. A block still counts as final once a true quorum has sealed it. |
| The drill's "nobody sent" | **Slightly less.** It exempts submissions that hold only transfers of zero from a liar's own account, which move no money. |
| The drill's check of a wiped validator's seals | **Slightly less**, by design: it allows the one block that leaves a crash epoch. A doctored record shows that any other is blamed. |

## Not checked

Nothing was run on real processes, and the model was not run again. The transport, the gateway, the archive of names, the
Python checker and HotStuff's new order of turns were not read. The limits of breaks 5 and 6 changed nothing in simulated runs
whose syncs and checks took up to 600 ms, and were not tried under a real overload.
