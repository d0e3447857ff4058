# Trying to make the adapter pay twice

A model that had written none of the adapter used it as a bank's integrator would, on real processes. The suspicions came from reading its code.
The machine was shared, so nothing here is a benchmark.

## What was found, as it came

The README's commands, on other ports, gave a settled payment by `curl` in 2 s. That leaves out building the program, which was not timed.

1. **A restored index paid twice.** Monday's backup of `index.db`, made by SQLite's own backup call, was copied over the file of a killed adapter.
   SQLite laid the later write-ahead log over it without complaint. The log had the page with the newest height, but not the pages with Tuesday's payment.
   So the adapter read nothing again, and the same key settled in blocks 112 and 147. The first try, with `cp -r` of the whole folder, had found nothing,
   since that replaces the log too.
2. **A payee's pacs.028 got `NOOR` for a payment that had settled**, if it named itself as `InstgAgt`, as a bank would. So did its enquiry about a return,
   and a payer's enquiry by `TxId` about a payment with a UETR. Each now gets the status, or `CH21` where the question is ambiguous.
3. **A pacs.002 that accepted 9,000 euros settled a hold of 10.50.** An amount in an answer must now be the hold's. A rejection of the whole group also lost its reason code.
4. **A change of key paid twice.** One adapter paid from an account, and the account then got the key of a second one, whose index was a few blocks behind.
   The second paid the repeat, since its fences said nothing about the old key. It now reads up to the block at which it learnt the account's key.
   That is usually 32 blocks old, so a payment does not wait for it.
5. **A caller that had been given more accounts was told that its payment "was not made"**, since another caller's payment with the same key now came first.
6. **After an accepted loss, the inbox still showed the messages of undone payments.** A letter now carries its generation, and is left out once its block is given up.
   An undone UETR may come again only unchanged, since the bank may still answer the first message.
7. The adapter remembered currencies across a loss, although an undone currency's number goes to the next one. It now forgets what it has read at each recovery. This was found by reading,
   and its test was run only after the repair. The same suspicion about accounts' numbers was wrong, since a loss retires those.

| Against the first | Verdict |
|---|---|
| A warning in the guide | The mistake is natural and silent, and pays twice. |
| `PRAGMA integrity_check` at the start | It reads the whole file, and a table and its index can be stale together. |
| Always drop the log | A kill during a checkpoint leaves a file that needs it. |
| A stamp that each commit counts up, compared between file and log | Chosen. It costs one more page in each commit. |

The stamp does not notice a file that was copied during a checkpoint. So a backup must still be taken from a stopped adapter, or as a snapshot.

## The planted bug

No test had noticed an adapter that pays before its index has its fences' block. A trigger now makes each of a successor's commits slow, while the first adapter goes on paying.
With `adapter-pays-early.patch`, that test failed five times of five.

## What held

| Trial | Result |
|---|---|
| 40 returns of 1.00 at once against 10.50, and 60 after a lost database | The same ten settled, once each. |
| 120 answers sent around the expiry of their holds | 70 settled and 50 expired. Both banks' reports and the balance agreed. |
| One pacs.009 sent 20 times at once | One payment, and one letter. |
| After the repairs, 2,712 pacs.008 and pacs.009, each sent twice, with three returns of each settled one where two fit. Meanwhile the two adapters were killed 40 times, with 11 lost and 8 restored databases. The protocol changed, a member joined, and another retired. | Every report agreed with the chain. |
| ISO 20022 across a loss that pauses the currency | `PDNG` during the pause, and one payment after it. |
| The public samples, with a byte-order mark | Fedwire's five pacs.008 between listed banks settled. The others got clear refusals. |
| 14,430 pacs.002, 3 camt.053 and 4 camt.054, with markup and U+FFFE in references, given to `xmllint --schema` | All were valid. |

Two adapters must still share their keys. One that has a key which the other lacks may not notice that the other has started, and its 404 then says nothing about the other's payments under way.

## What the repairs cost

Five alternating runs of 4 s at 20,000 JSON payments/s had everything on four shared processors. A payment took 54 to 64 µs of the adapter's processor time before, and 49 to 72 µs after.
The median wait was 45 to 212 ms before, and 36 to 654 ms after. The two worst runs, of 352 and 654 ms, were during a build, and the Rust client was slow in them too.
So these runs show no cost, but are too noisy to rule a small one out.
