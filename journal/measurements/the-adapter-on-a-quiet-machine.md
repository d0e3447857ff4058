# The adapter on a quiet machine

These are runs of 10 s of `adapter_speed --wan wan5.toml`, from a release build, on 32 cores of an AMD EPYC that ran nothing else. Each has four validators, new databases and new
idempotency keys, and checks every answer and the payee's balance. The commits before [the seal](../bugs/an-adapter-s-torn-backup.md) (a42f231) and with it (7c65d39) took turns, three times each.
The added wait is the adapter's median less that of the Rust client, which makes 100 payments a second in the same run. The carried rate counts the last payment's wait, so it stays
below the offered one even when nothing queues.

| Offered | Seal | Carried a second | Median, ms | Added in each run, ms | p99: adapter; Rust client, ms | Processor time a payment, µs |
|---|---|---|---|---|---|---|
| JSON, 20,000/s | No | 19,768 to 19,774 | 115 to 116 | 8.7, 9.1, 8.7 | 167 to 181; 152 to 168 | 123 to 133 |
| | Yes | 19,767 to 19,775 | 115 | 8.6, 8.7, 8.6 | 165 to 177; 148 to 159 | 132 to 133 |
| The same with `--account-keys 0 --accounts 40000` | No | 19,762 to 19,772 | 117 to 118 | 7.9, 8.1, 7.3 | 185 to 205; 152 to 160 | 154 to 162 |
| | Yes | 19,777 to 19,787 | 117 to 119 | 8.6, 8.2, 7.9 | 188 to 197; 153 to 169 | 161 to 166 |
| `--iso --rate 5000` | No | 4,824 to 4,839 | 328 to 357 | -16, -37, 6 | 538 to 558; 448 to 500 | 380 to 391, and 442 to 465 at the payee |
| | Yes | 4,824 to 4,866 | 346 to 369 | 13, 4, -5 | 568 to 627; 463 to 562 | 412 to 421, and 481 to 493 at the payee |

The targets are 20,000/s in JSON, 5,000/s in ISO 20022, and 10 ms added. The adapter keeps up with both rates, and JSON meets the wait at the median. These points fall short:

- **ISO 20022 missed the 10 ms in one run of three.** The comparison also favours the adapter, since the Rust client ends with a proved read where the adapter follows its feed.
- The seal seems to cost ISO 20022 about 30 ms at the median, where the ranges overlap, and 70 ms at the p99, where they do not. It was not profiled.
- At the p99, the adapter adds 17 to 44 ms in JSON, and 64 to 105 ms in ISO 20022.
- **With 10,000 keys, the start took 4 to 16 s**, against 1.1 s with four. In every such run the client refused a read as `busy`, and one failure makes the adapter raise all its fences again.
  A million keys were not tried.
