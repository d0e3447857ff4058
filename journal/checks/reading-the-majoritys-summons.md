# A second reading of the trail, bare claims and the majority's summons

Made by a language model that wrote none of the changes from d48db52 to 661f8da. It read them and ran scenarios. It ran no drill.

## One fault, mended

Lateness was blamed on a panel that had stalled in the last 2 s, and each such complaint renewed those 2 s. So a validator that once
saw a stall never blamed the leader again while it stayed late. A lying leader could show one stall to 3 of 13, or 9 of 49, and leave
both causes short of a majority. In the scenario it still led after 10 s, and only the backstop would have removed it.

| Option | Result |
|---|---|
| Do not renew the 2 s | By reading, the leader shows a new stall every 2 s |
| Never blame the panel for lateness | Honest leaders go for their panels' faults again |
| Excuse only the first two resend intervals of a spell of lateness | Chosen: replaced within 0.5 s, with one stall or many |

A true stall is seconded by everybody within a delay, so the excuse needs no longer. It costs an honest leader its place if that takes
more than two resend intervals.

## One cost, left

Among more than 256 validators, a view waits for the quorum behind the highest claim that it needs. With 85 of 257 silent and one
validator alone holding that lock, three choices of that validator took 0.05 s, 2.95 s (3 views) and 9.7 s (7 views), with no
backstop. A lying leader can arrange that. In a turn of the backstop the first claim brings its quorum, so its bound stands. Sending
more quorums after a failed view would help, but is the flood that was removed, and needs a run with 1,000.

## What held

- **The trail** vouches only along hashes from the anchor to a checked certificate of 41 distinct signers. A majority's fork can
  misdirect it, which costs only the checks. Whoever has 41 keys of a pilot can now have a laggard skip checks in that epoch, but
  could already hand over to a Byzantine epoch, where it skips them.
- **A replay** executes its last 64 blocks and every snapshot's commit in full, and drops the versions that it skimmed.
- **Rule 6** is unchanged: only a proved claim is a base, and a bare claim that is higher is left out.
- **Missing pieces** add one fetch to the leader's slack, however long they are missing.
- **The cause of a complaint is not signed.** It keeps honest validators from adding up unlike complaints. Liars can still join them in a summons.

Each rule of complaints was switched off in turn, and a scenario failed each time. The changed tests in `oversize_reports.rs`,
`summonses.rs` and the drill's `faults.rs` are as strict as before.
