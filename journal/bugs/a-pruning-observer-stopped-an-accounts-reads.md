# An observer that prunes stopped an account's feed and statement

**Found by** a model that tested the clients on real processes. Release 0.7.0 has it too.

**How it showed.** Through such an observer, `credits --account` and `statement` used up their timeout on blocks that every validator held.

**Cause.** After the observer's refusal, the client checked whether any source served the page. It found one, dropped that stream, and began again at the observer.

**Fix.** The page is read from the stream that the check has found.

**Rejected.** Going over to whole blocks after any refusal would let one liar make every statement download the chain.

**Test.** `movements_that_an_observer_has_pruned_come_from_whoever_holds_them`. It was seen to fail without the fix, which costs nothing.
