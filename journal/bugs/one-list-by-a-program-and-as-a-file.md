# One list was paid by a program, and again as a file

> Superseded by [Names that count lines](../decisions/names-that-count-lines.md).

**Found by** a model that tested the clients and the command together.

**How it showed.** A program paid two accounts' transfers as one named submission. `submit` of the same list under that name paid the second
account's line again.

**Cause.** Both make the same digest, but the ledger keeps the name only for the first payer. A use with the job's own digest and another
number of lines was neither a result nor a conflict.

**Fix.** A use that holds the whole list is the job's result. Any other use that is not one of the job's parts is a conflict.

**Test.** `a_list_that_a_program_has_paid_as_one_submission_is_not_paid_again_as_a_file`.

**What failed.** That held only in turn. A model that tested the fix started both at once, and the program's submission landed between the
look-up and the payments. So where one key could send the whole list, the first payer now goes alone, and the others only if the name was free there.

**Cost.** One more commit for a list of up to 2,000 lines whose several payers share a key.

**The ledger's part.** A different list without the program's first payer still paid under that name. Under the [revised rules](../decisions/revising-the-ledgers-rules.md) the book gets a record for each further payer,
which that payer's quota pays for. A payer that first appears in a later part gives part 0 too, since another job would begin there. The tests are
`a_name_that_a_program_has_used_for_several_payers_binds_each_of_them` and those in the ledger's `revision.rs`.

**Wrong guesses.** Repeating the result for each payer could make 12 MB of one submission. An empty result reads as `settled` in the commands of 0.5.0. So the record has none, which they report as `used`.
Serving the receipt under a further payer would need clients to accept it, and a liar could then answer for one use of a name with another from before the revision.

**Its cost.** A look-up and about 70 bytes for each further payer. A program can no longer spread one payer over two submissions with the same label and part, even within one job. Allowing that would let
one list pay twice if it were cut in two ways.

Names that were used so under an earlier release have [a fix of their own](further-payers-of-earlier-releases.md).
