# The fifteenth check

This check covers commit 7ae80b54, which has leases, stand-ins, stencils, datagrams under AES-GCM and changes of members. Its author wrote none
of that code. It does not cover the mountain range in headers, gathered batches or the pace of reads, which came later. All runs shared four processors with each
other and with builds, at a load average of 33 to 95, so no time here is a measure of speed.

## The drills

Of 21 small drills, 20 kept every promise. Their longest wait was 2.4 s, and their longest gap 0.9 s.

| First protocol | Kept | Failed |
|---|---|---|
| `panel` | crashes, disks, partitions, banking | |
| `pbft` | disks, pauses, mix, banking-recoveries | |
| `hotstuff` | crashes, silence, mix, banking | |
| `raft` | disks, partitions, mix, turncoats | banking |
| The default | switches, banking-switches, banking-liars, liars-scheme | |

### Honest witnesses disagreed, and the client gave up

`raft-banking`, with seed 1378891678, broke `progress` for one call. Three of seven validators were down, and the read of a hold or deal
ended with "4 answered, but no 3 of them agree". The caller was told `unknown`, which was safe but needless.

Nothing proves that a record is absent, so such a read takes three equal words, and it asked each validator once. If the record ends
between the answers, four honest validators can split two against two. The drill does not record the words, so this cause is inferred from the code.

The client now asks all of them again, at most twice. `witnesses_that_differ_because_a_deal_ended_between_their_answers_are_asked_again` fails with the drill's
message without that. The same seed kept every promise at e77e8808, but a seed does not fix the timing, so that shows little.

On a build from before all these changes, the same seed also broke `progress`, in another way. Three calls were told `behind` 0.4 s after a bare quorum
had resumed. That was not looked into, and may still be possible.

## The independent checker

The checker that shares no code with Switchyard was adapted to version 3 from the page on formats. It now also admits and retires members while processes
and disks are harmed. Each run had five founders and 50 s of faults. Its recoveries, its use of the commands and the Python client, and its planted lies were not adapted,
and it cut no links. Seven earlier attempts ended in errors of the adapted harness itself.

| First protocol | Seed | Answers | Admissions, retirements | Switches | Result |
|---|---|---|---|---|---|
| `panel` | 2 | 35,613 | 3, 3 | 1 | `survival` was reported broken |
| `pbft` | 4 | 33,369 | 2, 2 | 3 | All held |
| `hotstuff` | 5 | 32,763 | 2, 1 | 4 | `survival` was reported broken |
| `raft` | 6 | 32,756 | 3, 3 | 0 | `survival` was reported broken |
| `raft` | 3 | 31,321 | 2, 1 | Not noted | `complete` broke, since a newcomer never ran |
| `raft`, at e77e8808 | 3 | 33,641 | 3, 2 | 0 | All held |

Each report on `survival` was a retired validator that had exited with status 0, as the manual says. The harness remembered only the latest leaver.
It now excuses that status for a member that the chain has retired, and the same three records then keep every promise.

### `member now` left a newcomer without a validator

Under seed 3, a restored disk stalled the network just after an admission was carried. `member now --admit` exited with `behind` before it had written the newcomer's
folder, and a rerun was refused because the name was taken. That happened in both runs of the seed. The command, which serves only test networks, now goes on
trying until its timeout. Only the last run above tests that, and a longer stall still leaves the newcomer without a folder.

## What was read and found sound

| Change | Why |
|---|---|
| No nonce is used twice | Each direction of each TLS session has its own secret. The counter is made with the link, and only rises. |
| No datagram opens twice | The window moves only after the tag is checked, and does not depend on the key. A forged number costs up to two derivations of a key. |
| Stencils are bounded | The batches' lengths are checked first, and every hole takes a byte of the input. |
| Stencils need not be canonical | They are not, since holes may overlap and fillings may be left over. But a batch is known by the hash of its restored bytes. A test flips every bit of one sample, and no test of random input was found. |
| Ancestry proofs | The two heights fix the path, and the root is in a header that the checkpoint pins. A forged or given-up block would need a collision. They were not tried on a network. |

With SoftHSM and only the guide, an account and an operator each moved to a key in the device and used it. A missing PIN, a wrong PIN and an absent token gave the documented exit statuses.

The rewritten manual weakens no promise. The README had lost its limit on old machines that run on after a recovery, and has it again.
