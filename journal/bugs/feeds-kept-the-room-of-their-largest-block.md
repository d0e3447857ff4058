# Feeds kept the room of their largest block

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** Forty-eight `credits` followed one validator through three seconds of full blocks. A third of them ended with `busy`, and long
afterwards the validator still refused to serve a block of 449 kB.

**Cause.** The gRPC library keeps the buffer of a stream's largest message for as long as the stream lasts, and the stream was rightly charged for it.
Each stream also read up to two replies ahead of its client.

**Fix.** All streams of history frame their own messages, so their bytes are freed and uncharged once they have left. While over a quarter of the room
is in use, a stream reads on only then. The same case now ends with all 48 feeds running.

**Test.** `feeds.rs` in `crates/settlement/gateway/tests/api`.

**What remains.** Followers do not share a block's bytes. Many that are slow to take a large block can still overdraw the room for that while, and some
then lose their connections and must open them again.
