# Laggards waited for the busiest validators

**Problem.** On 49 machines at the night's load, none of 16 restarted validators was ready within 35 s. The other 33 sent about 190 MB a second more than they received.
So each laggard got about 15 MB a second while it ran, and the chain grew by about 20.

**Cause.** A validator whose timers were much later than the others' served only 4 MB a second to all who asked, in order to leave the work to others.
But laggards did not know that, and asked it as often as any other. They commit in order and hold only 12 MB, so each stretch waited for that validator. In the simulator's trace,
a laggard got 4 MB within 100 ms, and then a trickle for half a second or more. A request's timeout did not help, since it allows for a slow line.

**Mend.** A strained validator now serves 32 MB a second, however strained it is. Laggards know each peer's strain from its heartbeats, and ask the overworked ones only after another has failed.

These runs have 49 simulated validators, of which those that stayed up lose a tenth of their time. The laggards have missed about 880,000 transfers, and the load is light meanwhile.
Each is one seed, and was sampled every 0.5 s.

| Change | All 16 have caught up after |
|---|---|
| None | 6 s |
| Strained validators serve 32 MB a second and not 16, and a few askers may use the shares of 16 | 5.5 s |
| The same, and the most strained serve as much as the rest | 2 s |
| The same, with no limit for strain at all | 2 s, and all but one after 1.5 s |
| **32 MB a second for all, no borrowed shares, and the overworked are spared** | 2.5 s |

**A wrong guess** was that the 4 MB a second for each asker holds back a lone laggard. It took 1.5 s with borrowed shares and without, so those were not kept.
Sparing the overworked costs a little speed here, but it keeps the purpose of the old rule.

**What it costs.** Those that stayed up send up to twice as much while laggards catch up, and liars can make an overworked validator serve as much as any other.
A server is charged for whole packs, which came to 1.6 times the bytes that it sent. That was left.
