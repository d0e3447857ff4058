# Old names from peers

**Problem.** Release 0.4.0 had each validator copy the names of version 1 from its own history, and took a name that it lacked for unused. So a name
paid again wherever a validator had a new disk, had pruned under 0.3.0, or had one wrong bit in its note, which made it remove the whole copy.
It also kept only a name's first use, so the rerun of February's wages was told that the name had other contents.

| Option | Why not |
|---|---|
| Check a peer's copy against the state root, whose hash chain runs through every name of version 1 | The chain covers each name's member and every use. Copies made by 0.4.0 have neither, and their blocks may be pruned. |
| Take only a copy that more peers vouch for than can lie | Copies differ where members pruned at different heights. After a recovery, one validator may be the last that has any. |
| Merge every peer's copy into one's own | One liar could have every validator report a payment that never happened |
| Refuse all names while no copy reaches block 1 | A network whose members all pruned under 0.3.0 could never use a name again |
| **Keep each peer's copy apart, with the peers that vouch for it. One word refuses a name, and more than can lie report it.** | |

Equal copies are fetched once. In the usual case the second peer of four, or the seventeenth of 49, confirms the first one's copy, and nothing more is asked.
The state's count of the names bounds a copy's size and the time allowed for it. If that count is zero, nothing is fetched.

A validator does not store that it has heard enough. One whose copy is not whole asks again at each start, and so refuses names for 5 s or more if a peer is down.

**Reruns.** Every use is kept, and a rerun gets the newest with its own contents. Where a client hears `used` from enough validators, it asks all the rest
once, since one of them may hold the receipt. It does the same for `conflict` on a network that began in version 1.

**What is left.**

- If all that know a name are silent while a majority with lesser copies answers, that name can pay again until one of them is heard.
- Where no copy reaches block 1, a liar can list names that it expects to be used. Each then gets `unknown` with the liar's number, and never a false result.
  A liar that sends slowly can delay names at a starting validator by its allowance for each of two rounds: 5 s and 0.6 ms a name, and then twice that.
- A later use that 0.4.0 did not copy is lost if every validator has pruned its block. Its rerun is a `conflict`, and pays nothing.
- The check is at the door, so a lying validator can still have a rerun ordered that its payer has signed.
