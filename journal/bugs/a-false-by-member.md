# A false `by_member` hid an account from its member's statement

**Found by** a model that ran the known bugs on real processes.

**How it showed.** With a genesis whose members' accounts were mixed by hand, a short form with a false `by_member` kept the fingerprint.
The statement and both clients' credits left an account out.

**Cause.** The fingerprint cannot cover that field, and clients proved only the accounts at the edges of the member's range.

**Fix.** Both clients fetch all the founding accounts, check them against the fingerprint, and hold the field against them. Otherwise it
only chooses which validator is asked first.

**Test.** `a_by_member_that_is_true_at_its_edges_hides_no_account`, and Python's `test_a_short_genesis_serves_every_call` with a stray
account.

**What failed.** Proving each payee's member as it appears needs no start, but a follower could not keep up.

**Cost.** A member's statement or feed starts by reading 43 bytes for each founding account from one validator: 86 MB for 2 million.
