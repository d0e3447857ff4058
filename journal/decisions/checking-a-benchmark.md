# How `bench` checks every answer

## The problem

A run must check outcomes against an independent replay. It must do so on a network that has been used before, when
several machines share the workload, and at over a million transfers a second, without taking the validators' processors.

## Options

| Option | Why not, or what it costs |
|---|---|
| Keep every receipt, sort them, and replay those | Not built. Memory grows with the transfers: 84 million in a minute at the highest target. One machine's receipts also do not explain a balance that another machine's transfers have moved. |
| Replay from the genesis, as `audit` does | Not built into `bench`. Each run would take longer than the last, and none could run on a pruned network. |
| Read the balances before the run, and replay its blocks after it | Chosen. Every machine fetches every block. |

The client has already proved each receipt to be in a block with a known hash. So a run keeps one hash for each height,
and the receipts are right if those blocks replay correctly. Memory grows with blocks, and each machine's check is whole
without the others' records. Only histograms and counts have to be merged.

The opening balances are validators' word. They are checked only in that they add up to the genesis's money, and that
the closing balances follow from them. `audit` is the check that starts from nothing.

## A wrong guess

We took the opening read of 2 million accounts to cost about a second. From one validator, a second run took 6.7 s to
start with 49 validators and 6.4 s with 4, where a first run, which takes its balances from the genesis, took 0.6 s. A
validator limits reads so that they cannot slow settlement, and we did not want an exception for tests. `bench` now
shares bulk reads among the validators that answer first. We have not timed that with 49.

## A check that took longer than it should

The replay fetched one block after another from one validator, and proved each certificate on the threads that had been
sized for sending. It now fetches runs of 64 blocks from all the near validators and proves them on every core; only the
replay itself is serial. On four cores and 7 validators, the check took 2.9 and 3.0 s for 12,000 and 15,000 blocks
before, and 0.4 s for 9,400 and 9,800 after. The results used to be written after the check, so one that was stopped
lost the whole run. They are now written before it too.

## Signing ahead

An id holds a time and lives for a minute from then. The time need not be that of signing, so `bench` fixes its start in
advance, puts each transfer's due time in its id, and signs before the run. On a 32-core machine that other work had
overloaded, 300,000 transfers to 49 validators cost `bench` 9.0 s of processor time in all, signing and replay included.

## An endless wait

JSON has no infinity, and `null` passes `p99_ms < 1000` in jq. An unanswered transfer therefore waits 1000000000 ms.
