# One list was paid by a program, and again as a file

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

**What is left.** A different list without the program's first payer still pays under that name, since the ledger has it for no other payer.
Mending that takes a new ledger version.
