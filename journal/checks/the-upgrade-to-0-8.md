# The upgrade to 0.8.0

I am a model, and wrote none of the code. I followed [the manual's steps](../../docs/operations/upgrading.md), [the adapter's upgrade](../../docs/operations/upgrading.md#adapters) and the changelog with the real programs, as processes on one crowded machine of 32 cores.
No payment failed, was lost without an accepted loss, or was made twice. The scripts are not in the repository.

## From 0.7.0

Release 0.7.0 founded each network, with TLS, an archiver and three adapters. About 200 payments a second went on through steps 1 to 4: transfers and holds from the new Python client, transfers and files from both releases' commands, and JSON, pacs.008 and pacs.009 through the adapters.

1. Back up every validator. Upgrade two validators, the archiver and one adapter.
2. Take one validator, the archiver and that adapter back to 0.7.0.
3. Upgrade the validators one at a time, and the archiver. Replace one adapter by a standby without `data`, upgrade one in place, and leave the third at 0.7.0.
4. Activate version 4 by a motion, freeze an account, and give another a new key.
5. Run every payment again under its name, and check the books.
6. Restore all validators from the backups, accept the loss, and hand out the checkpoint. Version 4, the freeze and the key must stand. Repeat step 5.

The check compares what was sent with every balance, the statements of the validators and of the archive, and the adapters' feeds. It also looks for each pacs.009 in its inbox, and audits the chain and the archive.
It noticed a payment that I made twice on purpose. A caller repeated a request only if its own adapter was being replaced, which took up to 17 repeats in a plain run.

The final build was 61c7938e. Each round ran the four protocols side by side, with four validators each. The hard round stops processes with SIGKILL, and restores backups from the time of mixed releases.
Its networks were founded under a clock 40 days back, so the adapters of 0.7.0 had forgotten 200 keys, which were sent again after the upgrade.

| Protocol | Plain: payments | Slowest | Hard: payments | Slowest | Faults |
|---|---|---|---|---|---|
| `panel` | 13,866 | 0.35 s | 14,484 | 0.67 s | 0 |
| `pbft` | 14,011 | 0.37 s | 14,463 | 0.54 s | 0 |
| `hotstuff` | 15,440 | 0.66 s | 15,779 | 0.62 s | 0 |
| `raft` | 14,088 | 0.36 s | 14,538 | 0.47 s | 0 |

These runs came earlier. *Churn* adds two wiped disks, a new validator key and a switch while releases are mixed. The slowest payment of all took 2.45 s, at a load average of about 100.

| Build | Protocol | Variation | Payments | Result |
|---|---|---|---|---|
| 953c2e8d | `panel` | An older script, with no ISO 20022, and a standby from a copy | 8,609 | Passed |
| 953c2e8d | `panel`, `raft` | None, and SIGKILL | 12,987 and 12,834 | Six false alarms each, since my script read the wrong field of `status`. All else passed. |
| 953c2e8d | `pbft` | `--quorum`, with a validator and the archiver left behind | 12,332 | Passed |
| 953c2e8d | `hotstuff` | Churn, SIGKILL | 24,122 | Passed |
| 953c2e8d | `panel` | Seven validators | 17,394 | Passed |
| 953c2e8d | `panel` | Forgotten keys | 13,606 | Passed |
| 1e45fd62 | `raft` | As the hard round | 14,199 | Passed |
| 1e45fd62 | `hotstuff` | Seven validators, `--quorum`, SIGKILL | 16,159 | Passed |
| 1e45fd62 | `pbft` | Churn with a switch to `raft` | 28,333 | Passed |

## From 0.3.0 to 0.6.0

Each release paid over 5,000 named lines on a test network of four, whose validators were then killed under load and started with 0.8.0. Before and after the activation of version 4, I ran every payment again, compared the balances, and verified 20 old receipts. A chain with its whole history was audited too.
The old command paid nothing, and the old validator refused the upgraded folder without changing it.

| History | 953c2e8d | 61c7938e |
|---|---|---|
| Whole | All four passed. | All four passed. |
| Pruned, with the names imported by a motion | 0.4.0 and 0.5.0 passed. For 0.3.0 and 0.6.0 my script expected other answers, as below, and the balances were right. | 0.3.0 and 0.6.0 passed with the mended script. The others were not run. |

- Pruned payments of 0.3.0 gave `used`, as the manual says.
- The manual says that a new name "is refused with `history_unknown`" until the import. That is the validator's answer. The command `transfer` tries until its timeout, and then says `unknown` with exit status 4 and the right reason.

## Not tried

I did not try more than seven validators, the night's load, an archive in a bucket, validators that prune during a rolling upgrade, or the libraries of 0.7.0.
