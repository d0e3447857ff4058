# One bank's return used up another's

**Found by** a model that tried the adapter's fixes on real processes.

**How it shows.** A pays B, and B passes the UETR on to C at the same member. C gets a new account and returns the payment. B's first return to A then gets `AM09`.

**Cause.** [An earlier fix](a-return-after-a-new-account.md) counted a return from a new account against every payment with its tag.

**Fix.** Before it refuses a return, the adapter finds the original of each such return by its message, and leaves out those of other payments. If a return whose message cannot be had decides the matter, the answer is `PDNG`.

**Test.** `a_return_counts_only_against_the_payment_between_its_own_banks` failed before the fix.

**Cost.** A refusal may first ask another adapter for a message.
