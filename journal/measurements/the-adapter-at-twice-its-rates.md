# The adapter at twice its rates

The new targets for one adapter are 40,000 payments a second in JSON and 10,000 in ISO 20022, with 10 ms added to a wait. **They are not shown to be met.**

Each row is one run of `adapter_speed --seconds 8` from a release build, on four local validators with new databases. The benchmark checks every answer and the payee's balance.
It ran at real-time priority on 28 cores of a machine with a load of about 230 for the first build and 120 for the second, so the waits say little. `perf record -F 499` sampled the adapters for three of those seconds.
The carried rate counts the last payment's wait, so it stays below the offered one even when nothing queues.

| Build | Offered | Carried a second | Median and p99, ms | The Rust client's, ms | Processor time a payment, µs |
|---|---|---|---|---|---|
| Before [each page was checked](../decisions/checking-every-page.md) | JSON, 40,000/s | 34,178 | 242 and 1,800 | 89 and 1,200 | 123 |
| | `--iso --rate 10000` | 9,497 | 398 and 824 | 65 and 274 | 555, and 434 at the payee |
| With that check | JSON, 40,000/s | 39,691 | 31 and 198 | 17 and 112 | 128 |
| | `--iso --rate 10000` | 9,494 | 185 and 666 | 36 and 298 | 604, and 483 at the payee |

The adapter kept up with 40,000 in JSON once, and added 14 ms at the median. In ISO 20022 it added 149 ms. The two builds ran under different loads, so these runs do not show what the check costs.

## Where the time goes

The first build's profile is flat. These are shares of the samples by the function's own name, so they leave out what each part spends in the kernel or the allocator.

| | JSON | ISO 20022 |
|---|---|---|
| The kernel | 27% | 20% |
| Of all samples, waking and switching threads | 15% | 9% |
| SQLite | 10% | 11% |
| `hyper` and `h2` | 9% | 4% |
| Reading and writing XML | | 10% |
| Copying memory, and the allocator's busiest functions | 8% | 12% |
| The busiest thread, in cores | 0.4 | 0.7 |

At those costs, the targets take about five cores for each adapter. No single thread was full, although the index's commits move among the runtime's threads and were not told apart.

## What to try

We changed nothing for speed. A request wakes several threads on its way, so a runtime for each connection should gain most in JSON. A pacs.008 is parsed twice at the payer, to check that its copy reads the same, and again at the payee.
