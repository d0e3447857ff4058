# The night with slack

## The question

[The last runs](the-night-with-credit-and-stages.md) left the lines 70 to 100% full, and a few machines robbed of half their time. Since then the bytes between validators, the client's cost and the rules for laggards and backlogs have changed.
Each change was judged in a simulator whose rough machines were fitted to those runs, and the gains of an earlier simulator did not carry over. So we ask whether these do, on calm nights, among liars and through restarts, and where the slowest transfers wait now.
One machine cannot answer that, since it has neither the tunnels nor other tenants, and carries a fifth of the load. The cost of a piece depends on the number of validators, so it takes the night's own 49 and five clients.

## The result

**The night still misses its target, and can still collapse.** These machines were the noisiest that we have had: the median one lost 0.9 to 2.1 of its eight cores, and in the runs that we counted, 13 to 24 of the 49 lost over two.
The first builds collapsed on every calm night, while 0.8.0 carried its writes by refusing three quarters or more of the reads. [Three faults](../decisions/room-for-parcels.md) were found and mended between the runs.
The last build then carried all writes and reads in three of four calm nights, with a p99 of 680, 1,311 and 2,793 ms. In the fourth it carried 78% of the writes. Release 0.8.0 had 2,744 to 7,668 in four runs.
Liars and restarts still cost 10 to 15 s. No answer that was checked was wrong.

## The method

It is that of the last table, on one set of machines. Each row is one run of 20 s, in the order in which they ran. None is left out but one among liars, which we stopped unread when the calm night before it had collapsed.
`bench` fell behind its schedule in nearly all of them, and the waits include that. This release's `bench` reads only the spendable balance, where that of 0.8.0 reads the whole account.
The builds were merges of work in progress, so the table names what each added. Build 7 is 990f6830, but for the changes to laggards, the client and the adapter that came in its last ten minutes.

| Build | What it adds |
|---|---|
| 0 | Nothing: it is 4cea46c5 |
| 1 | Covers, cited holds, the lighter client, stand-ins' terms and more patience. It has a fault in citing. |
| 2 | The cure for that, and the head start |
| 3 | The leader asks one holder at a time |
| 4 | Laggards leave the stream |
| 5 | The leader deals out what many lack |
| 6 | Counters |
| 7 | More room for parcels |

*Roomy* means six times the room for proposals under execution, and no cap on serving laggards. The switches are in `the-night-with-slack.patch`, and in the patch of the entry above.

| Build | Case | Busy members | p50; p99 in ms | Writes; reads a second, in thousands | Bytes a line | Cores stolen at the median |
|---|---|---|---|---|---|---|
| 1 | Calm | 2, 3 | 13,533; never | 43; 199 | 368 | 1.5 |
| 1 | Sixteen liars | 3, 4 | 26,411; never | 20; 190 | 568 | 0.9 |
| 1 | Calm | By its seed | 11,502; never | 59; 196 | 272 | 2.0 |
| 2 | Calm | 48, 0 | 6,357; 18,350 | 73; 200 | 317 | 1.2 |
| 0 | Calm | As in the next | 3,400; 10,551 | 82; 168 | 332 | 1.2 |
| **0.8.0** | Calm | By its seed | 486; **4,653** | 97; 51 | 256 | 1.0 |
| 3 | Calm | 27, 28 | 6,226; 21,234 | 69; 194 | 306 | 1.6 |
| 3 | Calm | 28, 29 | 12,321; 26,477 | 52; 200 | 333 | 1.3 |
| 3 | Plain transfers | 12, 13 | 289; 481 | 100; none | 155 | 1.8 |
| **0.8.0** | Calm | 12, 13 | 643; **2,744** | 97; 51 | 249 | 1.4 |
| 4 | No flat dealing | 10, 11 | 10,748; never | 50; 196 | 242 | 1.7 |
| 4 | Nor citing | 10, 11 | 11,403; 19,530 | 56; 193 | 224 | 1.4 |
| 4 | Dealing as in 0.8.0, and laggards stay. Not all checked. | 10, 11 | 8,782; 21,299 | 55; 185 | 287 | 1.3 |
| **0.8.0** | Calm | 10, 11 | 838; **7,668** | 105; 31 | 249 | 1.4 |
| 4 | Calm | 12, 13 | 10,519; never | 50; 199 | 260 | 1.3 |
| 5 | Roomy, a tight window and no head start. Not all checked. | 12, 13 | 5,882; 13,664 | 76; 197 | 216 | 2.1 |
| 5 | Roomy | 12, 13 | 339; 526 | 100; 197 | 178 | 1.6 |
| **0.8.0** | Calm | 12, 13 | 606; **3,162** | 104; 38 | 250 | 1.4 |
| 5 | Only 30,000 reads a second | 12, 13 | 9,699; 17,170 | 57; 30 | 269 | 1.2 |
| 6 | Calm, for 15 s | 12, 13 | 7,832; 14,877 | 57; 196 | 284 | 1.9 |
| **7** | Calm | 12, 13 | 381; **680** | 100; 200 | 206 | 1.4 |
| 7 | Roomy | 12, 13 | 307; 559 | 100; 201 | 179 | 1.6 |
| **7** | Calm | 12, 13 | 4,506; **10,551** | 78; 190 | 244 | 1.4 |
| **7** | Sixteen liars | 3, 4 | 5,210; **15,303** | 69; 179 | 277 | 1.1 |
| **7** | Calm | 10, 11 | 278; **1,311** | 102; 202 | 187 | 1.1 |
| **7** | Sixteen restart, in a longer run. One machine's results are missing. | By its seed | 399; **9,994** | 91; 179 | 251 | 1.0 |
| 7 | Roomy | 12, 13 | 4,555; 8,946 | 91; 190 | 271 | 1.6 |
| **7** | Calm | 12, 13 | 375; **2,793** | 106; 199 | 195 | 1.3 |
| 7 | Roomy | 12, 13 | 393; 1,253 | 105; 196 | 215 | 1.3 |

Being roomy made no difference that these runs can show, so neither switch was taken. Of the restarted validators whose lines we read, eight were ready within 2.2 s, five within 19 s, and two not within the run.

## The bottleneck now

- **The first seconds.** The load leaps from nothing to its full rate, and every run waits about a second at first. The backlog is then sent at up to twice the rate, through relays that have little to spare. A run either drains it within five seconds or stays behind for long. The p99 of 1,311 and of 2,793 were both set at the start, and ended at 364 and 539.
- **Flat dealing** still begins for late pieces as well as for withheld ones. A calm second takes 17 MB, and one with flat dealing 20 to 25.
- **Carrying.** Once a busy origin is named a withholder, the leader carries its load, and the leader's line is the limit. Among liars it carried 27 bytes a line again.
- **Returning validators** fetch about 12 MB/s, little more than the load, so a slow one hardly gains.

In a run that held, the consensus thread took 0.42 of a core and a validator 2.6 cores, stolen time included. A busy client took 0.9 cores for writes and 0.8 for reads, and a validator received 15,000 datagrams a second, where it had 21,000.
