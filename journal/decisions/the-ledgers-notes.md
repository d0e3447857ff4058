# The ledger's notes

Three checks of the client needed facts that only a block showed: which refused lines were linked, which names had issued, and who had been an issuer. Pruning made them guess.

From version 4 on, the ledger writes those facts into the book of names. Each note is a job of one cut, under a member's number that no key signs for.
So the shelf, snapshots, the archive and the agreement of witnesses all work as they do for names, and the API has no new call.

| Rejected | Why |
|---|---|
| A new field in a cut, or a new kind of `NameState` | Clients of 0.7.0 could not decode the first, and Rust programs that match the second would not compile. |
| A rule in the ledger against split groups | A retry's lines may be mended, so the ledger cannot tell which of the first try's lines each stands for. |

**Cost.** A named submission with refused groups adds one record of about 100 bytes, and five more for each group. A list that issues first makes one read.
