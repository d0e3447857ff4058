# A second reading before 0.9.0

A model that wrote none of these changes read them. It ran nothing, so every verdict rests on reading alone.

## The checker

These are the changes from c05d11eb to 42eea020, which [the check of the promises](the-promises-of-0-9.md) describes.

| Change | Verdict |
|---|---|
| A failed read in a stall can be `KNOWN`. | It is looser than before, in the known issue's situation only: so many members lack their file `epochs` that no quorum has it. With a quorum of those files, the read is judged as before. **It is a little wider than the issue in its symptom.** It takes any exit status 3 and does not ask for the cause, so a second bug with that status would pass in such a stall. A crash or another status would not. |
| The operators lift restrictions at the end. | As strict. They lift only those of the two members whose accounts the closing payment uses, and that payment must still settle. |
| A planted claim chooses a payer without a true one. | Right. Beside a true first claim the chain was lawful, so the judge had nothing to catch. |
| The followers go on until the run ends. | As strict. Each validator still has 60 s to give its whole chain back. |
| The sampler no longer draws from the seed. | As strict, since it samples as often. A seed now gives other faults than it did before. |
| Salts, long lists and bare balances are checked. | Stricter. Of a long list, only the first 22 answers at most are judged. |

## A verdict that lapses

A leader [stops counting as misplaced](../bugs/a-verdict-that-no-survey-could-revise.md) once no map could be drawn for 2 s. **Liars can use that to keep a badly placed leader, but not to fork or stall the network.**

- A map needs a quorum of fit validators. So 16 liars of 49 prevent it only if one honest validator is down or counts as unfit too, as a late leader does for 60 s.
- They can then clear the verdict by seeming unfit for a little over 2 s, and the patience begins again. Under load a leader has 30 s more, so they need to do that only about twice a minute. Before, such a verdict stood.
- A lapse also lets the next transferee be spared again, although no leader was found well placed. The comment on `spared_until` says otherwise.
- They gain little, since they could already prevent the first verdict in the same way. The complaints about a late, absent or convicted leader do not use this verdict, and neither does the backstop. So the bound on delay is the same.

No test has liars do this. Only the seed that found the bug tests the fix.

## Two fixes and their tests

| Change | Verdict |
|---|---|
| [The blocks of an accepted gap](promise-s11-beside-0-8.md) are waited for while a source gives them. | Sound, and its test asserts both the answer and the balance. A running adapter asks again only once a minute, as in 0.8.0, so a key from the gap can still pay twice in the minute after a source returns. **Promise S11 does not mention that minute.** |
| [`recover submit` lets some validators copy first.](three-tests-that-had-got-looser.md#sole_holders) | Sound. It changes only who gets the decision when. A liar that claims to lack blocks costs 10 s at most, and at most a quarter of the timeout. |
| `known_bug_nobody_notices…` reads three times. | Stricter. Its two new assertions cannot pass for the expected panic. |
