# A panel of strangers

**Found by** a model that read the code for what a lying peer can reach, and ran a patched leader against unchanged validators.

**How it showed.** The leader handed over to a panel that held validator 999. Every honest validator with a payment waiting aborted on an index out of bounds.

**Cause.** A memo was decoded and believed. Elsewhere each part of the engine filtered the numbers that it used, or forgot to.

**Fix.** `Message::check` holds every message against the committee and the limits before any part sees it, a parcel's note too. Its `match` lists every kind.
The filters in the reports, the manifests, the quarantine, the plan, notes and requests are gone. The core cannot read a memo, so `Seating::read` takes the committee,
and a leader whose memo fails is convicted. Such a memo in an old log ends its view, and the next opens wide.

The same check covers two leads. A summons could be padded with long votes until passing it on overflowed a frame, from about 495 validators. A note's votes must now be short,
and a message must fit its usual lane whichever it came by. A note from a parcel is now charged at its own size.

**Not checked, on purpose.** A quorum's statement and a fetched proposal. An older release may have certified a stranger in them, and an honest peer must be able to pass those on.
Their sets and sources are compared and never used as an index.

**Wrong guesses.** A parcel's note cannot in fact be for the next epoch, so that lead was harmless. `Piece::cut` does not overflow near 1,024 validators: the largest
note and its batches' lengths leave over 20 KiB, which `engine/tests/sizes.rs` already showed.

**Tests.** `strangers.rs` in the simulator, with the liar `strangers`; the first aborted as the real validators did. The new `scrambler` changes any bytes of a message that still decode,
signs again, and tells everybody the same. On 1,540 seeds it found nothing further. It would not have found this bug, since it does not grow a handover out of an empty memo.

**Cost.** One pass over each message's names.
