# A paid job was called `unauthorised`

**Found by** two models, one testing the payer's commands and one testing the clients beside a liar.

**How it showed.** After its account had a new key, the rerun of a paid job exited with 1. And one lying validator could choose which key
signed for each payer, so that lines were `unauthorised` on every run.

**Cause.** Keys were checked before the name was looked up, and on one validator's word. A refusal of one copy of a part was reported as the
result of its lines.

**Fix.** The name is looked up first, and only payers with lines left need keys. A job that lacks one still reports what is final. Keys are
read from more validators than can lie. A line that is in no block is `conflict` for good, or else `unknown` or `not_sent`.

**Test.** `a_job_reports_what_it_has_paid_although_its_key_has_been_replaced` and `one_validator_cannot_say_which_keys_a_file_needs`.

**Cost.** 17 of 49 validators are asked for the payers' keys, where one was.
