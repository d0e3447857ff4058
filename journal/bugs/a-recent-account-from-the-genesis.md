# A recent account could be of any age

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** At height 501, `recent_account` gave a new client the opening balance.

**Cause.** It asked for a height near the highest that this client had proved.

**Fix.** It asks for the source's own newest height, which it remembers for half a second.

**Test.** `a_recent_state_is_recent_to_a_new_client_too`. It was seen to fail without the fix.

**Cost.** It takes one more round trip at most twice a second. So may the adapter's first look at an account.
