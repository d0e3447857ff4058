# Patience under load

**Problem.** On 49 machines the night among liars changed the view 6 to 27 times a minute, and some calm nights collapsed. The simulator's even machines showed neither.

**Result.** Under load a change of view is now the last resort. In the rough simulated night among 16 schemers, two seeds went from four and two changes in 12 s to one each. Their waits stayed over a second, for reasons that are not the leader's.

## What the real runs show, second by second

The runs are those of [the last table](../measurements/the-night-with-credit-and-stages.md). `report.py --tail` now reads each member's waits for each second. Their logs were useless, since only the last 1,500 characters were kept.

| Finding | Evidence |
|---|---|
| **The calm p99 is one busy member's.** | In most calm runs 86 to 100% of the transfers above the p99 were one member's, at 1 to 3 s, while the others waited 250 to 400 ms. In several, all members of that client machine were slow together. |
| **The median rose with flat dealing,** and not with the leader's place. | The leader was in Chicago in every calm run that did not collapse. The mean `proposal` stage there was 24 to 41 ms without flat dealing, and 57 to 67 in runs with over 50 spare bytes a line. One run's median fell from 240 to 185 ms between two seconds, with no change of leader. Nothing recorded flat dealing by the second, so this is inferred. |
| A wide quorum costs 20 to 35 ms. | London's `certificate` stage was 68 to 82 ms with a panel, and 109 without. |
| The load's first second has a median of 325 to 1,000 ms. | Two collapses grew out of it, at least one of them before any change of view. |
| One change of view costs seconds. | A calm run's one stalled panel took the median to 1,262 ms, and one member's waits to 3 s. |
| Liars need few honest complaints. | In one run, 58% of the changes that honest validators counted were `followed`. Sixteen liars and nine others are a majority, and about ten machines are always being robbed. |

## The rough night

`Night::begin_rough` and the case `rough` of `small_night.sh` narrow the lines and rob the machines. The shares follow the stolen time of the real runs: 45% in bursts from a tenth of the machines, 20% from the next tenth, and 3 to 15% from the rest.

| Simulated model | Two seeds, after 3 to 4 s |
|---|---|
| Even machines | A median of 158 ms, and 32 spare bytes a transfer |
| Half of the time lost by threads and lines alike, with lines 67% full | Both collapse, which is worse than the real machines |
| Lines lose half as much as threads, and are 51% full | One has 209 ms, and one collapses |
| The same, 41% full | 203 and 287 ms, flat dealing on and off, 2,000 to 4,400 fetches a second, and a panel that comes and goes |

We chose 45%, between the last two. The first guess of 67% was wrong because the busiest lines and the robbed ones fill long before the mean one. The small night likewise collapsed on lines of 60 Mbit/s. At 100 it had a median of 302 ms and a p99 of 999, and collapsed among liars with a change of view in every second.

**The simulated night is still not the real one.** It has a fourteenth of the bytes, so it passes none of the engine's limits that are set in bytes. Among liars it is harsher, since their floods are not scaled down.

## The rules

They apply from 1 MB/s of committed batches, by the peak of about the last minute. Below that a change of view is cheap, and nothing has changed.

1. **Each change of view doubles the next leader's time,** up to eight times, until 10 s pass without one. In the small night's collapse, each new leader was deposed as late within a second, and was left a larger backlog than the last.
2. **A validator that trails, is slow or hears no majority does not blame the leader** at the usual speed, and one that trails does not complain of a stall.
   The same holds for a second after its own freeze. That rests on reading.
3. **Nobody is deposed for a better place** until it has had 30 s to name an heir. Followers and leader often disagree on whether a panel could be seated.
4. **A panel has 350 ms** beside a round trip, in place of 110. That outlasts the repair of a batch which three members lack. Members that fall silent are still noticed as soon as before. No better panel is seated during a backlog.
5. **PBFT's own timeout is twice as long, and a new view stays wide for 10 s.** These came after the first real runs with rules 1 to 4, on machines that lost nearly three times as much time as before. Both runs collapsed from their first second.
   In the calm one, two leaders went by that timeout while many validators were fetching batches, and a panel was seated in mid-collapse and stalled. No change of view raised the rate of commits for long.

Their gains were not measured one by one. Rules 2 and 4 have a scenario each in the simulator's `night.rs`.

## What it costs

- Liars that stall a panel hold it up for 240 ms longer, once.
- A lying leader that follows a change of view can be late by up to 1.6 s for 10 s. The backstop's clock is unchanged, and so is the bound on delay.
- One that has proposals prepared but not certified keeps its place for about 1.8 s, in place of 0.9.
- Every change of view under load costs the panel's gain for 10 s.
- A lying leader can stay at a poor site for 30 s longer.

## What is left

Patience ends the storm, but not the collapse. On those machines the calm night had a median of 4 s before the first change of leader, while the median validator received 15 to 27 MB/s and a few fetched 2,000 batches a second.
Once a third of the validators lack a proposal's batches, nothing holds the leader back but the bytes in its pipeline. The next step would be to pace proposals by what a quorum says that it holds.

## Wrong guesses

- That a validator should keep quiet while it hears no quorum. With two of seven down and the leader frozen, the other four then never moved the lead. It takes a majority now.
- That rule 2 should hold without a load too. It gained nothing there, and changed seeded runs that pin known faults.
- That the rule on freezes would mend `triggers::after_a_pause::under_panel`, which had begun to fail with a p99 of 322 ms against 294. A pause of all validators changes the view twice there, and it still does, probably since that load is just under the limit.
  It passes with 278 ms in the build that also has rule 5.
- That slow machines should lose their seats. A panel of 21 needs 19 of the 20 validators in two sites, so losing two seats ends it. Late members are benched already, and a wide quorum is then the better one.
