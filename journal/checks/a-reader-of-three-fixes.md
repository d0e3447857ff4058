# A reader of three fixes

A model that had written none of e89dfeb, f48dbaf and 33564dc tried them as a user, on networks of four real processes, with the command and
the Python client of 0.4.0. It found no double payment, and no receipt that was undone without an option.

| Tried | Seen | Now |
|---|---|---|
| Two machines put back from the same images twice, with `--accept-loss` each time | The option was dropped, since the loss "took a liar". Both recoveries began one era, so **an undone receipt verified under the second one's checkpoint**. | The decision accepts loss whenever the option is given and a loss is not ruled out |
| `show --receipt` refuses, and the proposer follows its advice | The same cause gave the same decision again | The same cure |
| 0.4.0's Python example, run again after its block was pruned | **`Refused` for a payment that had settled**, where 0.4.0 gave its first result | A look-up without a job is refused only for an unused part. The old `submit` still begins no job. |
| `recover show` with a receipt whose block is pruned | "Its payments would be undone", and advice to accept a loss | The handoffs judge such a receipt |
| `recover submit --receipt`, after a recovery that undid that receipt | Exit 0. By reading, one liar's word that it had sealed the decision also switched the check off. | Both are refused |
| 40 amounts with a comma, space or other mark | `250,000` with an invisible mark after the comma paid 250 | Refused |
| `0,250,17,rent,4711` under `from,amount,to,reference,invoice no` | Refused, as if `250,17,rent` could be an amount | Paid |
| A hidden seal under `panel`, `hotstuff` and `raft` | Refused without an option. After `--trust-answers`, the checkpoint, `credits`, a rerun and a survivor were all right. | |
| 0.4.0's `--only-refused` under three names, before and after 0.5.0's | The line was paid once | |

## What is left

- `10,50/2027`, `250,000.5.1` and `250,OOO` pay the part before the comma. Their second cells look like dates or a word.
- Of 29 ordinary references, 9 need quotation marks, semicolons or `--expect-total`, such as `4711`, `5 Jan 2027` and `3M Company`.
- Two recoveries on one base that both use `--trust-answers` still begin one era, so a receipt that the second undoes verifies under its checkpoint.
  That takes a liar and the option, and the receipt itself refuses the second decision. An era for every decision would end the joining of split ones.

## The changed tests

No test of a refusal became weaker. The tests of ordinary files did, by design: `4711`, `3fa94c`, `-x` and `=b` no longer have to pay unquoted.
The seeded mix gave `--accept-loss` to every recovery, and relied on its being dropped. It now tries `--trust-answers` first, which drafts the same decisions as before.
