# Unread replies outgrew their room

**How it showed.** `unread_replies_stay_in_their_room` once saw 68 MiB of growth for a room of 21, against a limit of 63. The first answer was to weaken the promise from 2.3 times the room to 3.3.

**Causes.** There were two.

1. Each proof in a reply kept its encoder's buffer of at least 1 KiB, and was counted by its length. A reply with 1,000 short proofs thus held several times what was counted.
2. Waiting calls first fill the room with small blocks, and replies then take their place. The allocator keeps pages for each size, so the peak is the sum of both.

**What we tried.** A script held 300 connections open for 6 s, which is longer than the test does. It used a debug build, on a machine of 32 cores with a load of over 100. The figures are peak growth in MiB.

| Build | Growth |
|---|---|
| Before | 49 to 53 |
| Without huge pages | 53 |
| Proofs in blocks of their own length | 46, 48 |
| That, and free pages are given back whenever connections have been closed | 47, 48 |
| That, and each call counts 4 KiB more | 48, 50 |
| **That, and a reply counts twice** | 38 to 48, in six runs |
| That, and a reply counts three times | 38 to 40 |

Giving pages back was our first guess. It gained nothing, probably because most calls end by their timeouts, and not with their connections.

**The fix** is the row in bold. Only a reply's first 256 KiB count twice, so the longest honest replies still fit. The promise is 2.3 times again, and the test is unchanged.

**What is left.** Streams that take no answers grew by 42 to 49 MiB in the same script, so they are at that figure and not below it. Nothing but the test's limit of three times is enforced.
