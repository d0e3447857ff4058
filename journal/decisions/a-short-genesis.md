# A short genesis

**The problem.** Test networks derive their accounts, so we had never timed a founded one. With 2 million accounts the genesis was 316 MB. Every
command parsed it, and every start of a validator also checked 2 million keys. The network's id is the hash of all of it, and could not change.

| Option | What it leaves |
|---|---|
| A small file that states the id | Anyone can put the true id beside false keys |
| The same, with the founders' signatures | They are checked under keys from the same file |
| A new id that hashes the accounts apart | Founded networks get nothing |
| A cache beside the long file | Every client still gets 316 MB once, and a command writes where it was asked only to read |
| The left edge of the id's own BLAKE3 tree | Chosen. The members come before the accounts, so a prefix and about 15 hashes give the id. |

The cost is that Python's BLAKE3 library shows no chaining values, so that client has a compression function of its own. A client folder from an
older release stays slow until `genesis shorten` is run on it, and commands say so.

Clients used the accounts for three things. A read at block 0 now takes witnesses. `audit` fetches the accounts, and checks their hash. Which member holds
an account is given as a count for each member, which the id cannot cover. `credits` and `statement` therefore [check it against the accounts](../bugs/a-false-by-member.md).

A validator keeps the accounts in binary in its data folder, with the size and time of the genesis file. It reads them from there, so they take no memory.

Four validators on one busy machine, in memory-backed folders, release builds, three to five runs each:

| 2 million accounts | 0.4.0 | Now | Now, with 20 million |
|---|---|---|---|
| `transfer` | 1,650 to 3,300 ms; 431 MB | 12 to 15 ms; 17 MB | 17 to 51 ms; 18 MB |
| `verify` | 1,440 to 1,740 ms | 6 to 12 ms | 10 to 39 ms |
| A restart, until `/livez` answers | 12.8 to 14.7 s | 0.03 s | 0.14 to 0.23 s |
| The same, until `/readyz` | 14.1 to 16.0 s | 0.28 s | 1.6 to 1.9 s |
| A validator's memory then | 370 MB | 164 MB | 1,322 MB |

A second series, with the machine overloaded sixfold, gave 16 to 57 ms for `transfer` and 0.33 to 0.49 s for a restart.
The first start on a folder from 0.4.0 took 5.7 s. What still grows with the accounts is reading them all. With 20 million, `audit` takes 31 s and 3 GB,
and a statement for a member with 5 million accounts takes 19 s. Validators' limit on reads sets both times.
