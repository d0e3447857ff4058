# Upgrading a network of 0.8.0

A model that wrote none of release 0.9.0 upgraded networks of the real 0.8.0 by the manual, and reran the scripts of bugs that earlier releases had mended.
The programs were late debug builds, on a machine with several times more work than processors.

## The upgrades

Release 0.8.0 founded four validators with TLS, an archiver and two banks' adapters. Eleven payers ran throughout. They sent transfers and files with both releases' commands, holds that the other
release accepted, payments in JSON, pacs.009 with and without a UETR, and pacs.008 with their returns. A validator, the archiver and an adapter each went back once. Then three members activated version 5 by a motion.
Every second payment was then repeated, and those of one bank also at a standby with an empty folder.

| Run | Result |
|---|---|
| The first that got past the activation | One file ended with `behind`. See below. |
| The same again | All 77,967 payments were made once, and none waited over 0.4 s. Every letter came, a feed's old cursor gave each debit once, and both audits and an old receipt passed. |
| After a loss under 0.8.0 | Each adapter named the loss's gap, and paid once that was accepted. All payers' balances were right. Two holds stayed open because the script called the Python client wrongly. |
| Both of those, on a later build | All 57,624 and 64,200 payments were made once. The Python client of 0.8.0 accepted holds from before and after the activation. |
| With one adapter left on 0.8.0 | An instant payment to it expired after the activation, and the payer was told so. |
| A test network that prunes, whose adapter began after the pruning | The standby named a gap while the old adapter paid on. It took over once it had `--archive`. No key paid twice, also after going back and forward again. |

A message with `SttlmMtd` INDA that 0.8.0 had paid kept its `ACSC`, at the upgraded adapter and at the empty standby.
In version 5, a command of 0.8.0 got `unknown_hold` for a tagged hold whose block was pruned. The hold stayed open, and the new command accepted it.

## What the manual lacked

- An adapter cannot go back with the new directory, since 0.8.0 refuses `full_history`. The manual said that a restart was enough.
- The steps named only validators. Observers and adapters must come before the activation, which does not wait for them.
- The changelog sent every bank on a pruning network by way of a standby, and did not name `--trust-backups`, `--keep-seat` or the restarts among the steps.

## The file that ended early

`submit` exited with 3 within seconds, although its timeout was 90 s. Two audits were running, and a validator said that it had not reached a height.

The first guess was that a read of names does not wait for a ledger that is a moment behind the engine. But it waits for 2 s, and 436 files on a busy network all passed.
The cause lies in the client. Only the reads of claims are repeated until the timeout, and the other reads before a job's first payment end with the first `behind`.
With two of four validators stopped for 4 s at a time, 8 of 232 files ended so, and 11 of 276 under 0.8.0. Which read it was in the upgrade, and why the validators lagged, is not known.

The run has then sent no payment, and says that it can be repeated. A fix would change how long several calls of both libraries wait, so it was left as a known issue, with an expected failure.

## The scripts of earlier bugs

Of 150 scripts, 140 ran, and 139 were right in the end. Eight need the programs of 0.6.0 or earlier, and two need a validator that is patched to lie. Those were not run.

- The scripts had to learn the steps that users now take: a directory with histories, `member resume` and `accept-gap` after a loss, and once `--keep-seat`.
- One retires a member under `raft`. It now takes `unsuitable_protocol` as the refusal that it always allowed, and so no longer reaches the switch.
- One still shows that a pacs.008 needs a new UETR if a loss undoes only its accept. It does so under 0.8.0 too, and the known issues list that.
- One showed undone newcomers that ran on and gave receipts. That build seems to have lacked the commit "Count a leaver's seal once the members have given its seat back", which was made for this very case. It passed on a build with that commit.

The five scripts in `scripts/releases/from_0_7` did as they should. An adapter took 144 µs for a payment, against 113 µs in 0.7.0.
