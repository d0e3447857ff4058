# Shortening the manual

The manual had 39,150 words by `wc -w`, without its three generated pages, against an aim of about 30,000. One pass took out 4,260, and left 34,890. **So the aim is missed.**

| Option | Verdict |
|---|---|
| Delete what another page or the generated reference says | Done. |
| Move rare cases, internals, and tables that explain a command's own output to the doc comment beside their code | Done. The page keeps the rule that a reader acts on. |
| Move the pages on old releases, or on adding a version, out of `docs/` | Not done. It would lower the count, but would not shorten anybody's reading. |
| Cut the promises, the runbooks' steps or the examples | Not done. The promises are what the checks test, an operator needs every step, and CI runs the examples. |
| Write in fragments | Not done, since that had made an earlier manual hard to follow. |

The price is that a few tables, such as ISO's reason codes and the accepted layouts of a payment file, are now found only in the source.
The pass left out the pages on performance, known issues, membership, observers and the archive, which have about 7,000 words.
