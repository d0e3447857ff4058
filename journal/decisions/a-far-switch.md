# A far switch on an idle chain

**The problem.** A pending switch made leaders propose empty blocks until its height. One set millions of blocks ahead, to leave
time for approvals, cost 8 GB a day on an idle chain.

| Option | Result |
|---|---|
| Slower empty blocks | Still without end, and the switch comes no sooner in practice |
| Switch at a time | Operators are promised a chosen height |
| Empty blocks only within 10,000 of the height | At most about 50 MB, and eight minutes. Chosen. |

**What it costs.** A switch that is further away waits for traffic. `switch show` says so. The ledger's rule is unchanged, since
stored blocks must replay: an empty proposal still makes a block while a switch is pending, but leaders make none.

**The forecast** was 2.5 times out because it assumed the 20 ms between empty blocks that the engine allowed, while the engine
looked only every 50 ms. `show` now measures the pace for a second. With a switch pending 160 blocks ahead on four validators, under
three protocols, on loopback and on `wan5.toml`, six forecasts were within 7% of the time taken.

Before the switch is pending there is no pace to measure. On `wan5.toml` a forecast of 8 s then met 4.0, 4.4 and 12.2 s, since other
events woke the leader between ticks. With one empty block in each 50 ms it met 7.9 s under PBFT and Raft. HotStuff needs a round
for each block and took 14.8 s, which the forecast still misses until the switch is pending.
