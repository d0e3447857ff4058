# An invoice that a retry had paid was reported as unpaid

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** After `--retry` had paid a mended invoice, the mended command said `conflict` and advised a new name. Once the account had a new key, the first command showed only its refusal, and the retry said `unauthorised`.

**Cause.** Only one path of one command looked for `NAME+refused`.

**Fix.** `NameFamily` reads a name with its claim, its retry and its rest. The library's `conflict` names a retry if there is one, and so does every path of the commands that shows an old refusal. A retry follows its tries before it complains of the key.

**Test.** `no_answer_about_a_refused_invoice_leaves_out_the_retry_that_has_paid_it`. It was seen to fail with the program of 0.7.0.

**Cost.** A conflict takes one more read.

**What is left.** The results of a list's rerun, and of the libraries' `pay` and `payment`, are those of the first try, as their documents say.
