# Waits outlast an outage

**Found by** a model that read the record of a fault test. Five `raft` validators had their links reset for 16 s. The leader was cut off 2 s later, and nothing committed for 6.4 s, although a quorum was well.

**Likely cause.** Bytes that waited through an outage show as a queue of up to 3 s. Every wait allows for that delay, also the one for a silent leader, and the delay fades with a memory of 2 s.

**Mended.** A sample in which nothing arrived marks an outage, unless the line is full. Once frames are prompt again, the delay goes back to what it was before.
`waits_are_short_again_two_seconds_after_an_outage` in `line.rs` found 0.8 s of the delay left, and now passes unchanged.
The stall itself has not been repeated. Two runs with four outages of 2.5 s by loss, and no resets, paused for at most 0.4 s.
