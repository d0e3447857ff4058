# The wrong answers of 0.4.0, tried again

Fifteen scripts reproduce the wrong answers of release 0.4.0 on real processes. Each ran once, unchanged, against a release build of 816ce40.
Those on old names began under a release build of 0.3.0. Fourteen pass. One stalls, [as it must](#why-one-stalls).

| Script | Result |
|---|---|
| `names-after-a-recovery` | Each line is paid once |
| `survivor-after-a-recovery` | The survivor halts, and nothing undone is called settled |
| `survivor-spreads` | **Fails** its last demand, a payment. Nothing spreads. |
| `credits-across-a-recovery` | The feed is whole, or stops |
| `old-name-in-a-gap`, `old-name-where-one-member-pruned`, `old-name-after-one-bit`, `old-name-after-a-wipe` | The name pays once |
| `checkpoint-fingerprint` | The false checkpoint is refused |
| `checkpoint-blocks-reruns` | Reruns finish |
| `files-that-pay-wrong`, `opening-balances` | No file is misread |
| `two-files-at-once` | One file pays |
| `orders` | An order that is sent again gets its first result |
| `rollback-forks-raft` | The validator waits |

A variant had three of four validators prune under 0.3.0, which leaves [one whole copy](../decisions/old-names-from-peers.md) of the names. A new name was refused
until `accept_lost_names` was set. The two old names paid nothing, before or after.

## Why one stalls

In `survivor-spreads`, validator 0 of four returns with a chain that was given up. Validator 3 then loses its disk, and the script demands a payment.
Under 0.4.0, validator 3 adopted the wrong chain. Now validator 0 halts and says why, and validator 3 follows the chain that stands and shows its
receipts. But two of four have then failed, and `status` had said that none more might.

| A payment would need | Why not |
|---|---|
| Validator 3 to vote without readmission | It may have voted in this epoch, and has forgotten how |
| Validator 0 to put its data aside and rejoin by itself | It is required to halt. Its disk may hold the last copy of payments that had receipts, so its operator moves it. |

Both ways out were run as variants of the script, and in both the payment settled and the rerun got its first receipt. In one, validator 0's data is
moved away before the next disk dies, as the runbook says. In the other, the members recover a second time, which takes `--trust-answers`.

## Tests that waited for a receipt's height

A client's second copy of a late payment makes an empty block. The tests of recoveries waited for a stall at exactly the receipt's height. With a client
altered to send that copy after 2 ms, 8 of the 14 in `given_up.rs` that ended in time had failed, and the test of two lost disks failed in 2 of 4 runs.
They now allow later blocks that are empty, equal at each validator, and older than the backup or the loss of the quorum. With that client, all 16 then
passed in each of three runs.

## A reader of the last three fixes

A model that had written none of f31fb12, 1d03834 and 816ce40 tried them on networks of four, with builds of 0.3.0 and 0.4.0.

| Tried | Result |
|---|---|
| Three validators pruned under 0.3.0. After the upgrade, one of them stopped pruning and fetched the history. | **The other two went on refusing new names**, since each asked a peer only once, and their message advised `accept_lost_names`. They now ask again while they refuse, and keep room for a peer's whole copy. The manual gives this way out first, since it loses no name. |
| 26 files with a comma in or near an amount | **`0,1,1,2345E7,` paid 1**, although its row is too wide. `1,234'567` paid 1 too. [Any number](../decisions/judging-each-row-alone.md#longer-numbers) now raises the doubt. |
| The changelog's steps from 0.4.0, with refused lines that had been sent again never, once and twice, and with wrong names | Each line was paid once |
| The steps from 0.3.0, with two and with three validators pruned | Old names paid once, and an old receipt verified |
| A network founded on 0.4.0, nine days on, with one disk wiped and one validator down | New names settled at once |
| 13 layouts of a file with invoice numbers, as spreadsheets write them | Each paid its total. Those with commas have since come to need `--expect-total`. |
| Results of 0.5.0, given to `--only-refused` of 0.4.0 and then of 0.5.0 | **Paid twice.** The old command takes any name, so [validators now refuse it](../decisions/claiming-a-name.md#a-leftover-command). |

The three assertions that f31fb12 changed are rightly stricter. But after them no test showed a refusing validator taking names again, and one now does.

[A second reader](a-reader-of-three-fixes.md) tried the fixes that followed.

## What can still go wrong without an option

| Case | Why it stays |
|---|---|
| A file that is cut inside its last amount pays the shorter amount, if that is the last column | It is the same file as one whose editor writes no last line break |
