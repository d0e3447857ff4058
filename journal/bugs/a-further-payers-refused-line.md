# A further payer's refused line could not be sent again

**Found by** the model that made [a name bind each payer](one-list-by-a-program-and-as-a-file.md).

**How it showed.** A program had paid a list as one submission. `--only-refused` sent nothing if a refused line was not the first payer's.

**Cause.** The chain keeps such a list's result with the first payer alone, and the command looked only at the line's own.

**Fix.** It finds the first payer among the file's lines, by the submission's id, and holds the line against that result. The line's own payer must have the name from the same block and job.

**What I weighed.** A result does not say whose each line was, so a line whose `from` was changed could be paid once by each payer. The block would say, but may be pruned. So the new job also claims its name
from the first payer, where all such lists meet, and only one pays.

**Test.** `a_further_payers_refused_line_of_a_programs_list_is_paid_once`, the former known bug. **Cost.** The first payer's key is needed too, and one of its lines must stay in the file.
