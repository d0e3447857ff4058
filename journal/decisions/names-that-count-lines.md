# Names that count lines

**The problem.** Up to 0.6.0 the ledger recognised a job's submissions by their part numbers. How a list was cut was not signed, so two senders
could pay a line twice. In a model of all cuts of up to four lines and two payers, 12,728 of 19,868 pairs of cuts could overpay without the
clients' own checks. Version 3 signs each actor's offset instead. The ledger must then know how many lines are done, and which submission holds a
given line. But its book is a chain of pages in which no record ever changes, and the indexes on disk expect one record under a key.

**The options.** Only the last was built. The others were weighed on paper.

| Option | Records for a cut | Admission | The cut that holds line k |
|---|---|---|---|
| A table of counts that change, beside the book | 1, and a cell | 1 key | Needs another index. The table grows for good, and is in every snapshot. |
| The newest record under one key wins | 1 | Grows with the pages that hold the key | A walk back through the cuts |
| A record under each cut's first offset, and a marker at its end | 2 | 3 keys, but an offset inside a cut looks like one above the count | Only from a cut's first line |
| A record under the cut's roundest offset | 1 | 1 key for a first cut, and at most 14 otherwise | At most 13 keys |

**The choice.** Among a cut's offsets, exactly one has the most trailing zero bits. It is an ancestor of each of the cut's lines in the binary tree over the
offsets, and a cut has at most 2,000 lines, so 13 candidates cover any line. The first cut's is 0. Giving it the key of version 2's part 0 means that
the same look-up finds an old record, which closes the name. Pages, indexes and filters stay as they are.

**What it costs.** No record holds the count, so a read of an unfinished job finds it by a binary search: at most 19 rounds of 13 keys in the test
with 3,000 cuts. A finished job takes one round. A later cut hashes 13 more keys for each actor. A record of one line takes 91 bytes in its page,
against 76, and every actor now has its own results.

**Which refusal goes first.** If one actor's lines are overtaken and another actor has the name for another job, the fate is `Overtaken`. `Conflict`
invites a new name, which would pay the first actor's lines again. For the same reason `HistoryUnknown` goes before `Conflict`.

**Tests.** `cuts.rs` runs the real ledger through all 4,908 histories of lists of up to four lines and two payers, with any number of senders. At
each step it offers every possible cut and every replay, and compares the fates with those that the lines alone call for.

**Lines before and after.** These leave out tests, and compare 234868e with the end of this work.

| | Before | After |
|---|---|---|
| The Rust client's `parts`, `repeats` and `whole_list` | 472 | 0 |
| Python's copies of them | 388 | 0 |
| The command's `job/recoveries.rs` | 141 | 0 |
| The client's `job/lane.rs`, which sends a job by its offsets | 0 | 254 |
| The client's `job/closed.rs` and `job/rest.rs`, which read and finish the parts of earlier versions | 0 | 246 |
| The ledger's `names/` | 739 | 1,045 |
| In all | 1,740 | 1,545 |

Further payers were kept in the side files, which [the upgrade's entry](upgrade-to-version-3.md) counts. `legacy` keeps the old rules for parts, to replay old blocks.
