# A second reading of version 3

**Problem.** Version 3 replaced or deleted many fault tests, moved the old rules into a crate without tests, and added a certificate verifier.
A model that had written none of it compared the tests with those of 0.6.0 (234868e), and asked of each whether it is as strict about what users are promised.
Changed Rust tests were read as diffs. Deleted files, and most of Python's tests, were matched to their successors only by name and comment.

## Tests that had been eased

| Test | What was lost | Now |
|---|---|---|
| `a_liar_cannot_show_a_new_client_what_a_recovery_has_undone` | It stops two old machines first. Release 0.6.0 passed with all four running, so this hid a regression. | The first scenario is back as an expected failure and a known issue. |
| The slow payer | The known issue named new keys too, and its successor tried only switches. | It also replaces a key, and waits for each new era. It passes. |
| Python's liar that shows the opening state | The Rust client has a branch for block 0, and `distrust` had no such liar. | It is in `liars_cannot_give_a_new_client_a_stale_balance`, and passes. |
| The simulator's payers | They gave up when their generation ended, so the code that signs anew was never reached. | The simulator's author removed that at the same time. |

**Why the regression is not mended.** Release 0.6.0 asked 33 addresses of 49, so it heard of the recovery unless 33 led to old machines. Now one validator gathers
the signatures, and old machines with a quorum's keys make a true proof. Asking a few more addresses would only make the wrong answer rarer. Asking 33 would
end reading through one validator, which is the proof's purpose. New keys would not help either, since a new client starts from the genesis's keys.

## Promises that are weaker by design

- A bare stream keeps no order. The tests of order keep their faults and limits, but their payments sign `after`. The changelog says so.
- Reads of the past and refusals need a live quorum, so two tests in `distrust` let validators attest that serve nothing else.
- Validators no longer promise to seal no recovery, so `notice.rs` is gone. Rust's follower asks for a proof in every call. Python's feeds hand out rows for
  half a second after their proof has arrived, and nothing holds a recovery back in that time. The feed reports it at its next proof.

## Tests that are as strict

| Change | Why |
|---|---|
| `forgotten_names.rs`, `old_names.rs`, `further_payers.rs`, the client's old names | They tested doubts and copies beside the ledger. The ledger now refuses old names itself, and the replica's `upgrade.rs` has liars, crashes, a full disk and damage. |
| The mempool's ranks, `far_holders.rs` | No batch waits for another. The only lie left is a false number, which is tested. |
| `dawdling.rs`, `decisions.rs`, `one_peer_does_not_halt…` | They try one more set of rules, and ask for more signers. One peer halts a recovered chain only with a certified recovery that names it. |
| `files.rs` to `cuts.rs`, `undone_jobs.rs`, `dates.rs`, the command's `upgrade.rs` | Balances are still exact. Refusals have other names, and ranks and dates no longer exist. |
| `prune_after_seconds = 1`, `machine.rs`, `download.rs` | More is pruned, which is harder for names. Leaping block time has its own test, and `Wanted` still comes every two seconds. |
| `holes_and_lengths` | One more segment is kept for the start. The hole must still take a commit of over 200 steps. |
| `a_patch_is_written_as_it_always_was` | The old versions' files lost 20 bytes. In the first half of version 1's, the bytes differ in the format's number, offsets, checksums and four-byte search keys, as names have left that index. |
| Datagrams of 500 bytes for 1,000 | A path of 1,000 now needs no TCP. `gauge_tests.rs` gives it the same seed, load and two seconds. |

Each known issue that left the README has a test of the mend or of a safe refusal, except that no Python test gives `credits` a slow proof. Rust's follower has one.
Python's liar that drips the founding accounts has no successor either.

## The old rules

