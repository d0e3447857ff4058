# Shortening the READMEs

The READMEs beside the code had 53,000 words by `wc -w`, and the aim was about 25,000. Much of that repeated thresholds and rules that the source already gives with their reasons,
and so went stale whenever a constant changed. Commit c05d11eb has the long pages.

| Option | Verdict |
|---|---|
| State each mechanism's invariant and reason, and link to the file that has its rules and thresholds | Done. A reader who wants a number must now open the source. |
| Shorten the formats and the ledger's rules in the same way | Not done. A second implementation is written from them, so they keep every byte and rule. |
| Write in fragments | Not done, since that had made an earlier manual hard to follow. |

The pages now have about 32,500 words, **so the aim is missed.** The five that specify bytes and rules (types, ledger, API, store and archive) went only from 23,000 to 19,000. The other twelve went from 30,200 to 13,500.

## What moved here

These points still held when they were cut, and had no doc comment or entry that we found.

**The engine**

- While any live peer speaks wire version 8, payloads have no reserve, nothing is dispersed flat, and no acceptance cites its hold. From ledger version 5 on, such a peer is left out of the plans instead.
- Whoever holds a payload can make all its shards. So a validator sends a flat shard to all only if it came from the author.
- A busy origin is told only the blame for its own shards, so a lying leader cannot get that origin's honest relays benched.
- The leader and the busy origins relay only where half of their group could not serve otherwise. With three dispersers or fewer, parity covers none of them, so an origin also sends the leader a copy.
- The first vote after a quiet spell goes directly to everyone, since no further quorum may follow to cover for a failed relay.
- There are 48 MiB of the pool to lease, and a third of that until version 5 is active. The sixth origin that is very busy within about a minute gets 3 MiB, and the tenth may get none. What does not fit waits in the clients.
- Under a heavy load a view change leaves a backlog, which would make the next leader late too. So each such change doubles the next leader's time, up to eight times.
- The commit of a long stretch waits briefly for certificates from within it, because each receipt would otherwise carry every header up to the stretch's end.

**Block time**

An idle network whose block time is ahead makes two blocks a second, so that deadlines still pass. The rules for the trusted time were these:

| When | Then |
|---|---|
| The median leaps over 10 s ahead of the trusted time | One of the two is wrong. Leaders **hold** to the trusted time, and `status` warns. |
| A submission comes that is early by the trusted time, and in time by the median | Its payer's clock sides with the median, so block time follows at once, and a leader that holds on gets no votes. So it does for a statement whose period has ended by the asker's clock. |
| A validator starts | It trusts the median of a quorum's clocks, or an earlier time that 17 peers trust. |
| Fewer peers then give a time that is over 45 s earlier, and no block refutes it | Submissions wait until the clocks of most members have agreed with the median for 15 s, or until a payer sides with the median. The median then wins. Only if a running peer trusts that time, and no hold or deal is open, does the validator trust it too. |
| Fewer than half of all members' clocks have come within 10 s of the median, and a deadline is near | Leaders and voters hold to the time that half have reached, whatever a payer says. *Near* means within four times the gap, counted from that time. For each deadline, that time is no earlier than the block that set it, or the newest block at a start, plus the time since. If no validator has kept the time through the outage, submissions wait, and `status` says why. |
| The median goes back, and a payer's clock agrees with it | The trusted time follows, if the newest block is not dated later. |

An execution has three stages, and only the second locks the ledger. It waits for the hashing only to undo a block or to end an epoch.

**The links**

- If a large TCP packet sticks on a path that has narrowed, the link is made anew with packets of 1,180 bytes, and then of 460. It tries whole packets again every five minutes.
- The emulated network delivers a lost TCP write 1.75 round trips after the next one is sent, or 200 ms and a round trip late if none follows.

**Storage**

- A validator serves each peer's download at 192 MiB a second divided by the number of validators. Among 49, one snapshot's twelve sources thus send up to 49 MB a second together.
- A download gives up an offer that would take over 40 s and 2 ms a piece. That limit doubles each time, so a slow uplink still gets there.
- A restart forgets all pins. If `data/tenure` is missing, all history counts as new, and a damaged `epochs` counts as none.

**The client**

- A failover validator stays until it is suspected itself, or until spare copies show that others are 100 ms quicker. The load returns after a second at the earliest, and each relapse within a minute doubles that time.
- A submission fails unsent once it has had 200,000 others ahead of it for 5 s.
- At a failover validator, a request for 128 or more balances or statuses takes the word of f + 1 validators, and a smaller one takes proofs.
- A read keeps asking for 10 s if enough validators are up but out of touch with each other.

**The tests**

- On a shared AMD EPYC with AVX-512, at 50,000 of the night's writes a second, `bench` spent 8 to 11 µs on signing each, about 20 µs on sending it and checking its receipt, and about 3 µs on the replay.
- Its model keeps 15 to 30 bytes for each account that has changed, and about 120 bytes for each block.
- On several machines, a hold's payee is always a customer of the same machine's members, since that machine must accept it.
- A drill's steady p99 leaves out the 5 s after each step of a fault, and its gaps and waits leave out any time without a quorum that is well.
- The simulator does not check a signature again for the other machines once one has found it good.

## What was stale

- The list of tests for each promise named a test that had been renamed, and had no rows for S13 to S15.
- The format of `Contact` listed `client_certificates` twice, so a decoder that was written from it would have read one field too many.
- The table of signatures lacked purpose 9, which a currency's motion is signed with, and a genesis was said to have a version of at most 4.
