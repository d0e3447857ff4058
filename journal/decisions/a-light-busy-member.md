# A light busy member

**Result.** A member with 40,000 writes and 80,000 reads a second now receives 6.1 MB/s from its validator, where it received 20.0. Both directions together take 16,600 packets a second, where they took 38,800.
`bench` needs 0.74 cores for that load, where it needed 2.5. Those figures are for one writing thread, and it now uses two. A failover multiplied the bytes received by four, and now adds a tenth.
**Missed:** a write costs 10.8 µs (target 6) and a read 3.5 (target 2). The 8.7 MB/s of submissions are unchanged. Files and lists still fail over by races and their tokens.

## The problem

On 49 machines, the transfers above the calm night's p99 were mostly one busy member's, whose client had lost cores to other tenants. Every packet there also costs 30 to 70 µs in a tunnel.

We ran one busy member against 7 validators on `wan5.toml`, with 30 million accounts and segments of 1,220 bytes. The bytes and packets are the kernel's counts for each connection.
Each figure is from one run of 12 s on a machine whose load was near 90, so the times are high, and only the counts carry over. The split by kind is arithmetic on the encodings.

| | Before | After |
|---|---|---|
| A write, to the validator | 220 bytes | 218 |
| Its answer, certificates included | 132 | 5 |
| A trusted balance: asked; answered | 4; about 55 | 4; about 5 |
| A trusted status | 20; about 14 | The same |
| A proved balance that no other in its request lies near | About 2,500 | About 1,000 |
| A proved status | About 570, and its block's certificate once for each thread | About 570 |
| All reads: asked; answered | 1.0; 14.6 MB/s | 0.9; 5.8 |
| Packets a second: to the validator; from it | 15,400; 23,400 | 9,700; 6,900 |
| `bench`'s cores: writing; reading | 1.44; 1.07 | 0.46; 0.28 |
| The validator's cores: `gateway`; `readers`; `ledger-reads` | 0.38; 0.33; 0.28 | 0.19; 0.15; 0.11 |
| p99: writes; reads | 177; 114 ms | 179; 112 |

Our first guess was that the answers to writes filled the line, at 490 bytes each. Short inclusions had already made that 132. The one read in ten that has a proof took over half of all that came back.

## What we changed

The changes were built together, since a build took twenty minutes. The table gives their bytes apart, but we cannot split the processor time among them.

**One proof for a block's answers.** The client has the submissions, so it needs only their places, their outcomes, and the nodes that do not follow from its own leaves. It hashes each level in vector lanes, and copies each receipt's own path out of that part of the tree.
The gateway joins the paths as they pass, and so keeps no block alive for a slow reader.

The cost is that one missing submission spoils the proof for all. A client forgets what it has given up after 4 s, so a validator joins only answers that are under 2 s old. If it happens all the same, the client sends the others again.
An outcome from a later release spoils it too. Our first version then closed the stream. Now each of those submissions is asked for by itself.

**A balance without its account.** An account lies in three or four tables, and each has its own path. `latest_balance` reads one cell. So `bench` now reads less than it did: it no longer gets the held amount, the currency and the key with each balance. It still compares those with the replay at the end of a run.
A program that needs them calls `latest_account`, at the old price.

**A pipeline, and lists of reads.** An earlier profile was flat, and we blamed one future for each call. Much of it was `bench`'s ten threads. Each woke every millisecond for a few submissions, made its own system calls, and checked every block's certificate again.
With cheaper calls, three threads do, and they share what they prove. The table is for one writing thread. We then gave it two, since a thread at 0.46 has no slack on a machine that loses half its time. The two take 0.54 cores together, or 13.4 µs a write, and the packets rise to 18,800 a second.

Requests for trusted reads now take 1,000 items, and not 256. That spares requests and rounds of freshness, and the reads' waits did not change.

**Witnesses in place of proofs.** A stand-in is not trusted, so it had to prove every read. Joint proofs cannot mend that, since cold accounts share only the top of their paths, and 1,000 statuses lie in 800 blocks.
But 17 words of 9 bytes are far shorter than one proof, and rest on the same bound on liars. For balances, the stand-in proves the latest height, and the witnesses sign the amounts there.
Ids are too long to send to 17, so the stand-in finds each status, and the witnesses are given only the places, at about 3 bytes each, and sign a digest.

| The member's validator | Before | After |
|---|---|---|
| Frozen, among 19, at half the load: MB/s received; packets both ways | 42.5; 48,300 | 3.7; 14,200 |
| The reads' p50; p99 | 118; 406 ms | 122; 402 |
| Squeezed onto one core, among 10, at the full load: MB/s; packets | 81.7; 92,200 | 6.7; 19,700 |
| The slowest write; copies | 1,315 ms; 14,900 | 907; 67 |
| The reads' p99 | 2,597 ms | 1,946 |

The cost is a further round trip, to the farthest witness, and some reading at 21 of 49 validators. In these runs all validators were equally near the client, so that round trip is not in the figures.

**Leaving a validator that lags.** Waits cannot tell a slow machine from a backlog, and a backlog only follows its load to a stand-in. Regular test copies would have the same fault, since one copy always finds room.
So the client compares heights. It asks a near rival, and 200 ms later its own validator. A stall of the client or its line can only make the second height larger. The rival must prove its height, or any near liar could draw the load away.
Our first version did not look at the backlog. With four validators 300 ms apart and a pause of 3 s, waits stayed near 7 s in 5 of 19 runs, where the build before recovered in all of its 4.
The three of those that we looked into had a second stall, probably of the shared disk, and then a move of the load. We could not tell which rule had moved it, and on a disk in memory the two builds did equally well.
A validator that works off a stall can lag for that very reason. So a lag now moves nothing if a submission has waited over 1.5 s, or within a stand-in's term.
That guard was not run on a network, and may not be the cure. Against the same later validators, the earlier client was as slow to recover as this one, in 2 of 9 runs each. All four had first waits of over 10 s, so a longer stall.

This misses a validator that keeps up with the chain but sends its batches late. For that, the client still relies on the validator's own word that it is slow, which now moves reads too.

**Python.** Its one thread pays for an `asyncio` future for each call, so it got lists too. These are single runs of 4 s against four local validators, with a module from the development profile.

| Calls a second | One at a time, 2,000 in flight | In lists of 500, 8,000 in flight | Target |
|---|---|---|---|
| Payments, with signing | 28,600 | 69,700 | 50,000 |
| Proved balances of 10,000 accounts | 56,400 | 327,000 | 100,000 |

The script for the known issue of a flood on a narrow line no longer filled that line with its 5,000 reads a second. It now sends 40,000.

## What is left

- The writing thread's profile is flat: the allocator takes 13%, moving structures 9% and certificates 7%. The thread that records the results frees what the writer has allocated.
- A submission's key is 32 of its 218 bytes, and a member has few keys. A table of keys for each stream would save about 1.2 MB/s. We did not build it.
- Proved reads are now four fifths of what a client receives. Their size follows from the state's and the blocks' trees.
