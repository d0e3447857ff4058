# Running beside one release

## The problem

Release 0.8.0 ran beside 0.7.0, which could not answer whether a certificate of replaced keys was of its chain. Such a peer was taken to agree, so a liar could have a laggard copy false blocks.
Its status also lacked the headers that `recover` needs, and it left undone newcomers running. No fix could reach a program that had already been released.

## The options

| Option | What it costs |
|---|---|
| Speak wire versions 7, 8 and 9 | Those bugs stay for as long as anybody may pose as 0.7.0. |
| Refuse to start on a chain before version 4 | Data of 0.3.0 to 0.7.0 would then need the program of 0.8.0 to open. |
| **Speak 9 and 8, and open all data** | A network of 0.7.0 must roll twice, or stop once. |

The last was chosen. Nothing checks that version 4 is active, since a validator of 0.7.0 gets no link in any case, and the message says what to do.

What went: the kinds of frame that version 7 lacked, the agreement of silent peers, the order of approvals that 0.7.0 needed, a second fingerprint for each submission of several lines, and the optional fields of the status.
What stayed is all that reads stored bytes, and two messages that tell a program of 0.6.0 to upgrade.

## What it costs

CI no longer builds 0.7.0. Five scripts need its real adapter, four of them to write data that this release must read. They are in `scripts/releases/from_0_7`, and are run by hand before a release.
The validators' data needs no old program: `coming_forward.rs` takes a stored network of each release to the newest version.
