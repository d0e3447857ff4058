# The review of the whole

One reader who had written none of the code read it against the five promises, and then for style.

**Read:** `types`, the engine, the store, the gateway's and the client's submissions and reads, the ledger's admission,
governance and block cutting, the replica's start and serving, all of PBFT's voting and view changes, HotStuff's voting
and Raft's replication.
**Not read:** the transport, the node, the snapshot download, the ledger's tables, Raft's election, HotStuff's pacemaker,
the gateway's followers, and most of the commands.

It found no way to a fork, a lost or doubled payment, a false `expired`, a stale read from an honest validator, or a vote
before its fsync. The worst findings were two ways for liars within the limit to stop the chain for good.

## Mended

| Finding | How it was shown | Change | Cost |
|---|---|---|---|
| A PBFT follower accepted any offer within 128 of its tip and fetched the ancestors. Ready proposals leave the tree only by a certificate, so one lying leader could fill its 8 MiB with empty forks, and no successor's proposal would fit. | By reading, and by the first scenario in `forks.rs`. On the old code that had not ended after ten minutes; now it takes under a second. | A follower accepts only offers that lead on from its tip. A stalled leader repeats every open pre-prepare. | A follower that misses a pre-prepare waits for its prepare quorum or the repeat. Links are TCP, so that takes a reconnection or a full queue. |
| A leader could fill a follower's 24 MiB of pinned batches with one fork while the others prepared another. With the liars then silent, that follower's vote was needed and it had no room. | The second scenario in `forks.rs` stalled. | Three levels of room: 16 MiB on a proposer's word, 32 for what a quorum backs, 48 for what is certified. The total is unchanged. | A follower has 6 MiB of slack over its leader's pipeline before a quorum, down from 14. The effect on peak throughput is not measured. |
| An execution that returned after its fork had lost, and after a peer had offered the proposal again, could abort the validator. | By reading only. | The engine takes executions only of ready proposals. | None |
| A member could claim another's new validator key first, each time, and so keep a stolen key in place. | `a_new_validator_key_must_sign_for_the_member_that_claims_it` | The new key signs the member's number. It is checked with the batch's other signatures, off the executor. | `validator rekey` needs the new key's file, not just its public half. |
| Connections that never finished a handshake could hold all of the gateway's 512 places. | A unit test of the places | The oldest connection that has made no call gives way. | 512 new connections within one client's handshake still push it out. |
| Test networks off loopback had Ed25519 TLS keys, which `grpcio` refuses. | The Python client, against four validators off loopback | P-256 from the same seed, signed by RFC 6979: with random signatures, `grpcio` refused a certificate that was derived a second time. The keys of `init`, documented as P-256, turned out to be P-384 and are now P-256. | |
| No test covered the gateway on a pruned history. | | `pruning.rs`; the code was right | |
| Only the greeting between validators had a pinned layout. | | `engine/tests/wire.rs` pins a frame of each kind, and tries every value of every byte | |
| Nothing kept a clock, a thread or a file out of the engine and the protocols. | | `clippy.toml` in those five crates | |

The first scenario began by passing on the old code: its forks were fit to vote for, so the victims certified one and
cleared the rest. Forks that are too old to get a vote stay.

Evicting ready forks was the other way to mend the first two findings. It was dropped because a ready proposal is already
in the log, which would then grow without bound in place of the tree.

## Left open

- **Two prepared forks.** Two conflicting forks that each had a quorum can still use up the second level of room. That
  takes lying leaders in several views with no certificate between them.
- **The gateway's half-sent requests and unread replies** are bounded for each connection, not by the buffer cap. Only
  clients that the member has authorised can fill them. One shared bound would let one such client starve the others.
  `docs/reference/api.md` gives the sum.
- **`unauthorised` and `unknown_payer` are not final.** If the account is opened or re-keyed within the id's 60 seconds,
  the same bytes can still settle. A name makes a rerun safe.
- **`Client::account` without a height** is only as fresh as what that client has seen, if the validator asked lies.
  `latest_accounts`, which `balance` uses, asks more validators than can lie.
- **Peers keep each other's marks in memory only.** A disk that is rolled back together with its mark file goes unnoticed
  if every peer has restarted since.

## Changes to the simulator's suite

| Change | Verdict |
|---|---|
| The closing payment is offered again while it is refused at the door | Right, and as strict: the deadline is the same, and a payment that was taken is never repeated. |
| Far-off clocks must be under half of a quorum | Right for slow clocks: two slow of four look like two fast of four, and the slower estimate is the safe one. But it also dropped fast clocks, which the engine does outvote. Those are back, and 1,500 seeds pass with them. |
| A run's load is bounded | This is a lighter workload: gluts come in 1 run of 200, down from 1 of 50, and large payments are halved. No check or deadline changed. |
| The scenario of a dawdling leader has its delay from the start, after failing with a delay that came later | Right for what it names, with the same limits. The first form showed a real limit: while round trips are a quarter and 10 ms above their least, no validator calls a leader slow, and only the timeouts apply. |

## Design

Of the 40 longest repeats that `duplicates` lists, nearly all are signatures, derives and lists of fields. The one piece
of logic is each protocol's `Place`, about 15 lines in three crates. It stays, so that each module reads alone against its paper.

The median file has 98 lines and the longest 385. The longest function has 51. A search for public functions that nothing
names found none. `engine/src/peers.rs` has several jobs (liveness, clocks, offences and allowances) and is the first file
to split.
