# The fourteenth check

This check covers the changes that made validators cheaper, the `expired` that payments share after a recovery, and the
scripts of old bugs. Its author wrote none of that code. The runs shared eight processors with each other and with builds, at a load
average of up to 80, so no time here is a measure of speed.

## A payment that had settled was called unsent

When a client learns of a recovery, each payment in flight drops its race and asks the witnesses whether a block holds it. If they
could not tell within 5 s, it began a new race. That race knew nothing of the copies that the first had sent. If it could reach no
validator, it ended as `unavailable`, which means that nothing was submitted. A caller of `submit` who believed that and signed again
would have paid twice. Jobs were not affected, since they have a guard of their own and their lines have names.

It was found by reading. A first test with one payment failed only 4 times in 12, because the payment sometimes sent a copy to a suspect,
which counts as sent. With four payments the test failed 8 times in 8, and passed 8 times in 8 after the mend.

Now every round after a submission's first turns `unavailable` into `unknown`. That also covers the older repeats, after a refusal
or a receipt whose chain did not stand. The cost is that stored bytes of an old generation can end as `unknown` although this call never sent them.

## Payments stopped sharing their question after 5 s

The drill under `pbft` broke `progress` for 11,692 transfers. After its first recovery, the starved validators gave few answers for about 7 s.
`expired` then came at about 500 a second, until 41 s after that recovery. After the second recovery, 11,600 came in 2 s.
That fits the code: payments put the shared question only once, and after 5 s each asked by itself.

They now go on sharing beside their own calls. `they_still_learn_it_together_if_the_witnesses_cannot_tell_for_a_while` fails without that.
It does not make starved validators answer sooner.

## The drill blamed a true refusal

The drill under `raft` broke `progress` for 419 calls, which were told `unauthorised`. A loss had undone the raise of a fence, and the customer
went on paying under it. That is the documented answer, so the checker was wrong. It now excuses such a call only if the replay shows a lower
fence than the call has signed. The same record then keeps every promise, and a record that is doctored with a false `unauthorised` does not.

## What was read and found sound

| Change | Why it gives no wrong answer |
|---|---|
| Recent steps come from memory | A step is kept only as its commit is logged, and is found only through that commit's record. Its key is its place in the log, which one process never uses twice. Patches have other numbers. The scrub and the mender still read the disk. |
| A helper checks every second batch | Its result counts only if every ticket was exactly one submission and none was taken out. A failed check falls back on the old path. |
| Old pages are kept for proofs | The key holds the table's old root and the page's present root, which fix all that is kept. |
| The cache of statuses decodes no block | It walks fates, outcomes and releases as `Step::blocks` does. No test compared the two, so one now does, with two blocks in a step, a repeat, a name and releases. |
| Payments share `expired` | It takes f + 1 signed words from the new generation, each after a proof of freshness. A validator says `pending` only while its ledger must still remember the id, and block time never goes back. |

A read of the newest blocks no longer finds damage on the disk. On an idle network those blocks stay in memory until the next commit, and only the scrub or a start reads them.

## Changed tests

| Test | Verdict |
|---|---|
| Python's `test_on_a_slow_line_a_queue_of_payments_is_sent_once` | It is stricter. Its limit is 1.25 times the submissions' bytes. The bug gave 2.07, 2.36 and 2.21, and the same payments on a fast line gave 1.03. |
| The drill accepts `paused` | It was too weak, since any paused currency excused any call. It must now be a currency of that call's own accounts. |
| The assertions on the read path | They were only added to. |
| Tests of overload, dealing, crews, batches and slow machines | None has lost an assertion. The test of a flood is stricter. The test of shared checks went with its code. |

## Clients under faults

Each drill had four validators, `--banking 50` and `--faults kill-leader,pause-most,wipe,recover,kill-all,recover-from-backups`.

| Protocol | Before the mends | After them, with the same seed |
|---|---|---|
| `panel`, `hotstuff` | Every promise was kept | Not run |
| `pbft`, seed 4241259017 | Only `progress` was broken, as above | Every promise was kept |
| `raft` | Only `progress` was broken, as above | Every promise was kept |

The machine was much quieter for the second runs, so they do not show what the mend gains. `busy_expired_after_a_recovery.py` still shows its bug,
with 35,095 late answers. The drill `small/pruning` ran once, unchanged, and kept every promise over 2,837,154 transfers.

`bench --night` sent 1,500 writes and 3,000 reads a second to four validators for 40 s. Meanwhile the leader was killed, the next was frozen, one
busy member's validator was wiped, the other's was frozen, and then all four were killed. Each run sent about 67,000 transfers. No answer was wrong,
and no transfer was refused or unanswered.

| Protocol | Unanswered reads, before and after the mends | Longest wait of a write |
|---|---|---|
| `panel` | 1,669 and 1,671 | 1.4 s and 1.3 s |
| `pbft` | 4,490 and 1,572 | 2.7 s and 1.2 s |
| `hotstuff` | 3,110 and 1,593 | 1.8 s and 1.2 s |
| `raft` | 1,281 and 1,673 | 1.4 s and 1.3 s |

About 1,600 reads fall in the half second for which all validators were down. In the two worse runs, `bench` also dropped reads because too many were outstanding.
None of these runs had an observer, an overload or a rolling upgrade.

## The scripts of old bugs

These ran on the build before the mends. The seven scripts that try to pay twice and give a verdict passed. Of the 72 that need only the command, 64 passed as they were.

| Script that failed | Why | Then |
|---|---|---|
| `foreign-data-is-changed`, `old-reads-queue`, `refused-invoice-is-paid-after-a-loss` | Their Python lacked a module | They passed unchanged with it |
| `audit-after-catch-up` | Its buffer cap of 133 MiB is below the new least cap | It passed with 146 MiB |
| `mended-damage-then-restart` | It expects a read to find damage in a block that now comes from memory | It passed with blocks that were 2.5 s older |
| `full-disk-of-patches` | Its history is now packed, and did not fill the disk | It passed with more lines and random references |
| `known-13-scrub-starts-over` | Its lines are all alike, so their packs are mostly padding, where its damage probably fell. The first guess was that the scrub was too slow. But two runs with the damage nearer the start failed too, while the bookmark advanced. | It passed with random references and the damage at 56 MiB instead of 88, in 30 s and four starts |
| `archive-hides-history` | **The cause is not known.** A lost segment's block was not served again within 60 s. The validator said `busy`, gave no wrong answer, and still served block 1, which the old bug had hidden. | Two runs that kept their logs passed, so they explain nothing. One mended the segment in 11 s. The failure came while the processors were most crowded. Three later runs passed too. The peers in the script prune after 5 s, and a run that made them prune that segment before the restart failed with the very same answers. So the last copies had probably gone. |
