# Lies against covers, bundles and patience

A model that wrote none of them read the covers, the menders, the citing of holds, the bundles, the laggards' stream, patience under load, the head start and the leader's asking for large batches.
It looked for a fork, a crash, a false conviction, an unbounded buffer and a stall. It ran routers and the simulator, and no processes.

## Found and fixed

Each fault had a test that failed before its fix.

| Fault | Seen | Fix |
|---|---|---|
| A leader asks one holder and then three for a batch of over 16 KiB, which takes four round trips if they lie. Its followers allowed two. | One withheld batch replaced the honest leader of 10 validators, at a round trip of 150 ms. | The deadline and the backstop's grace allow for that asking. |
| A laggard kept no holds while it was off the stream. | It could not read the first parcel after rejoining, which cited a batch that it had just fetched. | It keeps them once it is within 200 blocks. |
| A laggard said only once that it had caught up. | With that frame lost, the leader still left it out after 10 s. | It repeats each second that it is off the stream, and is believed for 3 s. |
| Each joining had an author tell all its keys again. | Two liars that kept leaving and rejoining made the night's parcels 21% longer. | One peer has that done three times, and then once in 10 s. |
| News of holds was counted only when the next piece came. | A router held 18.8 MB, and its room is 16.8. | It takes its room at once. |

The first fix lets a lying leader keep a large batch for four more round trips before it is replaced. The promised bound stays, since the backstop already gave the largest batch more than that for its size.
Having the leader ask everybody once work is overdue would not do: a leader that lacks the batch does not count it as overdue.

The layout of covers and citations was pinned nowhere, and bare pieces were not among the damaged frames that are read in place. Both are now.

## Read and found sound

- **Patience does not lengthen the bound on delay.** The doubled timeouts and the slower deadline decide only ordinary changes of view. Showing, reports and the backstop read none of them. No test measures the bound under a load at which they apply.
- A false bare piece convicts nobody. To have an honest author blamed, a liar must forge a tag of 64 bits within the parcel's second.
- Bundles, requests for them and the word on the stream go only to peers of wire version 9. Covers are asked only of a peer that has sent a bare piece.
- The routers' tests of an origin's bytes, of late relays and of a beggar have the limits that they had in release 0.8.0.

## Left as it is

These followed from reading, and cost only time. [They were tried later.](../bugs/four-untested-weaknesses.md)

- A busy liar can make two batches whose digests share their first six bytes, or deal many holds to a few validators. Those then fetch the batches of honest parcels that cite holds.
- Five liars that each keep a large batch waiting look like a rush, and so deny every origin its head start.
- Liars that keep leaving and rejoining still have every author send a new plan at each tick.
