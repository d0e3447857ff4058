# Freshness is a proof

## The problem

A certificate shows that a block was final once. Release 0.6.0 had three mechanisms for showing what holds now:

- For a latest balance, a client took the newest of 17 signed answers. Reads then stopped the payments of the same process.
- For anything older, it asked 33 validators which recoveries there were. Followers relied on a promise to seal no recovery for two seconds.
- A validator served the past while it had heard enough peers in the last two seconds. That clock stops in a suspended machine, which then woke
  and called an undone payment settled.

## The choice

One validator hashes its readers' nonces into a probe, and its peers sign that root with their generation and sealed height.
[Formats](../../crates/types/README.md#proofs-of-freshness) has the check, and [Architecture](../../crates/consensus/engine/README.md#reads) the path.
Using `CLOCK_BOOTTIME` would have mended the test, but not a paused virtual machine, and none of the cost.

`bench --rate 200 --seconds 6 --reads N` gave the following. There were 16 validators on three processors and the client on a fourth, with 100,000 accounts.
Other work kept the machine's load average near 70 on 32 cores, and each row is one run, so only the orders of magnitude count. No answer was wrong.

| Build | Latest balances a second | Reads: median, p99 | Payments: median, p99 |
|---|---|---|---|
| 0.6.0 | 500 | 105 ms, 365 ms | 121 ms, 302 ms |
| 0.6.0 | 1,000 | 1.4 s, 1.8 s | 0.9 s, 1.1 s |
| 0.6.0 | 2,000 | 7.3 s, unanswered | 2.1 s, 3.4 s |
| 0.6.0 | 5,000 | 21 s, unanswered | 2.2 s, 3.7 s |
| Proofs | 500 | 22 ms, 57 ms | 58 ms, 107 ms |
| Proofs | 5,000 | 24 ms, 67 ms | 52 ms, 105 ms |
| Proofs | 20,000 | 32 ms, 125 ms | 67 ms, 140 ms |
| Proofs | 40,000 | 53 ms, 344 ms | 88 ms, 239 ms |

The gain comes from the proof and from sharing requests among calls together. They were not measured apart. A try with 49 validators on the same
three processors carried neither the reads nor 200 payments a second, and had no control, so it says nothing. By arithmetic, when all 49 probe
at once, each signs about 870 attestations a second and checks about 600, on its consensus thread.

The files of the old mechanisms had 614 lines. The new ones have about 1,060, which include the proof's format and the sharing of requests.

## Smaller decisions

- **A proof covers a generation, not a height.** So the client fetches an answer and its proof side by side, and a follower's blocks that arrive
  during the wait are covered too. But the proof counts only in one era: 25 signatures from a `raft` era must not vouch for a later Byzantine block.
- **Two trees, not a hash chain.** The gateway asks every 2 ms and the engine probes every 55 ms among 49. A chain of roots was simpler, but after an outage of
  two seconds each of 8,192 readers would have had a path of 33 KB. A second tree keeps every path under 25 steps.
- **A peer answers only the newest probe.** A token bucket would drop just the newest probes of a burst, as after a pause, and those cover all the others.
- **A validator that has sealed a decision attests nothing** until it has seen the certificate. Otherwise a liar could show the certificate to some and a proof of the old
  generation to others. The price is that a decision which over 16 have sealed, and too few for a certificate, stops reads until the recovery is finished.
- **Calls share up to eight requests in a round trip.** With one, a call would wait for the request before its own. An account that does not exist gets a
  proof of that, so one bad number does not fail the calls that share its request.
- **`Follower::next` takes a proof for each block.** Handing out the rest of a run later would be a lease again: a program that had paused would get
  blocks which a recovery had undone meanwhile. No call can be both quicker than a round trip and proved after its own start, so programs that must keep up take whole runs.
- **Refusals take a proof too.** Sixteen liars and one honest validator that has missed a recovery are 17 witnesses.

## What it costs

- A validator that is asked alone needs 33 running validators to serve the past, where 17 did.
- A caller that checks nothing waits a round trip between validators for each read of the past.
- The proof is as good as the keys. If the old machines of a whole quorum run on after a recovery with the same keys, any one of them can prove
  its chain. So a new client still [asks every address once](one-outdated-address.md).
- Junk from the only validator within reach can keep a long call open for five minutes, since that validator can also bring true proofs.

## Not done then: gathered witnesses

Refusals, names' states, old balances and digests of movements still take 17 connections. A peer's engine can attest from memory, but these answers come from its gateway's disk
and ledger. Gathering them needs a way to carry a question and its testimony between gateways over the peers' links, with a ration of reads and buffers for each peer.
The client's side needs little, since a testimony is already signed and names its generation. [They came later](witnesses-through-one-validator.md).
