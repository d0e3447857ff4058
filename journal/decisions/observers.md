# Observers

## The problem

Only members could hold the chain. A regulator could run no node, a member could keep no warm standby, and every read was work
for a validator. The node's configuration, the links' handshake and the gateway all demanded a seat, and snapshots travelled only between peers.

## What was chosen

**The client API, and not the peers' links.** An engine that never votes would have brought catching up and mending for free. But
the links and the memory budget have one share for each seat, and validators would have had to know every observer. The API already has
access lists, a read-only role and quotas. This choice was reasoned, and only the API was built.

**The validator's own parts.** An observer runs the same executor, log, chores and gateway. Four tasks replace the engine. The
chores' requests and replies travel as opaque bytes in one new call, `Fetch`, so snapshots, pages of names, mending and the backfill of old
history needed no change in the replica. The chores know only validators' numbers, so an observer with one source lets it stand in for all.
The checks of a commit that need no state moved out of `audit`, and both now use them.

**A root in place of a nonce.** The first idea was to hash the readers' nonces into a 16-byte nonce. A reader could not have checked
that without a new step in its proof. Instead `GetFreshness` takes a root as a leaf, so a reader's path just grows longer, and no
verifier changed. The observer checks each proof against its own chain, since readers that give no nonce rely on that.

**Observers are further links of the client.** The alternative was to point all 49 links at the observer. That needed no change in
the race, but a `behind` would have been asked for 49 times, and blamed on validators. As extra links they get failover for free. The price is one
rule: whatever counts as a validator's word must pass `require_validator`.

**A turn is a quarter of the lag.** A fixed turn never lets a long commit through a slow line. Credit for bytes lets a liar drip just
below the chain's rate. A share of the lag has neither fault. It does make an observer that is short of processor time change sources for nothing.

**Promotion needed no code.** An observer's mark names no validator, and its log has another token, so a validator that inherits it rejoins
as one with a foreign disk does. The observer never writes `epochs`, which would make that validator vouch for recoveries that it may have missed.

## Numbers

Four validators, a chain of three observers and the load shared four cores of a busy machine, in a development build. So these show orders of magnitude only.

| 3,000 proved reads/s beside 500 transfers/s, three runs each in turn | Validators' processor seconds | Reads' median, ms | Reads' p99, ms |
|---|---|---|---|
| At the validators | 8.1, 8.2, 8.9 | 11, 12, 8 | 84, 50, 28 |
| At the third observer | 7.2, 5.8, 7.2 | 27, 33, 28 | 110, 110, 86 |
| No reads, one run | 7.9 | | |

The noise is as large as the cost of these reads. The table shows that a chain adds no great load, but not how much it saves.

| At 8,000 named transfers/s on 200,000 accounts | |
|---|---|
| Cores of an observer; of a validator | 0.2; 0.4 |
| The first observer's source is frozen, three times: failed reads at the third; the slowest | None of 233; 0.79 s |
| A new observer is ready, from a snapshot and its names: from validators; from an observer | 2.3 s; 3.3 s |
| Ready after six kills in a row | Within 2.4 s of the last start. An earlier run, with a signature on each transfer and a load average of 66, took 15 s. |

## What failed

- A client that reached only an observer passed its questions through it, but still dialled the validator for the handoffs by which to check
  the answer. Only the test on an upgraded network showed that, since it needs a second epoch.
- `bench` took `--observer` and ignored it, so the first comparison measured the same thing twice. The observer's unchanged processor time gave it away.

## What is left

An answer without a proof still costs the validators 17 signatures, through an observer too. An observer does not keep the members' decisions,
so it cannot lead a client through a recovery that brought back more than a third of the old keys.
