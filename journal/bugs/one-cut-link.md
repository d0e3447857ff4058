# One cut link

**Found by** a model that tested the core under faults of the network.

**How it showed.** A validator that reached everybody but the leader kept its clients waiting 7 to 12 s at 1,000 transfers a second.

**Cause.** It went on addressing its batches to the leader. The others saw them only once they were late, a few at a time.

**Fix.** After a second with no link to the same leader, batches go to everybody, and the leader fetches them by their reports. A dead leader is replaced sooner than that, so its death causes no flood.
Such an origin also spaces its batches so that reports can keep up, and its window allows for their time.

**Wrong guess.** Sending to everybody alone left waits of 13 s on real processes. The window looked guilty, and widening it gave 10 s. The metrics showed the rest:
the first second made 170 small batches, before any was late, and reports carry eight at a time.

**Tests.** The two in `relays.rs` that begin `a_validator_with_no_link_to_the_leader`. In the first, at most 12 submissions wait, and 72 without the fix. A first version looked only at the time to drain, and passed without the fix.

**Cost.** Such a validator sends each batch 48 times.
