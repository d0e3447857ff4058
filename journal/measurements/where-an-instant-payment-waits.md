# Where an instant payment waits in the adapter

[On a quiet machine](the-adapter-on-a-quiet-machine.md), ISO 20022 added 13 ms in one run of three, against a target of 10, and the seal seemed to cost 30 ms.

## What was tried

A profile at 5,000/s is flat. At the payee, the kernel takes 25%, SQLite 15%, the allocator 15% and all hashing 3%. Two changes were made:

- **Answers share submissions.** Each accept had its own, with a signature, a check at every validator and a receipt. Now those of one key gather for a tick of the timer.
- **A hold's end is reported early.** The payer no longer waits until the index has written the block.

A trial build switched these and the seal by variables of the environment. Each row had three runs of `adapter_speed --iso --seconds 10 --wan wan5.toml`, in turns, and always in the order below.
**The validators, both adapters and the load shared five processors of a busy machine.** At 5,000/s those were full, so those runs show mostly a shortage of processor time.

| Build | Median at 3,000/s, ms | Added to the Rust client's | Payer's; payee's µs a payment | Median at 5,000/s, ms | Added |
|---|---|---|---|---|---|
| Before | 398, 385, 427 | 7, 15, 10 | 311 to 336; 363 to 375 | 575, 598, 712 | 142, 165, 205 |
| Shared answers | 368, 385, 428 | -5, -3, 44 | 333 to 361; 345 to 353 | 487, 658, 747 | 79, 183, 227 |
| And the early report, as released | 378, 386, 410 | 5, 7, -1 | 336 to 359; 344 to 354 | 484, 528, 975 | 53, 75, 368 |
| The same without the seal | 332, 375, 373 | -34, 3, -11 | 320 to 347; 318 to 332 | 383, 445, 648 | 2, 33, 144 |

## What that shows

- The released build kept within 10 ms at 3,000/s. **These runs cannot show the target at 5,000/s.** Neither change's gain in waiting is larger than the noise.
- Shared answers save the payee about 5% of its processor time, but the payer then takes about as much more. The cause of that was not found.
- **The seal still costs 10 to 45 ms at the median** at 3,000/s, for about 5% of the processor time. It was slower in all six pairs here. In six earlier pairs without the two changes, it was slower
  by 7 to 58 ms at 2,000/s, and faster in three overloaded runs at 5,000/s, whose medians ranged from 0.8 to 3.2 s. It stays, since it keeps a torn backup from paying twice.
  Its triggers probably make SQLite copy each page that a statement changes. Summing the hashes outside SQL would avoid that, and is the next thing to try.
- A wrong guess was that SQLite's checkpoints hold up the median. At 2,000/s, a run had at most eight commits of over 20 ms.

## The start

One failed read made an adapter raise all its fences again, and dropped the raises that were under way. It now lets the others finish, and keeps each fence that it has raised and that still stands.
That is safe because no tenure has signed with such a fence, and the last read still proves them all at one height.

With 10,000 keys on the same five processors, starts took 8.1, 3.5 and 4.6 s before, and 2.6, 2.7 and 4.1 s afterwards. The later build also has changes to the client, so the gain is not this change's alone.
The client refused a read as `busy` in all of the first three, and in the last of the others.

## JSON

The same two builds took turns at 10,000 JSON payments a second. The earlier added 12, 12 and 12 ms to the median, and the later 15, 13 and 13 ms. The p99 rose from between 151 and 159 ms to between 166 and 176 ms.
The likely cause is [the search for missing messages](../bugs/an-adapter-s-lost-messages.md), which reads each second's lines at once on an adapter that has a directory.
At 20,000/s the five processors were full. Both builds took 83 to 86 µs a payment, and medians ranged from 186 to 1,300 ms before, and from 157 to 927 ms afterwards.
