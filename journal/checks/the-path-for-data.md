# The path for data

A model that wrote none of it read and tried [the path that liars cannot narrow](../decisions/a-path-that-liars-cannot-narrow.md), as a lying relay and as a lying author.

## Found and fixed

The first two faults have one cause. An author signs the root of all three tiers, so whoever has rebuilt a parcel can cut it again, and then owns true pieces that the author never dealt.
Its author found that too, and mended it by dropping a relay's own flat piece from anybody else. The rule below was kept instead, since that piece may be a part of a helper's answer, which has none to spare.

- **One liar could make every origin deal flat.** It handed each flat piece to its relay, which sent it to everybody. Each validator then took the parcel for a flat one, kept its reserve, and judged the relays by the wrong tier. It also charged the author's ration twice.
  Among 19 simulated validators, one such liar raised the relayed pieces from 39,091 a second to 95,352. The median wait did not change on those wide lines. After the fix there are 39,091 again.
  A relay now passes on only a flat piece that it has from the author, and does so even if a liar was quicker. A parcel counts as flat once that piece or over half of the tier has come, or while nothing has come in any other way.
  The lie is `flatten`. Signing the route would not do, since an author can deal a parcel flat after the circles have failed it.
- **One liar could send a flat parcel through the circles too.** By arithmetic that takes a relay's load from 2.2 to 3.9 bytes for each byte dealt, where a line has room for 2.5. Nothing of a flat parcel is now passed on in circles.
- **Rebuilding took a time that grew with the square of a parcel's size**, and the tiers had made that several times worse. A validator's own parcels wait for the same thread. Large parcels now use the library's transform, which takes a parcel of 2 MiB from about 36 ms to 13, in a test build on a crowded machine.

## Found and left

- Nine beggars can overrun every validator's repairs, and so keep all origins flat. That costs the same 100 ms as the sixteen of whom the decision speaks. This is from reading.
- A few relays of a circle can pass on their reserves needlessly, which stretches their neighbours' patience to 120 ms. If they then fall silent, those neighbours ask up to 240 ms later. That is a known issue, with an expected failure.
- Liars can be the relays of most flat pieces of a tiny parcel, which they can then still pass off as flat.
- The stages of execution hold up to six decoded proposals outside the cap on messages. [The promises](../../docs/reference/promises.md) now say so. A laggard that executed 49 MB of submissions of 1,000 transfers peaked at 188 MB, from 59 when idle.
  Its proposals were far from full, so the estimate of 400 MB is untested.

## Nothing found

- Reading showed no message that panics a validator, convicts an honest one or yields a wrong batch. The coder has one job at a time, whose bytes count against the room for pieces.
- `Resting` gains a liar only what its heartbeats would. `Draining` takes it out of the plans, as silence would. Both are from reading.
- Release 0.8.0 founded a network of 16 processes on five sites, of which eight then ran this build. One member sent 80% of 6,000 transfers a second. The other eight were upgraded under that load, and two went back.
  No validator convicted another, the audit agreed, and the longest wait during the changes was 471 ms.
