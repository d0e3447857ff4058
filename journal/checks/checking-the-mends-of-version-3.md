# Checking the mends of version 3

[Nine finds](trying-to-pay-twice.md) were mended in a quarter of an hour, and several tests changed beside them. A model that wrote none
of that read the changes from 317f7ed6 to 245e2e74, and ran the reproducing scripts again on the later commit.

## The nine finds

Seven no longer show. The script of the ninth did not reach its case this time, but a test in `old_jobs.rs` does, and passes.
The script of the sixth still pays 200 for 100, because it repays an expired hold under a name of its own, as the manual
used to advise. No ledger can connect two such names. The manual now gives `hold place --retry`, and a test takes that through a loss.

Reading the mends showed no new way to pay twice. It showed these faults:

| Fault | Mend |
|---|---|
| A plain rerun of an expired hold exited with 1, and did not say that its retry had been placed or accepted. That is find 7 again, brought back by the mends of finds 3 and 6. | It names the retry, as the rerun of a refused transfer does. |
| `--retry` of an expired hold with another amount said that the first one "is held". The option's help allows such a change. | An expired hold stands for a refusal there too. |
| `paused` still used up the name of a submission that a program had signed itself. | See below. |
| A new client's first look for recoveries counted observers among its answers. Outdated observers could so end it before any sealer had answered. | Only validators count. No test stages this. |

**Retrying an expired hold is safe around losses.** The retry signs the generation in which it has read the expiry, so every chain that holds the retry holds the expiry too.

**Fence numbers stay as they are.** A number comes back only if a loss undoes a raise, the clock has not moved on since, and a draw of 1 in 65,536 repeats. Block time that is far ahead
stops that clock too. Putting the generation's bits into the number would also leave a chance, and would soon pass the 53 bits that `jq` keeps. The list of promises now states the condition.

**The first look is a precaution and no proof.** It waits a second at most. Beside a whole old quorum, a client whose other addresses are slower than that still believes the old chain.

## A pause uses up no name

The client used to read the currencies before each job that followed a recovery. The cause was in the ledger, which made `paused` a final outcome. It now leaves a named submission out of the block
while a currency that it touches is paused. That takes 12 lines, and the client's 60 are gone. A submission without a name still gets the final outcome, which is the quickest true answer and costs it nothing.

The price is a weaker answer. `transfer` used to send nothing and exit with 3. It now exits with 4, because a copy could settle if the pause ends within its minute. So does `deal join`, which has a name of its own making.

## The changed tests

| Change | Verdict |
|---|---|
| The drill's check for completeness ran on an empty chain, where it had run on one block. | Weaker, since an empty chain lacks everything. The test now takes out only the entries that held money. |
| The night's holds were accepted, where they had been left to expire. | Weaker, since no releases were made. Both cases now run, and both pass. |
| The first look tells a new client of a recovery. | It let `a_liar_cannot_show_a_new_client_what_a_recovery_has_undone` pass without a proof of freshness. That test now also reads while no address can tell of the recovery. Two tests in `standing.rs` now end the look before their recovery. No planted bug is in the client or is caught through it. |
| The test of an unapproved decision watched for 60 s. | No shorter watch would be as strict. It is now part of `new_machines_never_copy_a_given_up_chain`, which stages the same history and watches for 90 s anyway. |
| A pinned client says `Unknown` in place of `MaybePruned`. | As strict. It checks one more call, and the balance as before. |
| Fences must be equal, in five tests, the model and the drill's checker. | As strict, or stricter. The numbers must still differ, and a higher one is now refused too. |
| Lapsed `Upgrade` and `Import` entries may follow a kept payment. | As strict for users. Such entries change nothing, and the blocks' hashes and times are still checked. |
| A member's room is 59 holds where it was 60. | As strict. The counts are exact, and follow from the new rule for keys. |
| A later version's configuration decodes. | As strict. The demand to upgrade has moved from the decoder to `Build::require`, and is asserted there. |
| The simulator lets an outdated validator halt. | As strict. The reason must be exactly that, and the witness's chain must bear it out. |

This review changed three assertions itself. The test of a pause expects the new exit statuses, the model's workload must reach one more fate, and a statement's row has one more cell.
