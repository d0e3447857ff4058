# Version 5 for payers and issuers

A model that wrote none of it read and tried the rules for fences, returning keys, holds' labels, deals' ends and former issuers. Each fault below was seen before its fix, in a test or on processes.

## Found and fixed

- **Two validators could compute different state.** A validator skips the look-up of a key's memos if no key has returned lately, and a restart moves that bound to the newest block. The bound covered a key's return, but not a later
  loss of that key. After a recovery the book forgets an account's keys, so the key could be given again without a new memo. Within a minute of that, a restarted validator called a payment `Fenced` which the others included.
  A loss that is later than the return no longer counts, so the bound now covers all that the rule reads.
- **Damage made a validator panic.** The rule for former issuers reads the disk during an execution, and the fetch before it could not follow notes that were still in memory. A complete fetch was considered, but a replay fetches
  before earlier lists have run. So an execution can now fail as a fetch can, and the validator mends its names in the usual way. That also removed the second reading. A test fails each read in turn.
- **A list of former issuers that lacked one let a name issue twice, for good.** Lists were written into the chain of appointments, whose notes never change. They now fill slots of their own, so a later list adds to the first.
- **A long list let an issuer slow every validator down.** Each issue made 13 reads for each of up to 2,000 accounts. A currency's lists now hold 32. An issuer that fills them with wrong accounts cannot mend that.
- **The JSON of a fence changed its type after a loss.** It is now always a string. A number beside a new field was the other choice, but the guide's script of 0.8.0 would then have stopped after a loss, and it works with a string.
- **A shared key from before version 5 revived what was signed with it.** On an upgraded network, every move to a key with a raised fence now ends what was signed before. A first try did that on all networks, and an
  existing test refused it: ids have whole milliseconds, so a payer with a slow clock is `expired` until the next block. Upgraded networks pay that price after such a move.

A stale service can still sign anew after such a key is back. Barring every move to a key with a raised fence would stop that, but nobody could then move an account to a running adapter. It is a known issue.

The changelog said that a key with a raised fence never returns. It can after a recovery, which ends all earlier submissions, and the manual now says so.

## Tried without a find

A network of the real 0.8.0 had tagged holds, a half-joined deal, an issue and a raised fence. It was rolled to this release, and activated version 5.

- Both releases' commands answered holds of both versions, paid behind the old fence, and finished the deal. A bare accept ended a tagged hold of version 4, and was `unknown_hold` for one of version 5.
- 30,000 holds with all labels expired at once while one validator was killed. All were released in 2.4 s. A validator on an empty disk caught up, the command of 0.8.0 read the statement and verified a release, and the audit was clean.
- A loss undid an accept and a raise. The hold was accepted again, both earlier fences were `expired`, and a new one paid.

One submission that issues in two currencies under two new issuers is refused, and now has a test. So has the height that an overtaken accept reports. Neither test was run against the code from before its fix.

## Speed and size

The example `speed` ran the night's tagged payments, holds and accepts among 100,000 accounts, in a development build on a crowded machine.

| | Version 4 | Version 5 |
|---|---|---|
| Instructions for a proposal of 1,250, by `callgrind` over 160 proposals | 26.17 million | 26.34 million |
| Allocations in that run | 1.27 million | 1.14 million |
| Cores at 100,000 a second, in four pairs of runs | 0.64, 0.43, 0.49, 0.49 | 0.68, 0.56, 0.67, 0.64 |
| Resident memory after 100 s | 1,057 MB | 1,095 MB |

The work is the same, but version 5 took 7 to 37% longer in every pair. A profile of the last pair gave the labels about 2%, and showed unchanged code, such as the load's generator, to be as much slower. So the cause
may be the crowded machine or further misses of the cache. It has not been traced, and needs a release build on a quiet machine.

The limit of 24 million holds was not reached on processes. A proposal releases at most 512 whatever the backlog, which is 68 KB with labels, and a snapshot's pieces keep their size. Labels add up to 2.6 GB to the ledger's memory. A whole
window of releases is 279 MB where it was 101 MB, and a mender or an observer may hold that much for one commit.

## The changed tests

They are as strict as before, or stricter. The two tests of a standby now ask for an exact answer, so one run is enough. They no longer bring the key back, since the ledger refuses that, and the ledger's own tests cover the return.
The test of a payer who asks by an accept's id takes `unknown` in that id's first minute, which is the true answer.

## Not tried

Damage was injected into the ledger alone, and not on a process. No adapter was run against a key from before version 5, and no command of 0.8.0 against a pruned hold.
