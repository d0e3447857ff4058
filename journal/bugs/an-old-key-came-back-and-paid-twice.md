# An account's old key came back, and a request paid twice

**Found by** a model that tested the adapter on real processes. [The fix for a stall](a-new-account-key-stalled-an-adapter.md) had caused it.

**How it showed.** An account got a new key, and the old one back within a minute. A request that the adapter had signed with each of them paid twice. If the adapter lacked the new key, it answered 403, and paid the request by itself at its next start.

**Cause.** The adapter took every new tenure for the end of all earlier submissions. But only an account can raise its key's fence, so a tenure leaves out a key that has lost its accounts.

**Fix.** A submission that outlasts its tenure or its process is kept as a stray, in memory and in `signed.db`. Nothing is paid, refused or denied under its keys until a fence, a recovery, the index or its time shows that it has ended.
The adapter ends it at once where it can. An account can use an id only once, so the adapter signs an order with the same id under the new key. That order lapses and changes nothing.

**Tests.** `a_key_that_comes_back_pays_no_request_twice`, `a_key_that_comes_back_pays_no_request_that_was_not_found` and `a_key_that_comes_back_pays_no_request_that_was_refused` fail with the program from before the fix.

**Cost.** Without the account's new key, the requests that were under way get `unknown` for up to a minute, and only then 403.

**What is left.** A standby has neither the stray's id nor a way to raise the old fence. Release 0.7.0 has that fault too, at a standby that lists only the new key. `a_key_that_comes_back_pays_no_request_that_a_standby_has_paid` is expected to fail.
Waiting for a minute after each change of key would not do, since the first adapter signs with the old key until it is refused, which can be days later. The feed does not show such changes either.
Waiting at every start with an unused key would cover a crashed adapter, at the price of a minute's stop, but not one that is cut off and signs on.

An adapter that has lost `signed.db` knows no more than a standby, and `a_key_that_comes_back_pays_no_request_twice_after_a_lost_file_of_signings` is expected to fail.
No adapter can end the case. Bytes that it has never seen are valid again from the block that gives the key back, and can be in that very block. Before it, no account lets anybody raise that key's fence.
The ledger would have to refuse whatever was signed before an account's last change of key, and keep that time for every account.
