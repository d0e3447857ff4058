# Small tests for large loads

Several known delays had shown only on separate machines or in large drills. Each now has an expected failure in the simulator. All failed alike with seeds 0 to 3, and together they take about half a minute of one core.
Most raise the cost of a transfer, so that a small load fills a machine. So they show each cause, and not its size.

| Case | Test | What it shows with seed 0 |
|---|---|---|
| Followers lose a third of their processor time | `busy_machines::followers_that_begin_to_lose…` | The p99 grows from 184 to 383 ms. |
| Many validators restart together | `busy_machines::a_third_of_the_validators_restart…` | The longest wait grows from 0.6 to 3.6 s. |
| A busy member retires | `busy_machines::a_busy_member_retires…` | It grows from 0.6 to 1.5 s. |
| A return takes long, as in `switches-16-down` | `busy_machines::a_validator_votes_soon…` | After 15 s away, it does not vote within 10 s. |
| The backlog in the two drills of `pbft` | `busy_machines::the_backlog_of_two_outages…` | 3,251 transfers still wait 10 s after the last outage. |
| `small/panel-overload` on a crowded machine | `busy_machines::an_overload_of_starved_machines…` | A light client's longest wait grows from about 1 s to over 10 s. |
| Load first fills narrow lines | `overload::the_leader_stays_while…` | The view changes, and a payment waits 3.3 s. |
| The first dip of wide lines | `overload::no_payment_waits_ten_seconds…` | A payment waits 13 s after a dip from 100 to 1 Mbit/s. |

Three cases already had a test:

- An upload's queue has `line::tests::batches_regain_it_as_soon_as_their_own_backlog_has_gone`.
- Starved machines have `overload::commits_go_on_although_each_machine_runs_for_only_a_tenth_of_every_four_seconds`. The simulator's clients need no processor, so it leaves out their part of the gap.
- A flood of reads has `scripts/known-issues/open/flood_of_reads_slows_payments.py`, in which the client's line is the limit. At the night's load [its processor was](../measurements/runs-of-0-7.md).
  In the simulator, 5,000 reads a second cost the engine's payments nothing, and it has no model of what they cost a gateway or a client.

The drill of `hotstuff` has [a test in the client](../bugs/a-client-that-stays-throttled.md).

Restarts did little harm on seven validators, or on sixteen if no busy member was among them and the machines had a fifth of their time to spare.
