# Names on a cold cache

**Problem.** An index file of over 4 million names had no filter, so each new name cost a read of each such file. The reads came one after another,
under the ledger's write lock. With a cold cache and 7 million names, the executor needed twice as long as the load allows.

| Option | |
|---|---|
| Only make the reads side by side | At 100 million names that is still 80,000 reads a second, which many disks do not give |
| A filter of full size for every file | Memory would grow without limit |
| Threads that read ahead | The replica starts no thread, so that the simulator can run it |
| **Filters of 10 bits a name, up to 64 MiB a file. The remaining reads are announced to the system together, and made before the lock.** | |

The filter is stored in its file, or a start would read the whole index. The ledger is handed the records that a proposal needs, so it no longer
reads a disk or has a spoilt state. The two changes were not timed apart.

`cargo run --release -p switchyard-replica --example names 100` times the executor alone on a block of 200 new payments, which is 10 ms of
the reference load. Before each block it drops the data folder from the system's cache. Each cell is the worst p50 / p99 of three rounds of 300
blocks, in ms, on a 32-core virtual machine with a load average of 30 to 200. The host may still have cached the disk.

| Names held | 0.4.0, named | Now, named | Now, without names | Resident memory, 0.4.0; now |
|---|---|---|---|---|
| 3 million | 1.9 / 3.9 | 1.9 / 10.4 | 0.5 / 8.7 | 72; 70 MB |
| 7 million | 23.4 / 60.4 | 1.5 / 7.6 | 0.5 / 4.7 | 69; 78 MB |
| 15 million | 40.4 / 97.7 | 1.4 / 2.9 | 0.5 / 0.9 | 79; 90 MB |
| 63 million | not run | 2.0 / 6.9 | 0.6 / 2.1 | 166 MB now |
| 100 million | not run | 1.9 / 7.8 | 0.5 / 1.5 | 230 MB now |

Each version ran once, and they were not timed alternately. A name takes 90 bytes on disk, and opening 100 million takes 0.55 s. No network was timed
with such a history.

**What it costs.** A named block still takes about 1.3 ms longer than another. Filters take memory, and past 50 million names in one file they spare
fewer reads: by calculation nine in ten at 100 million, and none past 270 million. From there each new name costs a read of that file, though side by side.
