# One key could take all its member's room for holds

**Problem.** The room for holds and deals was shared among members only. One account could fill its member's part for 31 days, and about twenty institutions share a member.
The cure must not hold back a bank that pays from one account, and must not make a hold dearer.

**Options.** Only the last was built.

| Option | Why not, or why |
|---|---|
| One record a second for each account once the pool is full, as for ids | An id lives for 65 s, and a hold for a month. One account would fill its member's 40,816 in 11 hours. |
| A count for each account | An institution has 300,000 accounts under one key. It is also a cache miss for each hold. |
| A count for each key, always | With a key for each account, that is still a cache miss. |
| A count only beyond half of the member's room, with its own part used first | The uncounted half holds the member's own part. Other members can then take the rest of the pool, and nothing is left. |
| **The pool first, as for ids. In the pool and in the own part, a count for each key beyond half of the room** | Ordinary holds are not counted. A lone key gets three quarters of each. |

A record notes where it counts, with the first seven bytes of the key, so the counts follow from the cells after an undo or a restore. The number of the key's cell would have been shorter,
but a new key can inherit that cell, and with it a thief's count.

**The busiest night.** It has 50,000 holds a second, and at worst one key sends each of two members' 20,000. With deadlines 35 s away, a record is kept for 100 s. So there are 5 million,
and each of those keys has 2 million. A member may still take half of the pool less all records and less its own again. Its keys go uncounted while that exceeds what it has, so the pool must exceed
5 + 3 × 2 = 11 million. It was 8.4 million, and is now 16. That leaves 45% to spare, or room for deadlines 80 s away. The test runs 70,000 a second, with rates and room divided by 500.
It also passed once at full size, with 21 million holds. A first try at full size failed, because it accepted no hold. The ledger frees at most 50,000 expired holds a second, so the rest piled up.

**Speed.** Thousands of lines a second on one thread, with 2 million accounts and keys. The two builds ran side by side on a shared machine, and swapped cores between runs.
Runs of one build differ by 50% and more, so these show no difference, and cannot rule out a small one.

| | Before | After |
|---|---|---|
| Plain, singly | 739; 651; 270 | 652; 668; 550 |
| Holds and accepts, singly | 495; 438; 377 | 501; 360; 348 |
| Holds and accepts, 100 to a submission | 850; 1,189; 835 | 1,064; 958; 881 |
| Holds that expire, singly | 291; 250; 232 | 296; 264; 187 |
| Holds that expire, 100 to a submission | 1,060; 706; 647 | 1,001; 843; 808 |

**Cost.**

- The pool for long holds doubles too, so that one key keeps the room that it had. The table can now reach 24 million cells of 96 bytes, or 2.3 GB, where it could reach 1.4 GB.
- While the pool is full, a member with a single key can count on 30,612 records, and not on 40,816.
- Each greedy key halves what is left, so about fourteen keys of one member can together shut out the rest.
- An accepted hold now fills its cell to the last byte.
