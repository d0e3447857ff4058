# Trying the read path

A review of the rewritten reads, by a model that wrote none of them. It read the code first, and then ran the command and the Python client against 16 validators on one
machine. For a client that reaches only one, the other addresses dropped its packets. The machine was shared, the build was that of the tests, and each figure is from one run.

## Wrong answers

| Find | How it showed | Mend |
|---|---|---|
| `outcome` said `expired` of a line that had settled. | A file of three payers, paid with `--all-or-nothing`, and asked about by the second result's own `from` and `id`. An id belongs to the first line. | The log keeps a second fingerprint for a submission of several lines, and the validators name the account to ask by. |
| One witness could count twice. | Read in the code. After a refusal and news of a recovery, a race asked everybody again, but its judge kept the first round's words. | Each round has a new judge. Without that, its test takes two words for three. |
| `outcome` stayed `pending` on an idle network. | Asked 72 s after the id was made. Any other payment turned it to `expired`. | The client asks for a block. One that may only read cannot. |
| `outcome` would exit with 1 for pruned blocks, as it does for `expired`. | Read in the code | It exits with 4. |
| An unsure search counted as `not_found` if the history was whole a moment later. | Read in the code, and not staged | It never does now. |
| `expired` invited a new payment, though a name may have settled under another id. | The command's text, and the Rust example | Both are reworded. |

Answering for any actor of a submission would be friendlier than naming the first. But one key may use an id under two accounts, and a liar could then show
one payment's proof for the other. During the id's minute a later actor still hears `pending`, since the ledger knows only the first.

No fault was found in joint proofs, short inclusions, or the balance after a receipt (80 reads, half of them on trust). An outcome that had been cached was gone after a
recovery that undid it. A peer's errand can submit and close a period, by design, since a validator can have anything ordered. A carrier refuses both to a client that may only read.
A start from a snapshot, `paused`, `after` and wrong clocks were only read: each ends in the same search, which goes by block time.

## Waits and limits

| Find | Before | After |
|---|---|---|
| Behind a firewall: `not_found`, `pending`, `expired`, a statement | 6.0, 11.0, 18.5 and 22.8 s | 1.4, 2.3, 4.5 and 5.3 s |
| A payment beside 12 audits, on a shared line of 25 Mbit/s | Median 1.22 s, worst 2.43 | Median 0.04 s, worst 2.78, which was the first. The line carried 44% less. |
| The same beside 4 audits, on 50 Mbit/s | Median 0.27 s, and 0.03 without them | The same. The queue seems to stay under the 120 ms at which history gives way. |
| What 16 liars leave for a carried answer, by count | 70 KiB | 300 KiB, and carried pages of names and outcomes end at 128 KiB |
| `Ledger::hold` of an unknown id | A scan of the undo records | A binary search for each block. Not timed. |
| A circle of observers without a source | About 200 requests a second | Each asks anew twice a second. |

The cache of blocks stays outside the buffer cap, and the manual now adds it up. So it does the replies that are being made for peers, which it had left out.

A question for a witness could go round a circle of observers until their places were full, even while the outside source was up. That was read in the code. An observer
now refuses a question that it is passing on already.

The test of observers that drip failed once, and then in 10 of 24 copies. With a suspect observer, a read went to the quickest validator instead of the one that was drawn,
and a validator that dripped could get turn after turn. With both mended, and the test unchanged, 24 of 24 passed.

## Tests that others had changed

- The checkpoint's test had become weaker. With three validators dead, no proof of freshness could come, so the read would have failed anyway. It now also runs with all four up and one word.
- The unapproved decision's test is as strict in its twin, which watches both new machines for longer.
- The exit statuses for a paused currency now say `unknown` where a copy can still settle, which is the safer claim. The balances are checked as before.
- The ledger's model still demands an exact count, which has grown by the new fate.

Joint proofs had each byte flipped, and now have their shapes bent too. Errands get seeded junk. Short inclusions are tried with every count of shared nodes at 50 lengths.
A trusted finding's outcomes have no fuzzing of their own.
