# The bytes of version 3

**Problem.** Release 0.6.0 listed nine wrong answers, and another reading found six more. In nearly all of them, a fact that decides where
money goes was neither signed nor under the state root. Version 3 signs those facts, and adds the operations that banks need. This entry
records the choices of encoding. The rejected options were worked out on paper, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Telling version 3 from the old bytes | The byte after the id. It used to be 0 or 1, and is now 3. | Decoding by the epoch's version. Batches, receipts and clients' stored bytes are decoded where no epoch is at hand. |
| Signing the generation | Its first 8 bytes, in the content. A plain transfer grows from 138 to 147 bytes. | All 32 bytes, which add a quarter to each transfer. The generation as the signature's scope, which adds nothing, but makes old bytes look forged, although they must still get their receipt. |
| Optional terms | One byte of flags | Borsh's options, which take a byte for each absent field |
| New operations | Every line is a `Transfer` with an operation. An accept repeats the hold's payer, payee and amount. | An accept that holds only the hold's id. Receipts, statements and old balances would then need the block of the hold, which may be pruned. |
| The issuer | An account. Issuing and redeeming are then lines, and get names, links, tags and statements with no further code. | A key in the currency's record, with orders of its own |
| Freeing expired holds | Entries that the ledger appends after a proposal's submissions | Entries before them, which move every submission's place. Submissions by validators, which need a rota, and which liars can withhold. |
| A receipt of one line | A salted tree of lines below the entry, only for submissions with several lines | A tree without salts. A payee could guess its neighbour's line from the hash. |

Two generations with the same first 8 bytes would let a payment of one settle in the other, within its minute. Finding such a pair takes about
2^64 hashes between a loss and its recovery, and a quorum of members must then approve that decision.

## What went wrong

- The first tree of lines hashed each line alone, and the whole submission once more. Its bytes were changed so that lines share the SIMD lanes.
- The bytes landed before the ledger's rules, so that several areas could be written at once. For a while, old bytes with a new kind of name could
  be encoded but not decoded. A test's fixture waited for such a submission without a bound, and took all the machine's memory.

## What is left

`crates/types` still holds both the chain's types and those of payments, and the crates under `consensus/` depend on it. `Batch` decodes
submissions, and a stored `Execution` holds outcomes with no length before them, so the split needs more than moving files.
`scripts/check-layers.sh` forbids only dependencies on `settlement/` and `testing/`.
