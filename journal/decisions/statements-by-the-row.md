# Statements that cost what their rows do

**The problem.** A statement read every block of its period, so one account's day would take hours. It was built in memory, since
only its closing balance could show that a validator had left rows out, and even that missed refusals and transfers that cancel.

**Three changes.**

- Validators index which blocks touch each account. A filter for each block was ruled out on paper: a day has millions of blocks, and
  a look-up would still read a filter for each. One sorted file for each million pairs needs two page reads for every 25 s of chain at
  20,000 transfers/s, in which an average account has half a row. So the files are never merged.
- Witnesses sign a digest of each page of movements. Rows are then final as they come, and can be written at once.
- A period is closed by a later block, which an idle network is asked to make. Witnesses could instead have said that their clocks
  had passed the end, but a block dated earlier may still be on its way, and nobody could check their word afterwards.

Four validators on one busy 32-core machine (load 40 to 70), release builds, after 45 s at 20,000 transfers/s among 200,000
accounts. One run each, with the same seed.

| | 0.3.0 | Now |
|---|---|---|
| One account, 3 to 6 rows; three accounts | 3.2 to 3.6 s | 0.16 to 0.21 s |
| One member, 320,331 rows | 7.2 s | 10.7 s |

A member's statement is slower, because its witnesses read the same blocks, here on the same machine. That is the price of
knowing that it is whole. Its memory was 29 MB both for 500,000 rows and for 3,000,000, from payment files, in a debug build.
The index took 1.4% of a validator's processor time at 10,000 transfers/s, in a debug build, and takes 12 bytes a transfer on disk.

**A wrong guess.** Pages of 50,000 transfers, two of which are held at once, took 112 MB where 0.3.0 took 65 for that whole statement,
since a single transfer's proof is several times its row. Pages are now 20,000.

**Not done.** A member's statement has no index: an average member has a transfer in nearly every block. A day's chain and cold disks were not measured.
