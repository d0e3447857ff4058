# The checker learns version 5

A model that wrote none of the product taught [the checker](../../scripts/checker/README.md) version 5 from the READMEs and the manual. It read the product's code only to trace failed checks.

## What it now checks

It checks the headers' lists of suspended members and sealed blocks, the epoch that ends by itself, attestations of the era, a hold's labels in the state and in its release, and that no deal's end is forgotten.
It also checks keys that return, guarded fences, fences from before a loss, and that no member changes under `raft`. A loss must keep validator keys, retirements and the removal of an issuer. An adapter whose gap is open must pay nothing, even once all have resumed.
The options `--lost-steps` and `--relapses` put several of the operators' steps into the lost blocks, and lose again while members are suspended.

The authors' own edits held no excuse. Two were too loose. One took only the low 64 bits of a fence, so nothing tested that a loss ends it. The other trusted backups whenever it was asked to, and now checks that a key was replaced.

## What ran

Twenty long runs judged 441,018 answers under all four protocols, through 43 losses, on four debug builds from before the last fixes. Two had a liar, two pruned, and four began under 0.8.0, of which two activated version 5.
The machine's load was between 70 and 400 on 32 cores. No run showed a fork, a double payment, a wrong balance or a receipt that was lost outside an accepted loss. The judge caught all 2,122 planted lies.

## The failed checks

| Check | Cause |
|---|---|
| The network stayed stopped after a loss that kept a validator's key. | **The product.** The checker restarted that validator before `submit` had named it, as a crash would. It never copies the loss's block, since its checkpoint has retired a key that sealed it. It [has since been mended](../bugs/a-restart-during-a-rollback-that-keeps-its-key.md). The checker now follows the runbook. |
| Attestations named no era, in six runs. | Those builds lacked the rule, so this only shows that the check can fail. |
| An `ACSC`, a `conflict` and a kept key had no block, once each. | The checker. Each rested on a lost chain's last blocks, which no follower saw. |
| A second decision ended in `not_stalled`. | The checker. Two empty validators had caught up late, and had sealed the first decision. |
| Receipts named blocks from 8 to 310 beyond a lost chain's recorded end, in three runs. | The load. The followers had fallen behind, and the allowance of seven blocks stays. |
| Reading the whole chain back took over a minute, and observers took over 25 s to catch up. | Probably the load, which was about 200 or more at those times. |
| Adapters answered `unknown` for up to five minutes after recoveries. So feeds and letters came late, and a gap was not named. One standby took just over 15 s. | Probably the load. Their indexes were behind the chain, and gained slowly or not at all. A run with the same seed under less load missed only the gap's name. At a load of about 80, they came back within about 15 s of each of four recoveries. On an idle network, a new adapter read 2,182 blocks in 0.9 s, and one of 0.8.0 in 0.8 s. Nobody has compared the two on starved processors. |

## The checker's own faults

A claim without a height, about a fence, a hold, a deal or a name, now counts as `not judged` if one more block could have made it true. That takes a lost chain, and a call that ended after the followers had last caught up with it.
Messages used a fixed second for this, and now use the same bound. A kept order may be one that a client has signed and no recorded block holds. A status that times out is asked for again, and a liar has a clock.

## What it could not try

No recorded loss had a sealed block with a certified rival, or over 128 sealed blocks. It does not try issuers from before version 4, gaps of pruned blocks, `--keep-seat`, or adapters and clients of 0.8.0.
The operators do not repeat their lost orders before they resume, so promise S9 is checked as far as the suspension and what the loss keeps.

## The promises

All 60 numbered promises remain. S3, S9, S10 and O10 promise more than in 0.8.0. Three rows assume more:

- **Promise 4** excepts suspended accounts, and holds while clocks differ. That limits progress, and not safety.
- **S11** assumes that no accepted gap holds the first payment, and that the directory has a bank's history. The second was a known issue of 0.8.0, but only for amended messages. The row now asks it of every message.
- **O14** assumes a Byzantine protocol, also for the sentence that a leaver's keys count for nothing. Version 5 refuses such motions under `raft`, but version 4 and a loss still retire members there.

The wording of O14 has since been restored, and only says that version 5 refuses such changes under `raft`.

## The closing runs

After the last fix, five more runs of 130 s each judged 119,584 answers through nine losses, and no check failed. They used a development build, beside other work.
Their seeds were 941 (`panel` among seven, with an equivocator and wrong clocks), 942 (`raft` among five, with switches, pruning and an archive), 943 (`hotstuff`, with wrong clocks and new issuers),
931 (`pbft`, founded by the real 0.8.0) and 923 (losses that keep validators' keys). The judge caught all 660 lies that were planted in the third. No run had 49 validators.
