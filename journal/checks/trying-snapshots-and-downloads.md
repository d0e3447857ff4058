# Trying the new snapshots, downloads and log

A model that had written none of this code read it, and then ran it with kills and damage. It found no lost data, divergence, unchecked signature or unbounded unpacking.
It found three ways to hold up a download, and two tests that had become weaker.

## What was wrong

**A pin could end almost at once.** The test of a wiped validator on a slow line had failed with `snapshot_every_transfers` at 5, and had been given 15. With 5 put back it passed, but by luck:
its pin had ended after 100 transfers, and the blocks had not yet been pruned. On a line that was 10% slower, it failed. A pin lasted for twenty times the *least* spacing of snapshots, and a busy ledger's
are much further apart. By default that was 5 million transfers on a small ledger, or 50 s at 100,000 a second.

A pin now outlasts 20 snapshots, or 30 million transfers, which was already the bound on a large ledger. The test has its 5 again, and also passed on lines that were 4%, 10% and 20% slower.
The cost is that a liar can make a small, busy ledger keep about 5 GB of log, where it could keep 0.9 GB.

**The cut-off for dripping looked only at the time left, at the mean speed.** In a new test with 1.1 million accounts, a liar that sent five pieces a second held the download to its end, for 162 s, beside an honest peer.
A liar could also begin well. By the formula, one that sent 78% of 80,000 pieces at once could have dripped the rest for over an hour, and not for the five minutes that [the design](../bugs/downloads-that-never-ended.md) gave.

The limit now covers the whole transfer, and is 40 s and 2 ms for each piece. Only a cut-off doubles it, where any failure did before. It applies only if some peer is no source. The test ends within 60 s with both liars.
At full size, the first liar can still cost 200 s, and each further one that is drawn twice as much as the last. An honest slow line loses 20 s for each doubling, or more if it slows down late.
Racing two snapshots would remove both costs, for a second draft on disk. It was not built.

**Names came only from the snapshot's holders.** A peer that lacked the snapshot was dropped for good, although all hold the names, and no cut-off applied to names. So a lone holder could drip them without limit.
An honest holder was dropped too once it had removed the file. Those peers now become sources again. Asking them last was not enough: the new test still failed, so they begin as equals.

**Two tests had become weaker.** Packed snapshots of a few accounts are so short that a bad sector in one piece can hit the preamble or a neighbour. Those tests now have 500 accounts, and the test of a start damages every chunk in turn.
And the test of crashes in a download stopped after 130 changes to the disk, but its random accounts now make more pieces than that. It now goes on until a download has been installed and started from.
The random accounts themselves make the other tests stricter.

No test had executed blocks between two pieces of one snapshot. A new one does, with undone blocks, holds, names and opened accounts, and found nothing.
The scrub's pace has tests of its rule and of the size that it goes by. It is charged for unpacked bytes and sized by packed ones, so a pass can take about a quarter longer than two weeks, and up to four times as long on payment files.

## Real processes

Each row is one run, over loopback. Validators and `bench` shared four processors with other runs, on a machine whose load was 60 to 120, so the waits say little. Where there were four validators, they had `cores` of 1, 2 and 4.
All builds still shared blocks and checks among threads. Every submission was answered, and no answer was wrong.

| Network and load | Faults | Result |
|---|---|---|
| 3 million accounts, the night at 8,000/s for 240 s, before the mends | 15 kills, 13 of them during a snapshot, and some again during the start. 4 wipes, with 6 kills during downloads and 2 outside them. 40 flipped bits in the newest two segments, and 4 in snapshots. | Ready within 16 s each time. `audit` passed through each of the four. |
| The same with 20 s of history, after the mends | 12 kills, 8 during a snapshot. 3 wipes, with 3 kills during downloads and 3 outside them. 32 flipped bits in segments, and 3 in snapshots. | Ready within 18 s each time, and all four agreed. `audit` cannot run on pruned history. |
| 20 million accounts with their own keys, 30 s of history, 10,000/s, before the mends | A wipe at 98 s. Release 0.6.0 never recovered from this. | Voting after 27 s, but **by blocks**: so large a ledger had not yet taken a snapshot. |
| The same at 40,000/s, 8 to a signature | A wipe at 135 s | Voting after 29 s. One download of 669 MB took 14 s. |
| One validator, 2 million accounts, 50,000 names a second | Kills after 3 and 6 million names | Voting after 2.1 and 4.2 s, of which 0.4 s to load. `audit` passed. |

Nothing here ran validators with 300 million accounts or 18 million names, over a real line, or through a loss of power.
