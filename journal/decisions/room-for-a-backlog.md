# Room for a backlog

## The problem

On 49 machines, [busy members starved for credit](credit-and-a-window-that-stays.md#on-49-machines) among liars and after 16 restarts, beside idle cores. No metric said which limit held them, but the stages narrow it down.

- **Among liars,** submissions waited 77 and 86 ms at the two busy doors, against 9 when calm. A want of memory would have left the doors empty, so the engine had no room.
  Batches took 0.28 s to be proposed, which is a mean of 2.2 MB against a limit of about 3 MB. The window, a full line or the leader's pipeline cannot be ruled out.
- **After the restarts,** the busy members' own validators were out of credit for 6 and 8 s in all. Neither had restarted, so no stand-in was to blame.
  We first read that waits were still long 13 s after all were back. That was wrong: the figure for the end of the run covered its last 30 s, which include the fault.

`limited_milliseconds_total` now counts the time at each limit. In the simulator it names the pool.

## The choice

1. **Each lease is three times as large.** Earning still looks at the last 8 MiB. A longer memory would give the same room, but a stand-in would take three times as long to earn it.
   The number of leases and the checkpoint stay as they were. The larger room needs version 5, because a peer of 0.8.0 would drop the batches. An origin admits at most about 9.5 MiB, which fits one pipeline.
   [The bound on delay](../../crates/consensus/modules/README.md#the-bound-on-delay) depends on the number of batches in a queue, and not on their bytes. We did not measure it again.
2. **Clients have 120 MiB in place of 24.** By arithmetic the old term would have bound next, at 32,000 open transfers. The default cap grew by just these two terms, so that peers' shares stay those of 0.8.0.
3. **A stand-in's window is two commit times of the vacated load at its peak, and it keeps that.** It used to be half a second of a load that faded during the failover, and it ended with the stand-in's first commits.
4. **A stream is offered up to 2 MiB of credit, in place of 1.** With no limit reached in the engine, a stand-in 400 ms from its client carried only the plain load. We did not measure this change by itself.

## Figures

They are from `sim/tests/simulated/backlogs.rs`, with one seed. Eight validators are at four sites 400 ms apart, so a round takes 0.83 s. Each has the share that it has among 49. One origin sends 100,000 transfers a second, which have about the bytes of a busy member's night.
The old leases are those of version 4 in the new build.

| | Old leases | New |
|---|---|---|
| Transfers a second when the load doubles | 122,000, at the pool's limit for 80% of the time | 200,000, at no limit |
| The busy member's p99, 6 s later | 2.8 s and rising | 0.84 s |
| The same 8 s after its validator is killed | 2.5 s | 0.83 s, or 2.5 s if the stand-in does not keep its window |

Sixteen validators, among which the origin deals its batches, also carried the doubled load at 0.84 s. Light members stayed at 0.83 s.

## What failed

Our first network of eight could not carry the doubled load even with the new room. There are no relays among so few, and seven copies of each batch took the origin's whole consensus thread. The test now makes bytes a fifth as dear.

## What it costs, and what remains

- The default cap is 128 MiB higher, and the least is 32 MiB higher. A busy origin can put three times as much in the pool, where origins take turns.
- A stand-in must still earn its lease, which takes two rounds. At 0.83 s a round, it carries more than the load from the third second on.
- A cold origin's window only doubles in each round. A client that leaves a living validator for its backlog therefore starts slowly at the next.
- The leader's pipeline is still 10 MiB. It allows 35 MB a second if proposals take 0.3 s to commit, and less than the night's load at 0.6 s.