The diff of `legacy` against 0.6.0's ledger shows no change in execution. But it rests on `types`, which changes freely, so it needs a guard.
The old model needs reads that `legacy` lacks. So `tests/frozen` pins the digests of seeded runs, which hash every execution and snapshot.
The same source, with a few calls renamed, made those digests on 0.6.0's ledger. The runs reach all 10 fates and 14 of 15 outcomes in 0.4 s.
Another 300 seeds of 300 proposals agreed too. They do not fill the tables of accounts, ids or names.

## Whom the API trusts

Three holes were found. Each has a test that failed first.

1. A client that was listed in one file, and revoked by an authority in the other, stayed admitted if it spoiled its certificate's signature. The listed copy is now judged.
2. A listed client whose certificate had an unknown algorithm, such as ECDSA with SHA-512, could not be revoked, and nothing said so. Now only a false signature spares a certificate.
3. A reader became a writer by leaving out an intermediate that the writers' list held. The readers' list is now tried with the writers' authorities too.

Reading the freshness proof's check showed no hole beyond the regression above. It binds the nonce, the network and the generation, counts each signer once,
and counts an epoch's last block by the next epoch's quorum.

The lease of Python's feeds has since gone, and the missing tests are back: see [A feed needs no lease](../decisions/a-feed-needs-no-lease.md).

## Later changes to fault tests

Another reader, who had written none of these, judged them in the same way.

| Change | Verdict | Now |
|---|---|---|
| The simulator's `memory.rs` | Eased by accident. It weighs what dropping an engine frees, and the cluster's verdicts had come to share every checked batch. A flood of large batches weighed 60 KB for 170 under pbft, and 82 KB for 302 under hotstuff. | The cluster is dropped first, and the flood must show in the weight. The limit is unchanged, and holds. |
| Verdicts and good signatures that all machines share | Otherwise as strict. A verdict is filed under the hash of the batch's bytes, and a signature with its key, context and message. The simulator no longer checks several batches in one call. | Unchanged. |
| `a_running_follower_*` | Eased. The second block came 0.4 s after the first, so a follower that trusted a proof for less than that would have passed. | The block is held back until the fault, and follows it within a millisecond. |
| `a_follower_gets_every_block_whole_and_in_order` | As strict. It has the same liars, and compares the whole list. | Unchanged. |
| `a_backlog_of_releases…` | As strict. The numbers follow the limit of 512 for 2,000. Releases still overflow a block, the epoch still ends among them, and every count is exact. | Unchanged. |
| The drill's `losses.rs` | It takes the last kept block from the recovery itself. `recover-from-backups` bounded that, but under raft `recover` would have excused the loss of the whole chain. | The recovery must keep a block that a survivor showed before the fault. |
| The drill's `progress.rs` | It excused `expired` for ever if the old generation was signed. | It excuses only what was due up to 3 s after the recovery. |
| The drill's `recovery.rs` | Excusing the seal of a recovery is right. But every seal of a block that was later given up was excused too. | Such a seal counts if the block follows a kept one that is known to be from after the harm. |

The drill's three tighter rules have no doctored record that breaks them. `Losses::may_have_undone` is still broad: no banking call's answer is judged between the
last kept block and the decision, since the record no longer has the blocks to judge it by.

A raft drill that tried these rules broke an older one, and the client was at fault. A call that outlasted a recovery forgot which ids it had signed before it, and so
called its own payment a repeat. The money moved once, but no caller was told that it had paid. A call now keeps its ids through all its attempts.

## Extreme values

One lawful deal, which named account 4,294,967,295, once panicked every validator. The ledger's `extremes` test now draws every action and operation with extreme
values in any field. It checks each at the door, executes, undoes, commits, replays, reads and restores it, and adds up the money.
In 2,000 seeds of 2,400 drawn submissions each, with overflow checked, it found no other fault. Six seeds stay in the suite.

The index of activity, reads of the past, the gateway's movements and answers, and the client's rows and statements were only read. They add in 128 bits or wrap on purpose,
and size nothing by an account's number. A refused payment to account 4,294,967,295 leaves the mark that stands for any account, so reads of the past cannot skip its block.
That costs time and changes no answer, and raising a fence does the same.
