<!-- Generated from the entries by scripts/manual/journal.py. Do not edit. -->

# The journal

Each entry describes the code of its own day, and [the manual](../docs/README.md) describes today's.
The entries, their reviews and their trials are all the work of language models.

Where a mechanism has been removed or rebuilt, the line under the entry's title begins with
`> Superseded` and links to its successor. This index repeats those lines.

Entries are grouped by component, as their words suggest.
The decisions that still hold come first in each group.

| Folder | What an entry holds |
|---|---|
| `decisions` | A problem of design, the options with their numbers, and the reason for the choice |
| `bugs` | How a fault showed, its cause and its fix |
| `measurements` | Runs and their figures, with the worse ones too |
| `checks` | Reviews, trials as a user, and checks of the promises, with their results as they came |

- [Protocols, leaders and switches](#protocols-leaders-and-switches)
- [Admission and flow control](#admission-and-flow-control)
- [Relays and links](#relays-and-links)
- [The ledger and its execution](#the-ledger-and-its-execution)
- [Storage, restarts and catching up](#storage-restarts-and-catching-up)
- [Recoveries and checkpoints](#recoveries-and-checkpoints)
- [Members, keys and access](#members-keys-and-access)
- [Clients and reads](#clients-and-reads)
- [Names and payment files](#names-and-payment-files)
- [The adapter and ISO 20022](#the-adapter-and-iso-20022)
- [Observers and the archive](#observers-and-the-archive)
- [Releases and upgrades](#releases-and-upgrades)
- [Tests, benchmarks and the manual](#tests-benchmarks-and-the-manual)

## Protocols, leaders and switches

**Decisions**

- [A bequest for the heir](decisions/a-bequest-for-the-heir.md)
- [A far switch on an idle chain](decisions/a-far-switch.md)
- [A liar with no script](decisions/a-liar-with-no-script.md)
- [A thousand validators](decisions/a-thousand-validators.md)
- [Calming the view changes](decisions/calming-the-view-changes.md)
- [Crossing a change of members](decisions/crossing-a-change-of-members.md)
- [Every protocol orders one hash chain of proposals](decisions/one-chain-of-proposals.md)
- [Finishing a pilot by seals alone](decisions/finishing-a-pilot-by-seals.md)
- [Heavy loads and narrow lines](decisions/heavy-loads.md)
- [Heirs, doomed panels and gathered batches](decisions/heirs-and-gathered-batches.md)
- [HotStuff's bench travels in the proposals](decisions/hotstuff-leaders.md)
- [Huge pages](decisions/huge-pages.md)
- [Keeping block time from running ahead](decisions/block-time.md)
- [Leaders that look healthy until their turn](decisions/leaders-that-turn.md)
- [Liars that cost one timeout each](decisions/doubting-leaders.md)
- [Libraries for the command's work, one set of limits, and a narrower host](decisions/libraries-limits-and-a-narrower-host.md)
- [Limits of epochs that stay](decisions/limits-of-epochs.md)
- [Making random runs find rare forks](decisions/finding-rare-forks.md)
- [Neighbours share a collector of votes](decisions/collecting-votes.md)
- [One deadline for a leader](decisions/one-deadline.md)
- [One requester](decisions/one-requester.md)
- [One schedule](decisions/one-schedule.md)
- [Patience under load](decisions/patience-under-load.md)
- [PBFT leaves a view on signed complaints, and skips to a good leader](decisions/pbft-view-change.md)
- [PBFT's commit vote is the seal](decisions/sealing-with-the-last-vote.md)
- [Quicker answers to liars](decisions/quicker-answers-to-liars.md)
- [Raft acknowledges to everyone, and elects in order of merit](decisions/raft-acknowledgements.md)
- [Rival forks](decisions/rival-forks.md)
- [Tests that can fail](decisions/tests-that-can-fail.md)
- [The backstop](decisions/the-backstop.md)
- [The panel](decisions/the-panel.md)
- [Thirty-one mechanisms](decisions/thirty-one-mechanisms.md)
- [Version 5 changes no members under `raft`](decisions/no-changes-of-members-under-raft.md)
- [What a few late machines cost everybody](decisions/a-few-late-machines.md)
- [What a proposal costs in the log](decisions/bytes-for-each-proposal.md)
- [What the end of a pilot waits for](decisions/what-the-end-of-a-pilot-waits-for.md)

**Bugs**

- [`status` said that a transfer could settle when none could](bugs/status-that-was-green-too-soon.md)
- [A busy processor is no queue](bugs/a-busy-processor-is-no-queue.md)
- [A far holder cost the leader its place](bugs/a-far-holder-cost-the-leader-its-place.md)
- [A genesis that was drafted on a fast clock made every payment expire](bugs/a-genesis-from-a-fast-clock.md)
- [A liar could claim endless strain for the network](bugs/a-liar-claimed-endless-strain.md)
- [A liar withheld a pilot's last certificate, and stalled everybody](bugs/a-liar-withheld-a-pilots-last-certificate.md)
- [A lone survivor after a pilot](bugs/a-lone-survivor-after-a-pilot.md)
- [A lying leader held block time back](bugs/a-leader-that-held-time-back.md)
- [A lying leader kept one validator's clients out](bugs/a-leader-that-outran-a-voter.md)
- [A machine put back from an image undid a receipt](bugs/a-machine-put-back-from-an-image.md)
- [A minority of slow clocks stopped `raft`](bugs/few-slow-clocks-stopped-raft.md)
- [A panel of strangers](bugs/a-panel-of-strangers.md)
- [A pilot's last certificate was not synced](bugs/a-pilots-last-certificate-was-not-synced.md)
- [A plot that honest validators escaped](bugs/a-plot-that-honest-validators-escaped.md)
- [A prepared proposal from the future stalled the chain](bugs/a-prepared-proposal-from-the-future.md)
- [A recovery across a switch to `raft`](bugs/a-recovery-across-a-switch-to-raft.md)
- [A replaced machine forked a pilot](bugs/a-replaced-machine-forked-a-pilot.md)
- [A second look halted the end of a pilot](bugs/a-second-look-halted-the-end-of-a-pilot.md)
- [A stream overtaken behind a slow holder](bugs/a-stream-overtaken-behind-a-slow-holder.md). *Superseded by [Order as a signed dependency](decisions/order-as-a-signed-dependency.md).*
- [A stream overtaken on a narrow line](bugs/a-stream-overtaken-on-a-narrow-line.md). *Superseded by [Order as a signed dependency](decisions/order-as-a-signed-dependency.md).*
- [A verdict that no survey could revise](bugs/a-verdict-that-no-survey-could-revise.md)
- [A withdrawal reordered a stream](bugs/a-withdrawal-reordered-a-stream.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A woken validator said that it was ready](bugs/a-woken-validator-said-ready.md)
- [An heir that was deposed before it could make way](bugs/an-heir-deposed-before-it-could-make-way.md)
- [An outage lengthened the locked chain](bugs/an-outage-lengthened-the-locked-chain.md)
- [Liars that chose the leader](bugs/liars-that-chose-the-leader.md)
- [Narrow lines stopped all commits](bugs/narrow-lines.md)
- [New disks at a switch out of raft](bugs/new-disks-at-a-switch-out-of-raft.md)
- [No alert for a switch without a spare voter](bugs/no-alert-for-a-switch-without-a-spare-voter.md)
- [Offers outside the cap](bugs/offers-outside-the-cap.md)
- [One cut link](bugs/one-cut-link.md)
- [One liar forked a pilot that had changed its members](bugs/a-pilot-that-changed-its-members.md)
- [One lone seal kept an idle network from answering reads](bugs/a-lone-seal-held-up-reads.md)
- [One slow clock and one dead validator keep overdue holds open](bugs/one-slow-clock-and-one-dead-validator.md)
- [Pauses that were taken for something else](bugs/pauses-taken-for-something-else.md)
- [Two payments in a row had the same time](bugs/two-blocks-at-one-time.md)
- [Two stalls at a pilot's end](bugs/two-stalls-at-a-pilots-end.md)
- [Under `raft`, an outage that it tolerates made old holds unanswerable](bugs/a-raft-minority-made-old-holds-unanswerable.md)
- [Unread replies outgrew their room](bugs/unread-replies-outgrew-their-room.md)
- [Waits outlast an outage](bugs/waits-outlast-an-outage.md)
- [Withdrawals deposed honest leaders](bugs/withdrawals-deposed-honest-leaders.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [Zeroed bytes swallowed the lines of a file](bugs/zero-bytes-swallowed-lines.md)

**Measurements**

- [Power cuts and an hour of load, on version 0.3](measurements/faults-on-separate-machines.md)
- [Runs with 199 to 1,000 validators](measurements/runs-with-199-and-1000.md)
- [The baseline](measurements/baseline.md)
- [The figures of release 0.3.0](measurements/figures-of-0-3.md)
- [The runs of 0.5.0](measurements/runs-of-0-5.md)
- [The runs on separate machines for version 0.4](measurements/runs-of-0-4.md)
- [Version 0.7 beside 0.6.0 on one machine](measurements/version-0-7-beside-0-6.md)
- [What a return costs](measurements/what-a-return-costs.md)
- [What the first fixes after 0.7.0 cost a transfer](measurements/the-cost-of-the-first-fixes.md)
- [What the fixes of 0.6.0 cost](measurements/what-the-fixes-cost.md)

**Checks**

- [A referee of sealed ancestors, and lies against the new rules](checks/a-referee-of-sealed-ancestors.md)
- [A second reading before 0.9.0](checks/a-second-reading-before-0-9.md)
- [A second reading of the trail, bare claims and the majority's summons](checks/reading-the-majoritys-summons.md)
- [Lies against covers, bundles and patience](checks/lies-against-covers-bundles-and-patience.md)
- [Refereeing manifests](checks/refereeing-manifests.md)
- [Refereeing version 0.4](checks/refereeing-version-0-4.md)
- [Replaced fault tests, and a reading of the heirs](checks/replaced-fault-tests.md)
- [The check of the promises on 052d5ac and e8c0a90](checks/the-ninth-check.md)
- [The check of the promises on the final code of 0.5.0](checks/the-eighth-check.md)
- [The check of the promises on the first version](checks/the-last-check.md)
- [The check of the promises on version 0.2](checks/the-second-check.md)
- [The check of the promises on version 0.3, repeated on the final code](checks/the-fourth-check.md)
- [The check of the promises on version 0.3](checks/the-third-check.md)
- [The check of the promises on version 0.4](checks/the-fifth-check.md)
- [The check of the promises on version 0.5, on separate machines](checks/the-seventh-check.md)
- [The check of the promises on version 0.5](checks/the-sixth-check.md)
- [The closing check of 0.8.0](checks/the-closing-check-of-0-8.md)
- [The eleventh check](checks/the-eleventh-check.md)
- [The fifteenth check](checks/the-fifteenth-check.md)
- [The promises after the last fix of 0.9.0](checks/the-promises-after-the-last-fix-of-0-9.md)
- [The promises of 0.9.0](checks/the-promises-of-0-9.md)
- [The review of the whole](checks/design-review.md)
- [The sixteenth check](checks/the-sixteenth-check.md)
- [The tenth check](checks/the-tenth-check.md)
- [The thirteenth check](checks/the-thirteenth-check.md)
- [What the first liars broke](checks/facing-liars.md)

**Superseded decisions**

- [Catching a censor without letting a liar depose an honest leader](decisions/catching-censors.md). *Superseded in part by [One deadline for a leader](decisions/one-deadline.md).*
- [Leaders that keep in touch and do not lead](decisions/stalling-leaders.md). *Superseded in part by [One deadline for a leader](decisions/one-deadline.md).*

## Admission and flow control

**Decisions**

- [A backlog stays together, and a new load gets a head start](decisions/a-backlog-stays-together.md)
- [A file waits at the door](decisions/spacing-a-file.md)
- [A floor for the pace](decisions/a-floor-for-the-pace.md)
- [A pace for reads](decisions/a-pace-for-reads.md)
- [A pace that swung](decisions/a-pace-that-swung.md)
- [An intake on three threads](decisions/an-intake-on-three-threads.md)
- [Credit, and a window that stays](decisions/credit-and-a-window-that-stays.md)
- [Failing over quickly without making overload worse](decisions/client-failover.md)
- [Leasing room](decisions/leasing-room.md)
- [One controller for a narrow line](decisions/one-controller-for-a-narrow-line.md)
- [Order as a signed dependency](decisions/order-as-a-signed-dependency.md)
- [Overload fed itself](decisions/overload-fed-itself.md)
- [Pacing a backlog](decisions/pacing-a-backlog.md)
- [Room for a backlog](decisions/room-for-a-backlog.md)
- [The limit on a full line noticed a flood late, and outlasted a dip](decisions/a-window-for-a-full-line.md)
- [The pace follows queueing](decisions/pacing.md)

**Bugs**

- [`submit` says expired where `payment_status` says pending](bugs/expired-beside-pending.md)
- [A flood had its connection's other calls refused](bugs/a-flood-refused-its-connections-other-calls.md)
- [A flood of statuses got other connections refused](bugs/floods-of-statuses-refused-everybody.md)
- [A member's new keys used up honest validators' rations](bugs/new-keys-used-up-the-ration.md)
- [A right key was called `unauthorised`](bugs/refused-by-a-proposed-key.md)
- [A router's queue hid the backlog](bugs/a-queue-in-the-router.md)
- [A stall used up an honest validator's ration of junk](bugs/a-stall-used-up-the-ration.md)
- [A wide line was treated as narrow for seconds](bugs/a-wide-line-that-stayed-narrow.md)
- [An overload left submissions unanswered](bugs/an-overload-left-offers-unanswered.md)
- [An overload sent submissions too late for an answer](bugs/submissions-sent-too-late-for-an-answer.md)
- [Another member's backlog of holds stopped payments](bugs/anothers-backlog-of-holds-stopped-payments.md)
- [Light streams shut out costly orders](bugs/light-streams-shut-out-costly-orders.md)
- [Outages and other senders' queues passed for a narrow line](bugs/a-queue-that-was-not-ours.md)
- [Repeated adoptions stalled everybody](bugs/repeated-adoptions-stalled-all.md)
- [Silent connections kept links down after an outage](bugs/a-crowd-at-the-peer-port.md)
- [The window on a full line shrank for good](bugs/a-window-that-shrank-for-good.md)
- [Three tests that failed now and then](bugs/three-tests-that-failed-now-and-then.md)
- [Two new keys at once](bugs/two-new-keys-at-once.md)

**Measurements**

- [Ten times the load, on 49 validators](measurements/overload.md)

**Checks**

- [Testing overload and dealing](checks/testing-overload-and-dealing.md)
- [The tests that credit changed](checks/the-tests-that-credit-changed.md)

**Superseded decisions**

- [One window, and junk](decisions/one-window.md). *Superseded in part by [A returning key shut honest validators out](bugs/a-returning-key-shut-honest-validators-out.md): junk is no longer rationed.*

## Relays and links

**Decisions**

- [A second path for links that lose packets](decisions/a-second-path.md)
- [An acceptance cites its hold](decisions/an-acceptance-cites-its-hold.md)
- [Covers and menders](decisions/covers-and-menders.md)
- [Dealing pieces](decisions/dealing-pieces.md)
- [Lanes of datagrams](decisions/lanes-of-datagrams.md)
- [One thread for the engine and all its links](decisions/one-thread-for-the-links.md)
- [Paths that drop large packets](decisions/paths-that-drop-large-packets.md)
- [Room for parcels, and two storms at the leader](decisions/room-for-parcels.md)
- [The field's words in place of our own](decisions/the-fields-words.md)
- [The fixed cost, and the consensus thread](decisions/the-fixed-cost.md)
- [Votes share packets when no quorum waits for them](decisions/sharing-packets.md)

**Bugs**

- [A change of members broke up the sites](bugs/a-change-of-members-broke-up-the-sites.md)
- [A freeze taken for silence](bugs/a-freeze-taken-for-silence.md)
- [A parcel of crumbs](bugs/a-parcel-of-crumbs.md)
- [A resend between busy processors](bugs/a-resend-between-busy-processors.md)
- [A validator that moved to another port stayed without UDP](bugs/a-new-port-kept-udp-off.md)
- [Commits were too large to serve](bugs/commits-too-large-to-serve.md)
- [Four weaknesses that had no test](bugs/four-untested-weaknesses.md)
- [Junk parity](bugs/junk-parity.md)
- [Losing a quarter of the datagrams stopped the chain](bugs/a-quarter-of-datagrams-lost.md)
- [Without UDP, 1% loss let a quarter of the load through](bugs/tcp-on-a-lossy-line.md)

**Checks**

- [The path for data](checks/the-path-for-data.md)

**Superseded decisions**

- [A path for data that a third of the relays cannot narrow](decisions/a-path-that-liars-cannot-narrow.md). *Superseded in part by [Covers and menders](decisions/covers-and-menders.md).*
- [Relays, and bodies behind the proposal](decisions/relays.md). *Superseded in part by [Dealing pieces](decisions/dealing-pieces.md).*

## The ledger and its execution

**Decisions**

- [A ledger for banks, and for 300 million accounts](decisions/a-ledger-for-banks.md)
- [An open hold keeps its labels](decisions/an-open-hold-keeps-its-labels.md)
- [Containing panics in reads](decisions/containing-panics-in-reads.md)
- [Every deal's end is kept](decisions/every-deals-end-is-kept.md)
- [Holds wait for half of the clocks](decisions/holds-wait-for-half-of-the-clocks.md)
- [Judging each row of a file alone](decisions/judging-each-row-alone.md)
- [Late helpers](decisions/late-helpers.md)
- [Making one validator use its cores](decisions/using-the-cores.md)
- [Origins that deal](decisions/origins-that-deal.md)
- [Reruns of holds and deals](decisions/reruns-of-holds-and-deals.md)
- [Signatures without AVX-512](decisions/signatures-without-avx-512.md)
- [The ledger knows the former issuers](decisions/the-ledger-knows-the-former-issuers.md)
- [The ledger's notes](decisions/the-ledgers-notes.md)
- [Three stages of execution](decisions/three-stages-of-execution.md)

**Bugs**

- [`deal make` failed behind an observer](bugs/a-status-was-not-carried.md)
- [`deal make` needed a validator](bugs/deal-make-needed-a-validator.md)
- [`status` hid that a validator's rejoins had run out](bugs/status-hid-that-rejoins-had-run-out.md)
- [A cancelled deal settled once its money had got an issuer](bugs/an-issuer-that-came-after-the-loss.md)
- [A file that was cut in its last number paid another amount, or another account](bugs/a-file-cut-in-its-last-number.md)
- [A generous `--next-account` used up the ledger](bugs/a-generous-next-account-used-up-the-ledger.md)
- [A laggard executed far ahead of its commits](bugs/a-laggard-executed-far-ahead-of-its-commits.md)
- [A list that was run again under a new issuer paid its transfers twice](bugs/a-new-issuers-list-paid-again.md)
- [A party that was out of names could neither join nor cancel a deal](bugs/a-party-out-of-names-could-not-cancel.md)
- [A payer forged a letter's currency](bugs/a-payer-forged-a-letter-s-currency.md)
- [A return in another currency than its original was paid](bugs/a-return-in-another-currency-was-paid.md)
- [A submission was ordered for a whole minute](bugs/a-submission-was-ordered-for-a-whole-minute.md)
- [After a loss, a cancelled deal settled beside the one that replaced it](bugs/a-cancelled-deal-was-joined-after-a-loss.md)
- [An enrolment revived a former account](bugs/an-enrolment-revived-a-former-account.md)
- [An issue that was run again under a new issuer issued twice](bugs/a-new-issuer-issued-again.md)
- [Another currency's pause stopped a file](bugs/another-currencys-pause-stopped-a-file.md)
- [Commands counted deadlines from the caller's wrong clock](bugs/deadlines-by-the-callers-clock.md)
- [Deadlines were judged by the wrong time](bugs/deadlines-were-judged-by-the-wrong-time.md)
- [Deals among institutions took gigabytes](bugs/deals-among-institutions-took-gigabytes.md)
- [One key could take all its member's room for holds](bugs/one-key-took-its-members-holds.md)
- [Refused deals blocked an adapter's feed](bugs/refused-deals-blocked-an-adapters-feed.md)
- [Repeated re-keys stalled everybody](bugs/repeated-rekeys-stalled-all.md)
- [The drafter of a genesis could put its own key on another member's accounts](bugs/the-drafter-could-swap-keys.md)
- [The guide's payee stopped for good at one old hold](bugs/the-guides-payee-stopped-at-an-old-hold.md)
- [Two forks were executed by turns](bugs/two-forks-executed-by-turns.md)

**Measurements**

- [The ledger alone](measurements/the-ledger-alone.md)
- [What an accept costs](measurements/what-an-accept-costs.md)
- [What ledger version 4 and the other fixes cost a transfer](measurements/the-cost-of-version-4.md)
- [What ledger version 5 and the other fixes cost](measurements/the-cost-of-version-5.md)

**Checks**

- [A second look at holds and deals](checks/a-second-look-at-holds-and-deals.md)
- [Settling, tried as a user](checks/settling-as-a-user.md)
- [Version 5 for payers and issuers](checks/version-5-for-payers.md)

**Superseded decisions**

- [Payment files that can be read in two ways](decisions/doubtful-payment-files.md). *Superseded in part by [Judging each row of a file alone](decisions/judging-each-row-alone.md).*
- [Revising the ledger's rules](decisions/revising-the-ledgers-rules.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*

## Storage, restarts and catching up

**Decisions**

- [A start applies deltas to a snapshot](decisions/deltas.md)
- [Changes without a restart](decisions/changes-without-a-restart.md)
- [Getting back damaged and skipped blocks](decisions/mending-history.md)
- [Getting back to voting sooner](decisions/catching-up.md)
- [Going on after too many disks are lost](decisions/recovering-by-decision.md)
- [How many peers a restarted validator must hear](decisions/reports-at-a-restart.md)
- [Laggards leave the live stream, and fetch in bundles](decisions/laggards-leave-the-stream.md)
- [Making a sync cheap with 49 validators on one disk](decisions/syncing-the-log.md)
- [Proving old heights and taking snapshots without copying the accounts](decisions/account-tables.md)
- [Reaching peers whose keys have changed](decisions/reaching-peers-with-new-keys.md)
- [Saying "nothing was sent" when any validator may lie](decisions/nothing-was-sent.md)
- [Snapshots and restarts with 300 million accounts](decisions/snapshots-of-300-million-accounts.md)
- [Telling damage from a torn end](decisions/telling-damage-from-a-tear.md)
- [What bounds a laggard](decisions/what-bounds-a-laggard.md)
- [When to take snapshots, and how to fetch one](decisions/snapshots.md)

**Bugs**

- [`--only-refused` paid the line that had made its group fail, alone](bugs/a-retry-paid-a-groups-culprit-alone.md)
- [`bench` hid what its replay had found](bugs/a-bench-hid-what-its-replay-found.md)
- [`init` and `genesis add` could not be run again after a full disk](bugs/founding-steps-after-a-full-disk.md)
- [A backup that passed for a current disk](bugs/a-backup-that-passed-for-a-current-disk.md)
- [A block skipped on a liar's word](bugs/a-block-skipped-on-a-liars-word.md)
- [A catch-up skipped the further payers](bugs/a-catch-up-skipped-the-further-payers.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A commit that no laggard could fetch](bugs/a-commit-longer-than-a-link.md)
- [A damaged oldest snapshot was never fetched again](bugs/a-damaged-oldest-snapshot.md)
- [A data folder's lock could outlive its owner](bugs/a-lock-outlived-its-folder.md)
- [A failed write removed the file `epochs`](bugs/a-failed-write-removed-the-file-epochs.md)
- [A file that the disk could not open stopped every start](bugs/an-unopenable-file-stopped-every-start.md)
- [A given-up disk and an empty one bore each other out](bugs/a-given-up-disk-and-an-empty-one-agreed.md)
- [A laggard under load never caught up](bugs/a-laggard-under-load-never-caught-up.md)
- [A liar had one useless snapshot after another stored](bugs/a-liar-filled-the-disk-with-old-snapshots.md)
- [A liar left out certificates, and thousands of blocks were stored as one commit](bugs/a-liar-left-out-certificates.md)
- [A liar still had thousands of blocks stored as one commit](bugs/a-long-commit-from-a-place-too-old.md)
- [A liar with replaced keys had a new machine copy false blocks](bugs/replaced-keys-forged-blocks-for-a-new-machine.md)
- [A long timeout made an accept drop its hold's reference](bugs/a-long-timeout-drops-a-holds-reference.md)
- [A longer retention lost the snapshot that history rested on](bugs/a-longer-retention-lost-its-snapshot.md)
- [A lost old snapshot stopped pruning for good](bugs/a-lost-old-snapshot-stopped-pruning.md)
- [A new disk had old blocks and no old state](bugs/no-state-before-a-new-disks-blocks.md)
- [A new disk that had copied a given-up chain needed its operator](bugs/a-copy-of-a-given-up-chain.md)
- [A readmission under wrong clocks stalled the next restart](bugs/a-readmission-under-slow-clocks.md)
- [A rejection was reported from a full disk](bugs/a-rejection-was-reported-from-a-full-disk.md)
- [A replayed certificate halted a newcomer](bugs/a-replayed-certificate-halted-a-newcomer.md)
- [A restart forgot the room of busy origins](bugs/leases-were-lost-at-a-restart.md)
- [A restart in one spell of fast clocks let the next move block time](bugs/a-second-spell-of-fast-clocks.md)
- [A restored validator dropped every offer of a snapshot](bugs/a-restored-validator-dropped-every-offer.md)
- [A snapshot that balances were read from was removed](bugs/a-needed-snapshot-was-removed.md)
- [A snapshot with an unsealed handoff](bugs/a-snapshot-with-an-unsealed-handoff.md)
- [A start that repaired by deleting](bugs/a-start-that-repaired-by-deleting.md)
- [A validator voted on restored files without syncing them](bugs/restored-files-were-never-synced.md)
- [A validator with a gap called a paid accept pending](bugs/a-gap-passed-for-pending.md)
- [A wiped validator gave a receipt of 61 KB](bugs/a-wiped-validator-gave-a-receipt-of-61-kb.md)
- [An absent token crashed a program that used another](bugs/one-library-under-two-paths.md)
- [An archiver whose disk had filled never wrote again](bugs/a-full-archiver-never-wrote-again.md)
- [An entry with a far snapshot ended all snapshots](bugs/a-far-snapshot-passed-the-audit.md)
- [An issue that a mended retry had settled was issued again](bugs/a-mended-issue-was-issued-again.md)
- [Block time stood still while it was ahead](bugs/block-time-stood-while-ahead.md)
- [Downloads that never ended](bugs/downloads-that-never-ended.md)
- [Each dripping liar got twice the time of the last](bugs/liars-that-dripped-in-turn.md)
- [Forks kept a laggard in the raft epoch](bugs/forks-filled-a-raft-laggard.md)
- [Gaps that were never filled](bugs/gaps-that-were-never-filled.md)
- [Laggards that called themselves ready](bugs/laggards-that-called-themselves-ready.md)
- [Laggards waited for the busiest validators](bugs/laggards-waited-for-the-busiest.md)
- [Large steps were never mended](bugs/large-steps-were-never-mended.md)
- [Liars that hold turn after turn (not mended)](bugs/liars-that-hold-turn-after-turn.md)
- [Mending from a given-up chain](bugs/mending-from-a-given-up-chain.md)
- [Mending gave distant peers too little time](bugs/mending-from-distant-peers.md)
- [New disks never fetched the history after a damaged segment of its only holder](bugs/new-disks-stopped-at-a-survivors-hole.md)
- [One liar held the mender until the honest peers had pruned the blocks](bugs/a-liar-held-the-mender.md)
- [One liar's requests filled every honest line](bugs/answers-filled-the-line.md)
- [One lost object of names spoiled all later snapshots](bugs/one-lost-object-of-names.md)
- [One slow disk stalled a bare quorum](bugs/one-slow-disk-in-a-bare-quorum.md)
- [Reads of old balances hung every other read](bugs/old-reads-hung-the-others.md)
- [Receipts swelled after a catch-up](bugs/receipts-swelled-after-a-catch-up.md)
- [Snapshots that were always cut short](bugs/snapshots-that-were-always-cut-short.md)
- [Starts on full, failing and foreign disks](bugs/starts-on-full-and-foreign-disks.md)
- [The samples failed after a wrong key was mended](bugs/the-samples-after-a-wrong-key.md). *Superseded by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [The simulator forgot that a disk was vouched for](bugs/the-simulator-forgot-an-operators-word.md)
- [Three faults of a standstill](bugs/three-faults-of-a-standstill.md)
- [Whole copies at a restart](bugs/whole-copies-at-a-restart.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*

**Measurements**

- [Processor time beside the consensus thread](measurements/work-beside-consensus.md)

**Checks**

- [A check of the clocks' rules and of catching up](checks/clocks-and-catching-up.md)
- [Checking the mends of version 3](checks/checking-the-mends-of-version-3.md)
- [Deltas, the dispatcher and rival chains](checks/deltas-the-dispatcher-and-rival-chains.md)
- [The fourteenth check](checks/the-fourteenth-check.md)
- [Trying the new snapshots, downloads and log](checks/trying-snapshots-and-downloads.md)
- [Trying version 4 and the fixes beside it](checks/trying-version-4.md)

## Recoveries and checkpoints

**Decisions**

- [A loss keeps every new key, and retired keys prove no recovery](decisions/retired-keys-prove-no-recovery.md)
- [A loss lists the blocks that were only sealed](decisions/a-loss-lists-its-sealed-blocks.md)
- [A loss suspends every member's accounts](decisions/suspension-after-a-loss.md)
- [A rollback builds only on final blocks](decisions/a-rollback-builds-only-on-final-blocks.md)
- [An archive that nobody has reached since a loss](decisions/an-archive-that-nobody-has-reached.md)
- [Attestations name their era](decisions/attestations-name-their-era.md)
- [CUBIC on clean links, BBR on lossy ones](decisions/congestion-control.md)
- [Fences that cannot repeat, and keys that return](decisions/fences-and-keys-that-return.md)
- [Limits of recovery that were weighed again](decisions/limits-of-recovery.md)
- [Old blocks need their ancestry](decisions/old-blocks-need-their-ancestry.md)
- [One function judges a decision, and a seal binds its process](decisions/one-judge-of-decisions.md)
- [One outdated address](decisions/one-outdated-address.md)
- [Receipts for ten years](decisions/receipts-for-ten-years.md)
- [Receipts that do not grow with epochs](decisions/eras.md)
- [Recoveries without dates](decisions/recoveries-without-dates.md)
- [The bytes of version 3](decisions/the-bytes-of-version-3.md)
- [The proof of a rollback is kept for good](decisions/the-proof-of-a-rollback-is-kept-for-good.md)
- [What a quorum of old keys can do](decisions/what-a-quorum-of-old-keys-can-do.md)
- [Why changes and recoveries are safe together](decisions/why-changes-and-recoveries-are-safe-together.md)

**Bugs**

- [`given_up` skipped credits that were never printed](bugs/given-up-skipped-unprinted-credits.md)
- [`recover propose` dropped `--accept-loss`](bugs/accept-loss-was-dropped.md)
- [`recover propose` told members to keep the keys that stopped the copy](bugs/propose-told-members-to-keep-the-wrong-keys.md)
- [`recover show` refused a sound decision without the drafter's checkpoint](bugs/show-needed-the-drafters-checkpoint.md)
- [`recover` gave a slow survivor two seconds](bugs/recover-did-not-wait-for-a-slow-survivor.md)
- [`recover` overlooked two kinds of outside evidence](bugs/recover-overlooked-outside-evidence.md)
- [`recover` took a chain of replaced keys for the true one](bugs/recover-believed-a-chain-of-replaced-keys.md)
- [A checkpoint hid a carried motion](bugs/a-checkpoint-hid-a-carried-motion.md)
- [A checkpoint retired every block of version 1](bugs/a-checkpoint-retired-version-1.md)
- [A checkpoint that was newer than the backups stalled a recovery](bugs/a-checkpoint-newer-than-the-backups.md)
- [A client's own parts outlived a loss](bugs/own-parts-outlived-a-loss.md). *Superseded by [Names that count lines](decisions/names-that-count-lines.md).*
- [A credit waited through a recovery](bugs/a-credit-that-waited-through-a-recovery.md). *Superseded by [A feed needs no lease](decisions/a-feed-needs-no-lease.md).*
- [A cut-off inbox handed out undone letters](bugs/a-cut-off-inbox-handed-out-undone-letters.md)
- [A decision on a half-sealed loss counted on a validator whose key that loss took away](bugs/a-half-sealed-loss-took-a-needed-key.md)
- [A decision on a half-sealed loss counts a validator whose key that loss takes away](bugs/an-adopted-loss-takes-a-needed-key.md)
- [A decision that came a moment late](bugs/a-decision-that-came-a-moment-late.md)
- [A decision that was never needed stayed valid for ever](bugs/an-unused-decision-never-lapsed.md)
- [A drafter could edit a decision's rank](bugs/a-drafter-could-edit-the-rank.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [A fence could be given out again after a loss](bugs/a-fence-came-back-after-a-loss.md)
- [A firewall forgot its connections](bugs/a-firewall-forgot-its-connections.md)
- [A follower handed out a block that had just been undone](bugs/a-follower-just-after-a-recovery.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [A fork was taken for a missed recovery](bugs/a-fork-taken-for-a-recovery.md)
- [A given-up checkpoint came back at a restart](bugs/a-given-up-checkpoint-came-back-at-a-restart.md)
- [A job was told `conflict` after a recovery that had undone nothing](bugs/a-false-conflict-after-a-recovery.md). *Superseded by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [A kept post waited for the next payment](bugs/a-kept-post-waited-for-a-payment.md)
- [A later loss dropped what an interrupted loss had kept](bugs/an-interrupted-loss-was-forgotten.md)
- [A leaver on an empty disk could not help a recovery](bugs/a-leavers-empty-disk-had-no-link.md)
- [A liar slipped its own decision under the members'](bugs/a-liars-decision-under-the-base.md)
- [A liar that hides its seal in a recovery](bugs/a-hidden-seal-in-a-recovery.md)
- [A liar's rival displaced a block that honest validators had sealed](bugs/a-liars-rival-displaced-a-sealed-block.md)
- [A lone liar with replaced keys forked a laggard that had a checkpoint](bugs/a-lone-liar-bore-out-its-own-forgery.md)
- [A long look outlasted a recovery](bugs/a-long-look-outlasted-a-recovery.md)
- [A loss back to before version 3 reused a member's number, and undid an activation](bugs/a-loss-back-to-before-version-3.md)
- [A loss brought back replaced keys, withdrawn certificates and leavers, and undid freezes](bugs/a-loss-gave-authority-back.md)
- [A loss did not keep a member's return to an earlier key](bugs/a-return-to-an-earlier-key-was-not-kept.md)
- [A loss did not say that a cancelled activation was pending again](bugs/a-loss-hid-a-pending-activation.md)
- [A loss froze the accounts of a leaver whose successor had left too](bugs/a-successor-that-left-froze-accounts.md)
- [A loss hid standing blocks that shared an object with undone ones](bugs/a-loss-hid-standing-blocks-of-a-shared-object.md)
- [A loss kept an unfreeze without the new key before it](bugs/a-kept-unfreeze-let-a-leaked-key-pay.md)
- [A loss left a network of one member](bugs/a-loss-left-one-member.md)
- [A loss let withdrawn clients back in](bugs/a-loss-let-withdrawn-clients-back-in.md)
- [A loss put orders into force that were no longer in force](bugs/a-loss-brought-back-an-undone-order.md)
- [A loss silently dropped a freeze whose sealers had replaced their keys](bugs/new-validator-keys-dropped-kept-orders.md)
- [A loss that kept a validator key left no quorum](bugs/a-kept-key-left-no-quorum.md)
- [A loss that went back to version 1 outdated no id](bugs/a-loss-back-to-version-1.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [A loss undoes a waiting retirement without listing it](bugs/a-waiting-retirement-was-undone-unlisted.md)
- [A loss while block time is ahead](bugs/a-loss-while-block-time-is-ahead.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [A majority recovered, and the rest never knew](bugs/a-majority-recovered-unseen.md)
- [A new machine believed the first peers that it heard](bugs/a-new-machine-believed-its-first-peers.md)
- [A new validator key, and links that knew more than the engine](bugs/links-that-knew-more-than-the-engine.md)
- [A newer checkpoint lets no decision pass after an interrupted loss](bugs/a-checkpoint-blocked-an-interrupted-loss.md)
- [A passing error could erase `epochs` or `withdrawn.json`](bugs/passing-errors-erased-what-outlasts-the-data.md)
- [A paused survivor vouched for its chain](bugs/a-paused-survivor-vouched-for-its-chain.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [A power cut lost a reported rejection](bugs/a-power-cut-lost-a-reported-rejection.md)
- [A quorum of old machines overruled the newest checkpoint](bugs/old-machines-overruled-a-checkpoint.md)
- [A recovery dropped the fill of a gap](bugs/a-recovery-dropped-the-fill-of-a-gap.md)
- [A recovery passed over a survivor that heard no peer](bugs/a-recovery-passed-over-a-cut-off-survivor.md)
- [A rejected issue settled after a rollback](bugs/a-rejected-issue-settled-after-a-rollback.md)
- [A rejected key paid after a loss](bugs/a-rejected-key-paid-after-a-loss.md)
- [A restart during a rollback that keeps its key](bugs/a-restart-during-a-rollback-that-keeps-its-key.md)
- [A rollback in version 4 gave authority back](bugs/a-rollback-in-version-4-gave-authority-back.md)
- [A rollback revived a block that was never final](bugs/a-rollback-revived-a-block-that-was-never-final.md)
- [A rollback without its list of blocks was approved](bugs/a-rollback-without-its-list-was-approved.md)
- [A second drafter could not build on a half-sealed loss](bugs/a-second-drafter-left-out-a-half-sealed-loss.md)
- [A second loss dropped what the first had kept](bugs/a-second-loss-dropped-what-the-first-had-kept.md)
- [A second loss hid the first from an older checkpoint](bugs/a-second-loss-hid-the-first-from-a-checkpoint.md)
- [A second loss listed a placeholder as an undone newcomer's key](bugs/a-placeholder-for-an-undone-newcomers-key.md)
- [A second recovery took the chain that the first gave up](bugs/a-second-recovery-took-the-given-up-chain.md). *Superseded in part by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [A second rollback revived the block that the first gave up](bugs/a-second-rollback-revived-the-block-that-the-first-gave-up.md)
- [A standstill hid what a loss undoes](bugs/a-standstill-hid-what-a-loss-undoes.md)
- [A survivor with given-up blocks did not halt after a second recovery](bugs/a-survivor-in-a-later-era-did-not-halt.md)
- [A suspended survivor calls an undone payment settled](bugs/a-suspended-survivor.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [A validator rejoined although the decision named it](bugs/a-rejoin-beside-a-late-decision.md)
- [A validator that held only kept blocks halted after a loss](bugs/a-halt-over-empty-proposals.md)
- [Account numbers were given out twice](bugs/account-numbers-given-out-twice.md). *Superseded in part by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [After a half-sealed loss that kept an order, validators refused every next decision](bugs/a-half-sealed-salvage-blocked-the-next-decision.md)
- [After a loss to backups of 0.6.0 that kept a post, no validator started again](bugs/no-validator-started-after-a-kept-post.md)
- [After an undone admission, kept receipts were invalid](bugs/an-undone-admission-retired-every-key.md)
- [After fast clocks, a second loss kept an old order in place of a newer one](bugs/fast-clocks-made-an-old-order-the-newest.md)
- [After two interrupted tries at a loss, validators refused even its own drafter](bugs/a-twice-interrupted-loss-refused-its-own-drafter.md)
- [An accepted loss brought leaked keys back, unsaid](bugs/an-accepted-loss-revived-keys.md)
- [An adapter called the payment of an undone rival block settled](bugs/an-adapter-kept-an-undone-rival.md)
- [An adapter's feed refused kept cursors after a recovery](bugs/an-adapter-s-feed-refused-kept-cursors.md)
- [An archive's index chose between two unrelated losses](bugs/the-index-chose-between-unrelated-losses.md)
- [An archiver did not halt after a loss that undid most keys](bugs/an-archiver-missed-a-loss-of-most-keys.md)
- [An enquiry called a rejected payment pending after a loss](bugs/an-enquiry-called-an-undone-rejection-pending.md)
- [An enquiry kept a hold's rejection through two losses](bugs/an-enquiry-kept-a-rejection-through-two-losses.md)
- [An honest draft after a start within the process](bugs/an-honest-draft-after-a-start-within-the-process.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [An interrupted recovery forced the members to accept a loss](bugs/an-interrupted-recovery-forced-a-loss.md)
- [An offline order was called expired after a loss](bugs/an-offline-order-after-a-loss.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [An old balance from a chain that was given up](bugs/an-old-balance-from-a-given-up-chain.md). *Superseded in part by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [An output file lost its group, or replaced the checkpoint](bugs/outputs-replaced-too-much.md)
- [An undone accept used up its key](bugs/an-undone-accept-used-up-its-key.md)
- [An undone newcomer counted as a surviving disk](bugs/an-undone-newcomer-counted-as-a-survivor.md)
- [An undone newcomer was not asked for its orders](bugs/an-undone-newcomer-was-not-asked-for-its-orders.md)
- [An undone payment was called settled on a stream](bugs/an-undone-payment-called-settled-on-a-stream.md)
- [An unused decision vouched for keys that were replaced later](bugs/a-decision-vouched-for-replaced-keys.md)
- [Approvers did not see the `numbers` line](bugs/approvers-did-not-see-the-numbers-line.md)
- [Backups that are older than the keys](bugs/backups-older-than-the-keys.md)
- [Blocks below a recovery were taken to be kept](bugs/a-recovery-on-a-sealed-rival.md)
- [Clocks vouched for undone payments](bugs/clocks-vouched-for-undone-payments.md). *Superseded in part by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [Copying the former leader's backup crawled](bugs/copying-the-former-leaders-backup-crawled.md)
- [Four bugs of long service](bugs/four-bugs-of-long-service.md)
- [Liars kept the room for long carried answers](bugs/liars-kept-the-room-for-long-answers.md)
- [Links kept the keys of a chain that was given up](bugs/links-kept-the-keys-of-a-given-up-chain.md)
- [New letters passed for read ones after a loss](bugs/new-letters-passed-for-read-ones.md)
- [Old blocks cannot be read in a stall of new machines](bugs/no-old-reads-in-a-stall-of-new-machines.md)
- [One slow clock dated a decision](bugs/one-slow-clock-dates-a-decision.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [Only one database knew of an undone rejection](bugs/only-one-database-knew-of-an-undone-rejection.md)
- [Posts could crowd freezes and new keys out of a decision](bugs/posts-crowded-freezes-out-of-a-decision.md)
- [Reads of past heights lacked the freezes and keys that a loss had kept](bugs/past-reads-lacked-kept-orders.md)
- [Refused lines were paid twice when a recovery undid their job](bugs/refused-lines-that-outlived-their-job.md). *Superseded by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [Replaced operator keys approved a recovery](bugs/replaced-operator-keys-approved-a-recovery.md)
- [The drafter's clock ranked recoveries](bugs/a-clock-ranked-recoveries.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [The file `epochs` lagged behind votes](bugs/the-file-epochs-lagged-behind-votes.md)
- [The first copy of a decision stayed, whatever it lacked](bugs/the-first-copy-of-a-decision-stayed.md)
- [The first undone block's letters stayed](bugs/the-first-undone-block-s-letters-stayed.md)
- [The highest account was given out again](bugs/the-highest-account-was-given-out-again.md)
- [The old binary erased new blocks](bugs/the-old-binary-erased-new-blocks.md)
- [Unapproved decisions stopped all payments](bugs/unapproved-decisions-stopped-all-payments.md)
- [Under `raft`, the witnesses could all have missed a recovery](bugs/too-few-witnesses-under-raft.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [Under a checkpoint from a given-up chain, payments got no receipts](bugs/a-checkpoint-from-a-given-up-chain.md)
- [Undone blocks were shown on one liar's word](bugs/undone-blocks-shown-by-one-liar.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [Undone newcomers never halted](bugs/undone-newcomers-never-halted.md)
- [Undone newcomers never heard of the recovery](bugs/nobody-dialled-the-leavers.md)
- [Undone newcomers ran on after a second recovery](bugs/undone-newcomers-ran-on-after-a-second-recovery.md)
- [Unfinished requests take twice their room](bugs/unfinished-requests-take-twice-their-room.md)
- [Validators refused every decision after two interrupted losses](bugs/no-decision-after-two-interrupted-losses.md)
- [What is left of recoveries](bugs/what-is-left-of-recoveries.md)

**Measurements**

- [A letter waited for two proofs](measurements/a-letter-waited-for-two-proofs.md)

**Checks**

- [A reader of three fixes](checks/a-reader-of-three-fixes.md)
- [A reading of the last fixes](checks/a-reading-of-the-last-fixes.md)
- [A second reading of the fixes for wrong answers](checks/a-second-reading.md)
- [A second reading of version 3](checks/a-second-reading-of-version-3.md)
- [Checking the first fixes after 0.7.0](checks/the-first-fixes-after-0-7.md)
- [Four testers on the first fixes after 0.9.0](checks/four-testers-on-the-fixes-after-0-9.md)
- [Losses in version 5](checks/losses-in-version-5.md)
- [The last trials of 0.8.0](checks/the-last-trials-of-0-8.md)
- [Three tests that had got looser](checks/three-tests-that-had-got-looser.md)
- [Trying the fixes of 0.8.0](checks/trying-0-8.md)
- [Trying the rules of authority](checks/trying-the-rules-of-authority.md)
- [Trying to pay twice](checks/trying-to-pay-twice.md)

**Superseded decisions**

- [Nothing outlives the chain that it came from](decisions/outliving-a-chain.md). *Superseded in part by [Recoveries without dates](decisions/recoveries-without-dates.md).*

## Members, keys and access

**Decisions**

- [Institutions on the chain](decisions/institutions-on-the-chain.md)
- [Keys in devices, and the access log](decisions/keys-in-devices.md)
- [Private reads for institutions](decisions/private-reads-for-institutions.md)
- [Sharing the gateway's places and time](decisions/sharing-the-gateway.md)
- [The overseer and its restrictions](decisions/the-overseer-and-its-restrictions.md)

**Bugs**

- [`member now` said that nothing was sent, although its motion stood](bugs/member-now-said-that-nothing-was-sent.md)
- [`submit` reported a device's lasting refusal as passing](bugs/a-files-device-error-said-try-again.md)
- [A carried motion was `lapsed` to a member who submitted it too](bugs/a-carried-motion-called-lapsed.md)
- [A device that had been away was never used again](bugs/a-device-that-returned-was-not-used.md)
- [A key that can never sign was called unavailable](bugs/a-key-that-never-signs-was-called-unavailable.md)
- [A loss dropped a retirement that was waiting for its epoch to end](bugs/a-loss-dropped-a-waiting-retirement.md)
- [A new validator key beside a change of members stalled the network](bugs/a-new-key-beside-a-change-of-members.md)
- [A newcomer could not be set up in a stall](bugs/a-newcomer-could-not-join-in-a-stall.md)
- [A PIN that had been changed was offered again and again](bugs/a-changed-pin-was-offered-again.md)
- [A refused `init` had already replaced a validator's TLS key and its lists](bugs/a-refused-init-replaced-tls-files.md)
- [A rollback lifted a removed overseer's restrictions](bugs/a-rollback-lifted-a-removed-overseers-restrictions.md)
- [A wrong PIN was offered again and again](bugs/a-wrong-pin-was-offered-again.md)
- [An adapter bundled more than its device could sign](bugs/an-adapter-bundled-more-than-its-device-signs.md)
- [An output file replaced a device's key file](bugs/an-output-replaced-a-device-s-key-file.md)
- [Leavers paid and gave orders before they had retired again](bugs/leavers-acted-after-a-loss.md)
- [One bad setting stopped every change to the TLS files](bugs/one-bad-setting-stopped-revocations.md)
- [One institution took all connections](bugs/one-institution-took-all-connections.md)
- [With a slow device, `submit` signed a long file again and again](bugs/a-slow-device-signed-a-file-for-ever.md)

**Checks**

- [Six reports on long service](checks/six-reports-on-long-service.md)
- [What an institution can learn](checks/what-an-institution-can-learn.md)

## Clients and reads

**Decisions**

- [A client refuses rival chains](decisions/a-client-refuses-rival-chains.md)
- [A client with state for each stream](decisions/a-client-with-state-for-each-stream.md)
- [A feed for one account](decisions/a-feed-for-one-account.md)
- [A feed needs no lease](decisions/a-feed-needs-no-lease.md)
- [A light busy member](decisions/a-light-busy-member.md)
- [A sender answers for its notices](decisions/a-sender-answers-for-its-notices.md)
- [A short genesis](decisions/a-short-genesis.md)
- [Clients' connections inside the buffer cap](decisions/client-memory.md)
- [Four limits that stay](decisions/four-limits-that-stay.md)
- [Freshness is a proof](decisions/freshness-is-a-proof.md)
- [Members' records and a leaver's accounts](decisions/members-and-their-records.md)
- [Pulses: leaving a frozen validator while the network is stalled](decisions/pulses.md)
- [Python as a binding of the Rust client](decisions/python-as-a-binding.md)
- [Reads come after payments](decisions/reads-come-after-payments.md)
- [Reads give way in the client](decisions/reads-give-way-in-the-client.md)
- [Slow lines](decisions/slow-lines.md)
- [Statements that cost what their rows do](decisions/statements-by-the-row.md)
- [What a client can make a validator hold or do](decisions/answering-clients.md)
- [Who is a witness](decisions/who-is-a-witness.md)
- [Whom the client API trusts](decisions/whom-the-api-trusts.md)
- [Witnesses through one validator](decisions/witnesses-through-one-validator.md)

**Bugs**

- [A client paid on a given-up chain if the new machines paused for two seconds](bugs/slow-new-machines-lost-to-old-ones.md)
- [A client paid on a given-up chain, although it could reach a new machine](bugs/an-old-quorum-ended-the-look.md)
- [A client that stays throttled](bugs/a-client-that-stays-throttled.md)
- [A client that was bound to one validator never finished an unnamed payment](bugs/a-bound-client-never-signed-anew.md)
- [A closed statement gained rows](bugs/a-closed-statement-gained-rows.md)
- [A cut-off validator passed for an idle network](bugs/a-cut-off-validator-passed-for-idle.md)
- [A false `by_member` hid an account from its member's statement](bugs/a-false-by-member.md)
- [A far witness was never heard](bugs/a-far-witness-was-never-heard.md)
- [A feed gave up before its timeout](bugs/a-feed-gave-up-before-its-timeout.md)
- [A feed of one account stayed with a dripping liar](bugs/a-feed-of-one-account-stayed-with-a-dripping-liar.md)
- [A feed with nothing to read hid a loss](bugs/an-empty-feed-hid-a-loss.md)
- [A further client was sent to loopback for its own member's validator](bugs/a-further-client-sent-to-loopback.md)
- [A gap locked the feed that had to be read first](bugs/a-gap-locked-the-feed-that-had-to-be-read-first.md)
- [A late validator refused a client that had been posted again](bugs/a-late-validator-missed-a-new-post.md)
- [A liar and a cut-off validator were enough witnesses](bugs/a-liar-and-a-cut-off-validator-as-witnesses.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [A liar that trickled or flooded held a client](bugs/a-liar-that-trickled-or-flooded.md)
- [A list of accounts without proofs believed anybody](bugs/a-list-of-accounts-believed-anybody.md)
- [A list paid, and said that nothing was sent](bugs/a-list-paid-and-said-that-nothing-was-sent.md)
- [A long message looked like a slow validator](bugs/a-long-message-looked-like-a-slow-validator.md)
- [A long receipt times out on a very slow line](bugs/a-long-receipt-times-out-on-a-very-slow-line.md)
- [A member's feed lacked its accounts' notices](bugs/a-members-feed-lacked-its-accounts-notices.md)
- [A reader got no statement up to now on an idle network](bugs/no-statement-for-a-reader-on-an-idle-network.md)
- [A recent account could be of any age](bugs/a-recent-account-from-the-genesis.md)
- [A refused burst of short reads is passed on whole](bugs/a-refused-burst-is-passed-on.md)
- [A refused payment settled](bugs/a-refused-payment-that-settled.md)
- [A retired member bore witness to a bank's account](bugs/a-retired-member-bore-witness.md)
- [A revoked authority kept its posted and listed clients](bugs/revoked-authorities-kept-their-listed-clients.md)
- [A running client after a recovery that undid keys](bugs/a-running-client-after-undone-keys.md)
- [A stale balance from one liar](bugs/a-stale-balance-from-one-liar.md). *Superseded by [Freshness is a proof](decisions/freshness-is-a-proof.md).*
- [A statement under a checkpoint blamed validators](bugs/a-statement-under-a-checkpoint-blamed-validators.md)
- [A statement until now missed payments](bugs/a-statement-until-now-that-missed-payments.md)
- [A statement until now never closed on a fast clock](bugs/a-statement-until-now-on-a-fast-clock.md)
- [A stream out of order](bugs/a-stream-out-of-order.md). *Superseded by [Order as a signed dependency](decisions/order-as-a-signed-dependency.md).*
- [A switch expires the payments of a client with a slow clock](bugs/a-slow-payer-at-a-switch.md). *Superseded by [Recoveries without dates](decisions/recoveries-without-dates.md).*
- [A test that needed a feed to read ahead](bugs/a-test-that-needed-a-feed-to-read-ahead.md)
- [A timeout of `Duration::MAX` panicked the caller](bugs/an-endless-timeout-panicked.md)
- [After an admission, one liar had a running client pay twice](bugs/a-hidden-admission-made-one-witness-enough.md)
- [An account's feed called a held block pruned](bugs/an-accounts-feed-needed-many-holders.md)
- [An empty survey kept a payment's witnesses away](bugs/an-empty-survey-kept-a-payment-waiting.md)
- [An expired spare certificate made a validator unready](bugs/a-spare-certificate-made-a-validator-unready.md)
- [An observer that prunes stopped an account's feed and statement](bugs/a-pruning-observer-stopped-an-accounts-reads.md)
- [An outage blamed the client's line](bugs/an-outage-blamed-the-clients-line.md)
- [An undone retirement shut the member's clients out](bugs/an-undone-retirement-shut-clients-out.md)
- [An unnamed payment that was first tried under a fast clock hung for as long](bugs/a-signing-from-a-fast-clock-was-stored.md)
- [Feeds kept the room of their largest block](bugs/feeds-kept-the-room-of-their-largest-block.md)
- [Followers stayed with a liar](bugs/followers-that-stayed-with-a-liar.md)
- [Junk passed for a slow line](bugs/junk-passed-for-a-slow-line.md)
- [One client's calls held gigabytes that the cap did not count](bugs/calls-that-were-not-counted.md)
- [One connection took every follower's place](bugs/one-connection-took-every-followers-place.md)
- [One liar used up the whole timeout](bugs/one-liar-used-up-the-timeout.md)
- [One member's mistyped address spoiled other members' new folders](bugs/a-posted-typo-spoiled-new-folders.md)
- [One read stopped every validator](bugs/one-read-stopped-every-validator.md)
- [Python and another cut of an old list](bugs/python-and-another-cut-of-an-old-list.md). *Superseded by [Python as a binding of the Rust client](decisions/python-as-a-binding.md).*
- [Python refused the receipt of a settled line whose block was pruned](bugs/python-refused-a-pruned-line.md)
- [Python's client could not connect after the main thread had returned](bugs/python-after-the-main-thread.md). *Superseded by [Python as a binding of the Rust client](decisions/python-as-a-binding.md).*
- [Python's client hung in a second event loop](bugs/python-in-a-second-event-loop.md). *Superseded by [Python as a binding of the Rust client](decisions/python-as-a-binding.md).*
- [Removing the only client left it admitted](bugs/the-last-client-stayed-admitted.md)
- [Silent connections stopped a validator with few descriptors](bugs/connections-took-every-descriptor.md)
- [Statements altered a payment's ids](bugs/statements-altered-a-payment-s-ids.md)
- [The access log missed the payments of a client that left](bugs/the-access-log-missed-abandoned-payments.md)
- [The founding accounts needed witnesses](bugs/founding-accounts-needed-witnesses.md)
- [The founding accounts were fetched for each feed](bugs/founding-accounts-fetched-for-each-feed.md)
- [The least cap could not serve a large block](bugs/the-least-cap-could-not-serve-a-large-block.md)
- [The roll call waited behind the receipt](bugs/the-roll-call-behind-the-receipt.md)
- [The samples after a fast clock](bugs/the-samples-after-a-fast-clock.md). *Superseded by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [Two tests of the clients that were eased](bugs/two-client-tests-that-were-eased.md)
- [Unread answers to retries took gigabytes](bugs/unread-retries-took-gigabytes.md)
- [Witnesses were called liars while their carrier caught up](bugs/a-laggards-witnesses-were-called-liars.md)

**Measurements**

- [What version 3 costs a plain transfer](measurements/what-version-3-costs-a-plain-transfer.md)

**Checks**

- [A check of the client's new core](checks/the-new-client.md)
- [Checking the promises from outside](checks/checking-the-promises.md)
- [Random certificates beside OpenSSL](checks/certificates-beside-openssl.md)
- [Three testers on the work that followed 0.9.0](checks/three-testers-after-0-9.md)
- [Trying the read path](checks/trying-the-read-path.md)
- [Twins, witnessed lists and empty blocks](checks/twins-witnessed-lists-and-empty-blocks.md)

**Superseded decisions**

- [A stream for the Python client](decisions/a-stream-for-python.md). *Superseded by [Python as a binding of the Rust client](decisions/python-as-a-binding.md).*
- [One stand-in for a busy member](decisions/one-stand-in.md). *Superseded in part by [A pace for reads](decisions/a-pace-for-reads.md).*

## Names and payment files

**Decisions**

- [A cost for each submission](decisions/a-cost-for-each-submission.md)
- [Fitting 49 validators on one machine](decisions/fitting-49-on-one-machine.md)
- [Keeping names for good](decisions/names-for-good.md)
- [Larger jobs of signature checks](decisions/larger-signature-jobs.md)
- [Named payments expire together](decisions/named-payments-expire-together.md)
- [Names on a cold cache](decisions/names-on-a-cold-cache.md)
- [Names that count lines](decisions/names-that-count-lines.md)
- [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md)
- [Payments that no rule can tie together](decisions/payments-that-no-rule-can-tie.md)
- [Remembering ids and names under the state root](decisions/remembering-ids.md)
- [Tags in payment files](decisions/tags-in-payment-files.md)
- [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md)
- [Three limits that no rule removes](decisions/three-limits-that-no-rule-removes.md)
- [Two kinds of payment file that were guessed at](decisions/ambiguous-payment-files.md)
- [What a name cannot do](decisions/what-a-name-cannot-do.md)
- [What version 4 has changed](decisions/what-version-4-must-change.md)

**Bugs**

- [`--only-refused` settled a part of a linked group](bugs/a-retry-settled-part-of-a-group.md)
- [`--only-refused` with the job's own name retried nothing](bugs/only-refused-under-the-jobs-own-name.md)
- [`given_up` named a height far below the true one](bugs/a-kept-height-was-too-low.md)
- [`not_found` named a height whose block held the payment](bugs/not-found-at-a-height-that-held-it.md)
- [`order send` said `expired`, and the order then took effect](bugs/an-expired-order-took-effect.md)
- [`receipt --name --index` saved every line of the submission](bugs/a-receipt-by-name-ignored-its-index.md)
- [`rent` and `rent ` both paid](bugs/a-name-with-a-space-at-its-end.md)
- [`status` missed a stall of the clocks, and reported one that was none](bugs/status-misjudged-the-clocks.md)
- [`submit` called bytes a conflict that then settled](bugs/a-conflict-over-claims-was-not-final.md)
- [A `conflict` that came too soon](bugs/a-conflict-that-came-too-soon.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A `conflict` that was not final](bugs/a-conflict-that-was-not-final.md)
- [A bank was told `NOOR` of a payment that it had passed on](bugs/a-forwarding-bank-was-told-noor.md)
- [A due return is refused once the payer has another account](bugs/a-return-after-a-new-account.md)
- [A fast minority and one fast payer expired holds early](bugs/a-fast-minority-and-one-fast-payer.md)
- [A file of results was taken at its word](bugs/results-were-taken-at-their-word.md)
- [A forgotten name paid again through a liar](bugs/a-forgotten-name-through-a-liar.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A further payer's refused line could not be sent again](bugs/a-further-payers-refused-line.md)
- [A half-paid job with several payers could not be finished after the upgrade](bugs/a-half-paid-job-with-several-payers.md)
- [A job that took over a minute to send through one validator never ended](bugs/a-long-job-never-ended.md). *Superseded in part by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [A job's name had a tab](bugs/a-name-with-a-tab.md)
- [A kept copy of further payers](bugs/a-kept-copy-of-further-payers.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A laggard never asked for further payers](bugs/a-laggard-never-asked-for-further-payers.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A list that 0.3.0 began in other parts](bugs/a-list-that-0-3-began-in-other-parts.md). *Superseded in part by [Names that count lines](decisions/names-that-count-lines.md).*
- [A list that 0.3.0 paid payer by payer](bugs/a-list-that-0-3-paid-payer-by-payer.md). *Superseded in part by [Names that count lines](decisions/names-that-count-lines.md).*
- [A list that had been paid was called a conflict](bugs/a-paid-list-called-a-conflict.md). *Superseded by [Names that count lines](decisions/names-that-count-lines.md).*
- [A member's named orders had no daily limit](bugs/named-orders-without-a-limit.md)
- [A message with two payees was paid](bugs/a-message-with-two-payees-was-paid.md)
- [A name that 0.4.0 had paid showed its refusal](bugs/a-paid-old-name-showed-its-refusal.md)
- [A page of names that every validator had lost](bugs/a-page-of-names-that-all-had-lost.md)
- [A paid job was called `unauthorised`](bugs/a-paid-job-called-unauthorised.md)
- [A payee could mark its payer's debit as a return](bugs/a-payee-marks-its-payers-debit-as-a-return.md)
- [A payee relabelled its payer's debit](bugs/a-payee-relabelled-its-payer-s-debit.md)
- [A payment that settled under 0.3.0 was called refused, and was paid again](bugs/a-name-that-0-3-paid-a-week-later.md)
- [A peer with an empty copy was dropped](bugs/a-peer-with-an-empty-copy-was-dropped.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A private element chose the payee](bugs/a-private-element-chose-the-payee.md)
- [A pruned validator threw its ledger away for a page of names](bugs/a-pruned-log-threw-its-ledger-away.md)
- [A read took another network's word](bugs/the-word-of-another-network.md)
- [A refused accept is called pending to the hold's payer](bugs/a-refused-accept-is-called-pending.md)
- [A rerun read half of a linked group](bugs/a-rerun-read-half-of-a-linked-group.md)
- [A retry paid lines that release 0.4.0 had retried under another name](bugs/old-refusals-were-retried-unchecked.md)
- [A return was counted against a namesake](bugs/a-return-counted-against-a-namesake.md)
- [A reused name stopped the inquiry](bugs/a-reused-name-stopped-the-inquiry.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [A revocation list was ignored for the encoding of a name](bugs/revocation-lists-with-another-spelling.md)
- [A single payment ignored a list's claims](bugs/single-payments-ignored-claims.md)
- [A sole sender was held](bugs/a-sole-sender-was-held.md). *Superseded by [Names that count lines](decisions/names-that-count-lines.md).*
- [A space before a quotation mark changed the reference](bugs/a-space-before-a-quotation-mark.md)
- [A validator that was down hid a wrong clock](bugs/a-dead-validator-hid-a-wrong-clock.md)
- [Accepting somebody else's accepted hold was reported as settled](bugs/another-payees-accept-passed-for-a-repeat.md)
- [An earlier try of a join took effect after a refusal](bugs/an-earlier-try-outlived-a-refusal.md)
- [An interrupted `testnet` left a folder that it could not use](bugs/an-interrupted-testnet.md)
- [An invoice that a retry had paid was reported as unpaid](bugs/answers-that-left-out-a-retry.md)
- [CI ran the demo at the lowest priority, beside its tests](bugs/the-demo-at-the-lowest-priority.md)
- [Claims wasted names, and a pause stopped them](bugs/claims-were-treated-as-payments.md)
- [Further payers of earlier releases](bugs/further-payers-of-earlier-releases.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [Holes that peers can fill only in part](bugs/holes-that-peers-fill-in-part.md)
- [Listing the first reader shut out unrelated payers](bugs/the-first-reader-shut-out-payers.md)
- [Names that outlived their chain](bugs/names-that-outlived-their-chain.md)
- [Notices of expiry hid a failed revocation](bugs/notices-of-expiry-hid-a-failed-revocation.md)
- [One list was cut in two ways](bugs/one-list-cut-in-two-ways.md). *Superseded by [Names that count lines](decisions/names-that-count-lines.md).*
- [One list was paid by a program, and again as a file](bugs/one-list-by-a-program-and-as-a-file.md). *Superseded by [Names that count lines](decisions/names-that-count-lines.md).*
- [One payer that was out of names held up a whole file](bugs/one-payer-out-of-names-held-up-a-file.md)
- [One slow clock revived a hold after an outage](bugs/one-slow-clock-revived-a-hold.md)
- [Orders that were signed offline at one moment shared their ids](bugs/offline-orders-shared-an-id.md)
- [Reads of names held the disk threads for minutes](bugs/reads-of-names-held-the-disk-threads.md)
- [Sound messages within the limits were refused](bugs/sound-messages-were-refused.md)
- [Test processes chose the same ports](bugs/tests-that-chose-the-same-ports.md)
- [The advice for withheld lines named one payer of several](bugs/advice-for-one-payer-of-several.md)
- [The first start misses further payers](bugs/the-first-start-misses-further-payers.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [The last earlier blocks waited for a payment](bugs/the-last-earlier-blocks-waited-for-a-payment.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [The later parts and lines of an old job had no receipts by name](bugs/the-later-parts-of-an-old-job.md)
- [The sample services paid joined files twice](bugs/the-samples-paid-joined-files-twice.md). *Superseded by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [The test of the rate ran out of money](bugs/the-test-of-the-rate-ran-out-of-money.md)
- [Three rival files can all lose](bugs/three-rival-files-all-lose.md)
- [Two files under one name both paid if they started half a minute apart](bugs/a-payer-out-of-names-was-passed-over.md)
- [Two rival files both paid if their only shared payer was out of names](bugs/rivals-that-share-a-payer-out-of-names.md)
- [What the withheld votes left](bugs/what-the-withheld-votes-left.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [With a device, a file of many payers was never paid](bugs/ids-aged-in-a-devices-queue.md)
- [Wrong clocks stopped payments after they were right again](bugs/clocks-that-stopped-payments.md)

**Checks**

- [A payer's month](checks/a-payers-month.md)
- [A second reading after 0.9](checks/a-second-reading-after-0-9.md)
- [A third reading, and the main job on a founded network](checks/a-third-reading.md)
- [The wrong answers of 0.4.0, tried again](checks/the-wrong-answers-of-0-4.md)
- [Ways left to pay twice](checks/ways-left-to-pay-twice.md)

**Superseded decisions**

- [Claiming a name before paying under it](decisions/claiming-a-name.md). *Superseded in part by [Paying exactly once, in one place](decisions/paying-exactly-once-in-one-place.md).*
- [Old names from peers](decisions/old-names-from-peers.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*

## The adapter and ISO 20022

**Decisions**

- [A crate for the messages](decisions/a-crate-for-the-messages.md)
- [A guarded fence shuts out old adapters](decisions/a-guarded-fence-shuts-out-old-adapters.md)
- [A message without a copy](decisions/a-message-without-a-copy.md)
- [A standby copies the messages](decisions/a-standby-copies-the-messages.md)
- [A warm standby](decisions/a-warm-standby.md)
- [An adapter checks its database at every start, and watches its files](decisions/an-adapter-checks-its-database-at-every-start.md)
- [An adapter fails closed](decisions/an-adapter-fails-closed.md)
- [An adapter's status asks the network](decisions/an-adapter-s-status-asks-the-network.md)
- [Messages that move no money](decisions/messages-that-move-no-money.md)
- [One verdict says that nothing was paid](decisions/one-verdict-says-that-nothing-was-paid.md)
- [Showing failing payments, and behaving as a server](decisions/showing-failing-payments.md)
- [Telling a reader of the adapter's database from a writer](decisions/telling-a-reader-from-a-writer.md)
- [The adapter checks every page that it reads](decisions/checking-every-page.md)
- [The adapter](decisions/adapter.md)
- [The directory states each bank's history](decisions/the-directory-states-each-banks-history.md)
- [What a message's digest shows](decisions/what-a-digest-shows.md)
- [What an ISO 20022 message asks for](decisions/what-an-iso-message-asks-for.md)
- [What identifies an ISO 20022 payment](decisions/what-identifies-an-iso-payment.md)
- [Who pays: an unfinished draft](decisions/who-pays-draft.md)

**Bugs**

- [A bank in the middle heard of the other leg](bugs/a-middle-bank-heard-of-the-other-leg.md)
- [A bank whose branch BIC is replaced by its head office's pays a `TxId` twice](bugs/a-branch-that-becomes-head-office-pays-twice.md)
- [A branch's return counted against its head office's payment](bugs/a-return-counted-against-the-head-offices-payment.md)
- [A customer's line blocked a bank's payment](bugs/a-customers-line-blocked-a-banks-payment.md)
- [A declared encoding was ignored](bugs/a-declared-encoding-was-ignored.md)
- [A deposed adapter never copied again](bugs/a-deposed-adapter-never-copied-again.md)
- [A failed sync lost an adapter's later commits](bugs/a-failed-sync-lost-an-adapters-later-commits.md)
- [A former branch's message went to its head office at another member](bugs/a-former-branchs-message-went-to-its-head-office.md)
- [A line did not show its group header, or who had signed it](bugs/a-line-did-not-show-its-group-header.md)
- [A listed certificate was distrusted in silence](bugs/a-listed-certificate-was-distrusted.md)
- [A message for another clearing system was paid](bugs/a-message-for-another-clearing-system-was-paid.md)
- [A message from an account that the payee had never listed did not come](bugs/a-message-from-an-unknown-account-never-came.md)
- [A message never came once its payer had a new BIC and a new account](bugs/a-new-bic-stranded-a-message.md)
- [A message was paid again once its caller listed another account](bugs/a-callers-new-account-paid-a-message-again.md)
- [A message was paid that no payee could read](bugs/a-message-was-paid-that-no-payee-could-read.md)
- [A message whose copies are both gone](bugs/a-message-whose-copies-are-gone.md)
- [A new account stranded a bank's messages](bugs/a-new-account-stranded-a-bank-s-messages.md)
- [A new adapter did not know its bank's old BIC](bugs/a-new-adapter-did-not-know-the-old-bic.md)
- [A new bank's messages were never asked for](bugs/a-new-bank-s-messages-were-never-asked-for.md)
- [A new BIC lost the payments without a UETR](bugs/a-new-bic-lost-payments-without-a-uetr.md)
- [A new directory paid a message again](bugs/a-new-directory-paid-a-message-again.md)
- [A new key for an account stalled its payments for a minute](bugs/a-new-account-key-stalled-an-adapter.md)
- [A new key for the account in adapter.toml stopped all payments](bugs/a-new-key-for-the-named-account-stopped-an-adapter.md)
- [A pacs.002 that copied its payment's agents was refused](bugs/an-answer-with-copied-agents.md)
- [A payee was told that a payment never came](bugs/a-payee-was-told-that-a-payment-never-came.md)
- [A payer's enquiry about a pacs.008 was compared with too little](bugs/no-copy-of-an-instant-payment.md)
- [A paying adapter said that the network commits nothing](bugs/a-paying-adapter-said-that-nothing-commits.md)
- [A pending recall was given up at its first refusal](bugs/a-pending-recall-was-given-up-at-its-first-refusal.md)
- [A quoted payment was paid](bugs/a-quoted-payment-was-paid.md)
- [A reboot let an adapter's restored files pass](bugs/a-reboot-let-an-adapter-s-restored-files-pass.md)
- [A refused return aborted an adapter](bugs/a-refused-return-aborted-an-adapter.md)
- [A restore under a running adapter paid its keys again](bugs/a-restore-under-a-running-adapter.md)
- [A shell that only read erased an adapter's messages](bugs/a-shell-that-only-read-erased-an-adapters-messages.md)
- [A standby believed a poorer directory](bugs/a-standby-believed-a-poorer-directory.md)
- [A standby that copied nothing was called ready](bugs/a-standby-that-copied-nothing-was-called-ready.md)
- [A standby took the payee's silence for agreement](bugs/a-standby-took-silence-for-agreement.md)
- [A step back rejected the paid part of a message](bugs/a-step-back-rejected-the-paid-part-of-a-message.md)
- [A stranger could exhaust an adapter's memory](bugs/a-stranger-exhausted-an-adapter-s-memory.md)
- [A stranger's half-sent bodies blocked an adapter's deliveries](bugs/a-stranger-blocked-an-adapter-s-deliveries.md)
- [A superseded adapter believed its older directory](bugs/a-superseded-adapter-believed-its-older-directory.md)
- [A superseded adapter rejected what its successor paid](bugs/a-superseded-adapter-rejected-what-its-successor-paid.md)
- [A superseded adapter swallowed messages](bugs/a-superseded-adapter-swallowed-messages.md)
- [A test's stall ended by itself](bugs/a-stall-that-ended-by-itself.md)
- [A third bank made instant payments expire](bugs/a-third-bank-made-instant-payments-expire.md)
- [An accept that settled was reported as failed](bugs/an-accept-that-settled-was-reported-as-failed.md)
- [An account's old key came back, and a request paid twice](bugs/an-old-key-came-back-and-paid-twice.md)
- [An acknowledged recall was lost with its receiver's database](bugs/an-acknowledged-recall-was-lost-with-its-receivers-database.md)
- [An acknowledgement accepted the opposite payment](bugs/an-acknowledgement-accepted-the-opposite-payment.md)
- [An adapter called a first request a repeat](bugs/a-first-request-was-called-a-repeat.md)
- [An adapter called a payment rejected that had been made by hand](bugs/an-adapter-called-a-retried-payment-rejected.md)
- [An adapter could not tell how a long hold had ended](bugs/an-adapter-could-not-tell-how-a-long-hold-ended.md)
- [An adapter denied what it could not know](bugs/an-adapter-s-false-no.md)
- [An adapter forgot the keys of long holds](bugs/an-adapter-forgot-the-keys-of-long-holds.md)
- [An adapter paid a forgotten key again](bugs/an-adapter-paid-a-forgotten-key-again.md)
- [An adapter paid after it had answered 404](bugs/an-adapter-paid-after-its-404.md)
- [An adapter refused a due return after pruning](bugs/a-due-return-was-refused-after-pruning.md)
- [An adapter refused a repeat once the money had a name](bugs/a-repeat-was-refused-once-money-had-a-name.md)
- [An adapter stopped under `nohup`](bugs/an-adapter-stopped-under-nohup.md)
- [An adapter that could not pay said that it was ready](bugs/a-cut-off-adapter-said-that-it-was-ready.md)
- [An adapter that could not pay was called ready](bugs/an-adapter-that-could-not-pay-was-called-ready.md)
- [An adapter took the keys back from its standby](bugs/an-adapter-took-the-keys-back-from-its-standby.md)
- [An adapter's key could hang for good](bugs/an-adapter-s-key-hung-for-good.md)
- [An adapter's look-up gave another account's payment](bugs/a-look-up-gave-another-account-s-payment.md)
- [An adapter's lost messages](bugs/an-adapter-s-lost-messages.md)
- [An adapter's processor time grew](bugs/an-adapter-s-processor-time-grew.md)
- [An adapter's receipt from before the upgrade showed other callers' lines](bugs/an-old-receipt-showed-other-callers-lines.md)
- [An adapter's slow start after a kill](bugs/an-adapter-s-slow-start-after-a-kill.md)
- [An adapter's torn backup paid twice](bugs/an-adapter-s-torn-backup.md)
- [An amended message pays again from a new account](bugs/an-amended-message-pays-again.md)
- [An answer by TxId confirmed an earlier payment](bugs/an-answer-by-txid-confirmed-an-earlier-payment.md)
- [An answer to another message accepted a hold](bugs/an-answer-to-another-message-accepted-a-hold.md)
- [An enquiry confirmed another payment](bugs/an-enquiry-confirmed-another-payment.md)
- [An enquiry overtook its payment](bugs/an-enquiry-overtook-its-payment.md)
- [An idle adapter with a fast clock says that it is ready](bugs/an-idle-adapter-with-a-fast-clock-says-that-it-is-ready.md)
- [An old directory outranked a record](bugs/an-old-directory-outranked-a-record.md)
- [An old message was paid again](bugs/an-old-message-was-paid-again.md)
- [An old UETR paid again from a new account](bugs/an-old-uetr-paid-from-a-new-account.md)
- [An older adapter still stopped its standby](bugs/older-adapters-still-stopped-their-standbys.md)
- [An unread message rejected paid transactions](bugs/an-unread-message-rejected-paid-transactions.md)
- [An upgraded adapter misjudged the pace of its reading](bugs/an-upgraded-adapter-misjudged-its-pace.md)
- [An upgraded adapter paid a key that 0.7.0 had forgotten](bugs/an-upgraded-adapter-paid-a-forgotten-key.md)
- [An upgraded adapter stopped paying](bugs/an-upgraded-adapter-stopped-paying.md)
- [Another day's payment passed for a repeat](bugs/another-day-s-payment-passed-for-a-repeat.md)
- [Each sent notice made a standby copy all again](bugs/each-sent-notice-made-a-standby-copy-all-again.md)
- [Enquiries about returns were answered wrongly](bugs/enquiries-about-returns-were-answered-wrongly.md)
- [Fast clocks deleted unread letters](bugs/fast-clocks-deleted-unread-letters.md)
- [Fast clocks made an adapter forget its keys](bugs/fast-clocks-made-an-adapter-forget-its-keys.md)
- [Five faults around a former BIC and a repeated header](bugs/five-faults-around-a-former-bic.md)
- [Last month's payment hid a rejection under the same key](bugs/last-months-payment-hid-a-rejection.md)
- [Many lines with one tag hung an adapter](bugs/many-lines-with-one-tag-hung-an-adapter.md)
- [Messages that were read long ago are listed as missing](bugs/read-messages-are-listed-as-missing.md)
- [One bank's return used up another's](bugs/one-banks-return-used-up-anothers.md)
- [One transaction rejected its whole message](bugs/one-transaction-rejected-its-whole-message.md)
- [Parts of a message were dropped](bugs/parts-of-a-message-were-dropped.md)
- [Refused issues stalled an adapter](bugs/refused-issues-stalled-an-adapter.md)
- [Routes for peers showed payments to strangers](bugs/peer-routes-showed-payments-to-strangers.md)
- [Slow XML froze the adapter](bugs/slow-xml-froze-the-adapter.md)
- [Strangers crowded out reminders](bugs/strangers-crowded-out-reminders.md)
- [The adapter dated payments by its own clock](bugs/the-adapter-dated-payments-by-its-own-clock.md)
- [The copy of an unpaid try had a paid message rejected](bugs/a-stale-copy-rejected-a-paid-message.md)
- [The inbox's cursor skipped letters](bugs/the-inbox-s-cursor-skipped-letters.md)
- [The payer's adapter keeps the names of a pacs.008](bugs/the-payers-adapter-keeps-names.md)
- [The repeat of an issue was refused after a new key](bugs/the-repeat-of-an-issue-was-refused-after-a-new-key.md)
- [Three faults in the list of notices](bugs/three-faults-in-the-list-of-notices.md)
- [Tomorrow's payment was paid today](bugs/tomorrow-s-payment-was-paid-today.md)
- [Two adapters supersede each other after a loss](bugs/two-adapters-superseded-each-other.md)
- [Without the message, a statement shows a tag as a UETR](bugs/a-statement-shows-a-tag-as-a-uetr.md)

**Measurements**

- [The adapter at twice its rates](measurements/the-adapter-at-twice-its-rates.md)
- [The adapter on a quiet machine](measurements/the-adapter-on-a-quiet-machine.md)
- [Where an instant payment waits in the adapter](measurements/where-an-instant-payment-waits.md)

**Checks**

- [A paused adapter that had stopped](checks/a-paused-adapter-that-had-stopped.md)
- [Banks across version 5](checks/banks-across-version-5.md)
- [Standbys, roles, recalls and institutions](checks/banks-standbys-and-institutions.md)
- [The adapter's checked files and its mirror](checks/the-adapters-checked-files-and-its-mirror.md)
- [The adapter's new rules](checks/the-adapter-s-new-rules.md)
- [Trying to make the adapter pay twice](checks/adapter-trial.md)

## Observers and the archive

**Decisions**

- [Observers](decisions/observers.md)
- [Pruning by running time](decisions/pruning-by-running-time.md)
- [The archive](decisions/the-archive.md)

**Bugs**

- [A damaged observer never caught up](bugs/a-damaged-observer-never-caught-up.md)
- [A gap in the archive stayed although an archiver held its blocks](bugs/a-gap-in-the-archive-was-for-good.md)
- [A listed observer that prunes carried no old block](bugs/a-listed-pruning-observer-carries-nothing.md)
- [A lone source did not carry the blocks that it had pruned](bugs/a-lone-source-did-not-carry-old-blocks.md)
- [A message needed its pruned block](bugs/a-message-needed-its-pruned-block.md)
- [A needless, damaged note shut the whole archive](bugs/a-damaged-note-shut-the-archive.md)
- [A newer checkpoint hid a named receipt in an archive](bugs/a-newer-checkpoint-hid-a-named-receipt.md)
- [A receipt that was out of reach was called pruned](bugs/a-receipt-out-of-reach-was-called-pruned.md)
- [A short pause of the only holder fails a read](bugs/a-short-pause-of-the-only-holder.md)
- [A silent observer held up every read of a pruned block](bugs/a-silent-observer-held-up-reads-of-pruned-blocks.md)
- [A stale observer's height stopped an account's payments](bugs/a-stale-observers-height-stopped-an-account.md)
- [A statement's test that raced the pruning](bugs/a-statement-s-test-that-raced-the-pruning.md)
- [A validator or an observer aborted while it stopped](bugs/an-abort-while-stopping.md)
- [After a failure, the log ended in plain text](bugs/a-log-that-ended-in-plain-text.md)
- [After pruning, `--only-refused` paid a reference that a spreadsheet had rewritten](bugs/a-rewritten-reference-after-pruning.md)
- [After pruning, a repeated `hold accept --receipt` exited with 4 for good](bugs/a-pruned-accept-exited-as-unknown.md)
- [An archive renewed a receipt that then did not hold](bugs/an-archive-renewed-a-receipt-in-vain.md)
- [An archive showed undone payments until its archiver was set up again](bugs/an-archive-showed-undone-payments.md)
- [An archiver that prunes left out blocks that validators held](bugs/a-pruning-archiver-left-a-gap.md)
- [An archiver took three sources of four for all](bugs/an-archiver-did-not-wait-for-the-last-source.md)
- [An audit called a sound chain not valid, beside a stale validator](bugs/an-audit-beside-a-stale-validator.md)
- [An audit called an archive valid that had lost objects](bugs/an-audit-passed-over-lost-objects.md)
- [An audit counted the money after its last block](bugs/an-audit-counted-money-too-late.md)
- [An observer began an archive with a chain that had been given up](bugs/a-new-archive-of-a-given-up-chain.md)
- [An observer stayed ready on a given-up chain](bugs/an-observer-in-a-later-era-did-not-halt.md)
- [Audits judged wrongly](bugs/audits-that-judged-wrongly.md)
- [Behind a slow line, nothing was archived or read](bugs/a-slow-line-to-the-bucket.md)
- [False entries in the archive's index changed answers](bugs/a-false-index-changed-answers.md)
- [Five faults of the operators' commands](bugs/five-faults-of-the-operators-commands.md)
- [Held history was called pruned](bugs/held-history-was-called-pruned.md)
- [Keys that were given up stayed so beside a source that had them](bugs/given-up-keys-stayed-given-up.md)
- [Machines pruned on the strength of an old read-back](bugs/pruning-on-an-old-read-back.md)
- [Named payments depended on observers and on other look-ups](bugs/a-payments-read-went-with-other-reads.md)
- [New disks dropped what the archive lacked](bugs/new-disks-dropped-what-the-archive-lacked.md)
- [One bad byte in an archiver stopped the archive](bugs/one-bad-byte-stopped-the-archive.md)
- [One observer kept reads from the other sources](bugs/one-observer-kept-reads-from-the-others.md)
- [Stored bytes never expired on a network that prunes](bugs/stored-bytes-that-never-expired.md)
- [Validators pruned behind a false object](bugs/validators-pruned-behind-a-false-object.md)

**Checks**

- [A scripted year](checks/a-scripted-year.md)
- [Trying rolling upgrades and observers as an operator](checks/trying-upgrades-and-observers.md)

## Releases and upgrades

**Decisions**

- [A salt for each release](decisions/a-salt-for-each-release.md)
- [Members take turns to stop by the common clock](decisions/turns-to-stop.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Running beside one release](decisions/running-beside-one-release.md)

**Bugs**

- [`account open` gave a second account to a key of release 0.3.0](bugs/a-second-account-after-the-upgrade.md)
- [A loss activated version 4 unasked](bugs/a-loss-activated-version-4-unasked.md)
- [A message that release 0.7.0 has paid can get `RJCT` after the upgrade](bugs/a-paid-message-in-a-refused-form.md)
- [A peer removed the barrier against earlier releases](bugs/a-peer-removed-the-barrier.md)
- [A returning key shut honest validators out](bugs/a-returning-key-shut-honest-validators-out.md)
- [A scrub that started over](bugs/a-scrub-that-started-over.md)
- [A stall after a recovery of release 0.4.0](bugs/a-stall-after-a-recovery-of-0-4.md)
- [An accept, a release and a later line were said to be in no block](bugs/ids-that-the-payer-had-not-signed.md)
- [Five bugs of the engine that were weighed and left](bugs/what-is-left-in-the-engine.md)
- [One liar counted twice](bugs/one-liar-counted-twice.md). *Superseded by [The upgrade to version 3, and the import of old names](decisions/upgrade-to-version-3.md).*
- [Refused lines were paid by the commands of two releases](bugs/refused-lines-and-an-old-command.md)
- [Version 4 took orders that are unsafe there](bugs/version-4-took-orders-that-are-unsafe-there.md)

**Measurements**

- [Did the last changes of 0.7.0 harm starved machines?](measurements/the-last-changes-of-0-7-on-starved-machines.md)
- [Release 0.9.0 on one machine](measurements/one-machine-under-0-9.md)
- [The figures of releases 0.5.0 to 0.8.0](measurements/figures-of-0-5-to-0-8.md)
- [The runs of release 0.7.0](measurements/runs-of-0-7.md)
- [What the bug fixes cost plain transfers](measurements/what-the-bug-fixes-cost.md)

**Checks**

- [Freezing version 5 and wire version 9](checks/freezing-version-5.md)
- [Promise S11 beside release 0.8.0](checks/promise-s11-beside-0-8.md)
- [Tests that were weakened before release 0.7.0](checks/tests-weakened-before-0-7.md)
- [The twelfth check](checks/the-twelfth-check.md)
- [The upgrade to 0.8.0](checks/the-upgrade-to-0-8.md)
- [Upgrading a founded network of 0.8.0 by the manual](checks/upgrading-from-0-8-by-the-manual.md)
- [Upgrading a network of 0.6.0](checks/upgrading-a-network-of-0.6.0.md)
- [Upgrading a network of 0.8.0](checks/upgrading-a-network-of-0.8.0.md)

## Tests, benchmarks and the manual

**Decisions**

- [Halving the simulator's time](decisions/simulator-speed.md)
- [How `bench` checks every answer](decisions/checking-a-benchmark.md)
- [How `bench` sends and checks the night](decisions/measuring-the-night.md)
- [Lines and processors for the simulator](decisions/simulated-hardware.md)
- [Rewriting the manual](decisions/rewriting-the-manual.md)
- [Shortening the manual](decisions/shortening-the-manual.md)
- [Shortening the READMEs](decisions/shortening-the-readmes.md)

**Bugs**

- [`bench` called its retries unsent](bugs/bench-called-its-retries-unsent.md)
- [A call that met a suspension and then expired](bugs/a-suspended-call-that-then-expired.md)
- [A drill doubted a true pause](bugs/a-drill-that-doubted-a-true-pause.md)
- [The drill excused a call for anybody's pause](bugs/a-drill-that-excused-anybodys-pause.md)
- [The drill excused transfers that never got a receipt](bugs/a-drill-that-excused-too-much.md)
- [The drill forbade a submission to settle after `out_of_order`](bugs/the-drill-forbade-settling-after-out-of-order.md)

**Measurements**

- [Failures at the night's load](measurements/failures-at-the-nights-load.md)
- [The large drills beside 0.7.0](measurements/the-large-drills-beside-0-7.md)
- [The night of release 0.9.0](measurements/the-night-of-0-9.md)
- [The night on separate machines](measurements/the-night-on-separate-machines.md)
- [The night under failures, and with large packets](measurements/the-night-under-failures.md)
- [The night with credit and stages](measurements/the-night-with-credit-and-stages.md)
- [The night with slack](measurements/the-night-with-slack.md)
- [The night's roofline, and the way towards it](measurements/the-nights-roofline.md)
- [The small night beside 0.8.0](measurements/the-small-night-beside-0-8.md)
- [The small night with slack, beside 0.8.0](measurements/the-small-night-with-slack.md)
- [Timing version 0.4 on one machine](measurements/timing-on-one-machine.md)
- [Where the night's time goes](measurements/where-the-nights-time-goes.md)
- [Why four large drills are late](measurements/why-four-large-drills-are-late.md)

**Checks**

- [Drilling version 3](checks/drilling-version-3.md)
- [Small tests for large loads](checks/small-tests-for-large-loads.md)
- [The checker learns version 4](checks/the-checker-learns-version-4.md)
- [The checker learns version 5](checks/the-checker-learns-version-5.md)
- [The large drills on 0.6.0](checks/the-large-drills-on-0-6.md)
- [The manual beside the promises of 0.7.0](checks/the-manual-beside-the-promises-of-0-7.md)
- [The seventeenth check](checks/the-seventeenth-check.md)
- [The simulator and the gateway's tests after the last changes for speed](checks/the-simulator-after-the-last-speed-changes.md)
- [What the large drills found](checks/what-the-large-drills-found.md)
