# Old names from peers

> Superseded by [The upgrade to version 3, and the import of old names](upgrade-to-version-3.md).

**Problem.** Release 0.4.0 had each validator copy the names of version 1 from its own history, and took a name that it lacked for unused. So a name
paid again wherever a validator had a new disk, had pruned under 0.3.0, or had one wrong bit in its note, which made it remove the whole copy.
It also kept only a name's first use, so the rerun of February's wages was told that the name had other contents.

| Option | Why not |
|---|---|
| Check a peer's copy against the state root, whose hash chain runs through every name of version 1 | The chain covers each name's member and every use. Copies made by 0.4.0 have neither, and their blocks may be pruned. |
| Take only a copy that more peers vouch for than can lie | Copies differ where members pruned at different heights. After a recovery, one validator may be the last that has any. |
| Merge every peer's copy into one's own | One liar could have every validator report a payment that never happened |
| **Keep each peer's copy apart, with the peers that vouch for it. One word refuses a name, and more than can lie report it.** | |

Equal copies are fetched once. In the usual case the second peer of four, or the seventeenth of 49, confirms the first one's copy, and nothing more is asked.
The state's count of the names bounds a copy's size and the time allowed for it. If that count is zero, nothing is fetched.

A validator does not store that it has heard enough. One whose copy is not whole asks again at each start, and so refuses names for 5 s or more if a peer is down.

**Reruns.** Every use is kept, and a rerun gets the newest with its own contents. Where a client hears `used` from enough validators, it asks all the rest
once, since one of them may hold the receipt. It does the same for `conflict` on a network that began in version 1.

**Not knowing is not "no".** At first a validator went on once a majority had answered, or once all had and none knew more. A name then paid again if its
holders were silent, or if everybody had pruned it. Now names wait for a whole copy. A network whose members all pruned under 0.3.0 would so never use a name
again, and its operators must choose that risk with `accept_lost_names`. A version 1 that ended within a week of the genesis forgot nothing, and is exempt.

**A liar at the door.** The ledger does not know these names, so a liar that is given a signed rerun can have it ordered.

| Option | Verdict |
|---|---|
| Put the names in the ledger | Validators hold different copies, and the state root cannot check them. |
| Peers refuse a batch that holds such a name | Honest validators with different copies would disagree on a proposal, and a disk read would precede a vote. |
| **The client asks f + 1 validators, and sends no rerun** | Chosen. A named payment costs a round trip and 17 signed answers more, on such a network only. A file asks once for all its payers, and single payments [now share the question](../checks/a-third-reading.md) too. |

That left clients which skip the question. Validators now [withhold their votes](../bugs/a-forgotten-name-through-a-liar.md) as well, without refusing the batch.

**One whole copy.** At first one was enough once every peer had answered, to spare a network with one archive the setting. But "whole" is only the
sender's word. A liar that offered a copy with a page missing had a paid name taken for unused, and no operator was asked. The test
`a_liar_that_calls_a_lesser_copy_whole_has_no_name_taken_for_unused` showed it. The state's count of the names cannot expose that, since a liar can pad its
copy. It now takes f + 1 whole copies, or `accept_lost_names`. A network with one honest archive must set that, and its record still refuses every name in it.

**What is left.**

- Where no copy reaches block 1, a liar can list names that it expects to be used. Each then gets `unknown` with the liar's number, and never a false result.
  A liar that sends slowly can delay names at a starting validator by its allowance for each of two rounds: 5 s and 0.6 ms a name, and then twice that.
- A later use that 0.4.0 did not copy is lost if every validator has pruned its block. Its rerun is a `conflict`, and pays nothing.
