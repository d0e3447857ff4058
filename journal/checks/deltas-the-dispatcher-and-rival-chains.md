# Deltas, the dispatcher and rival chains

A model that wrote none of them read the deltas, the stages of execution, the client's new core, the rule on rival chains, `stop` and `validator promote`. It then tried them on processes.

## Found and fixed

- **Thieves could hide the honest validator from a client.** A look asked only the members of the chain that the client had followed, at the addresses that this chain gave. So thieves of three of four founding keys retired the fourth member,
  or posted one of their own addresses for it. The folder's `members.json` kept that, and every later command showed the thieves' balances although the honest validator was running. Both ways were seen in tests before the fix.
- **A read kept the thieves' answer if it came before the honest validator's handoffs.** Its proof of freshness had been checked while their keys still counted, and only a recovery or a witness's word made a read start again.
  One of those tests showed this under load, after the first fix. A proof now lapses with its era, as a word does, and the tests hold the honest validator back for a moment.
- **`validator promote` reported a success that was none.** Its order has a name, so a run that had been cut short got its first receipt again, even after the member had had a later key. It then posted its own address over that of the working validator.
  It now checks that the newest epoch lists its key.

A look now also asks each address in `network.toml` that the chain has displaced. That is so if the member has left since the checkpoint, has another address, or has posted certificates and is not connected. Such an address counts for no quorum.

| Option | Verdict |
|---|---|
| Keep no roster in the folder | A running client would still be misled, and a new one would not find members that have moved. |
| Ask those addresses, but never follow their chain | Thieves that end no epoch of their own would be believed, since the honest chain is then no rival but a continuation. |
| Ask them, but do not wait | A command ends before the reply comes. |
| **Ask them like any other address** | Chosen. |

That has two costs. A displaced address that drops packets delays a new client by a second, until `network.toml` or the checkpoint is renewed. And leavers that hold a quorum of replaced keys can now stop a running client from their old addresses,
as they always could a new one with an empty folder. A later checkpoint prevents that. A validator whose address only the roster gave can still be hidden.

## What held

The checker made nine runs of 100 to 140 s, with 125,000 answers, and no promise was broken. Of 291 starts, 98 used deltas.

| Protocol | Faults beside kills and planned stops | Starts with deltas |
|---|---|---|
| `panel` | Lost disks, a promoted disk, two losses | 8 |
| `panel` | A cut, new keys, changes of members, the overseer, a loss | 17 |
| `panel` among seven | A liar that equivocates, cuts, harmed disks, switches | 14 |
| `pbft` | An upgrade from 0.8.0, and a loss | 7 |
| `pbft` | New keys, two losses | 3 |
| `hotstuff` | A recovery, an admission, a loss | 7 |
| `hotstuff` | Going back to 0.8.0 and forward again | 14 |
| `raft` | Pruning, harmed disks, new keys, two losses | 14 |
| `raft` | Pruning, harmed disks, failed writes, switches | 14 |

The checker has no power cuts, so a script damaged deltas between a stop and a start, under the night's mix at 6,000 writes a second. In 20 restarts, a delta was cut short, emptied, partly zeroed, removed, renamed, or replaced by an earlier one.
Others came from another validator, or lay on the disk while 0.8.0 ran. Each start passed over what it could not prove, all four validators agreed, and none of 808,053 answers was wrong.

Four members that each ran `stop` twice at the same time were never down together, and the longest of 208 payments meanwhile took 206 ms.

Reading found no part of a ledger that deltas restore without the root's cover, other than what a snapshot derives too. It found no case in which the dispatcher calls a sent payment unsent, or skips a check of the old path.

## Left open

These came from reading. The first is closed below, and the others [were reproduced and closed](../decisions/a-client-refuses-rival-chains.md) too.

- The receipt of a first submission takes no proof of freshness. So thieves' receipt stands if it comes before the honest handoffs and they have shown no rival chain. A checkpoint prevents that, as it does all receipts by old keys.
- No proof covers the id of an era that a recovery of 0.6.0 or earlier began. Thieves of keys from that time could give their own era the honest one's id, and a client without a checkpoint would then not compare the two chains.
- A rival stands until its address shows otherwise. If only the members' decision clears it, and nobody showed that within half a second before the address fell silent for good, the client must be started again.

## The receipt that came before the handoffs

That gap was later reproduced as `a_receipt_by_replaced_keys_counts_for_nothing_once_the_look_shows_the_new_ones`, and closed. A receipt is now compared with the handoffs once more after the look.
The first cure compared only heights, and failed the test, since the thieves' chain was shorter than the true epoch. Thieves can date a block as they like too, so the rule also compares the submission's own id with the time at which the epoch ended.
