# A read took another network's word

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** With another network's observer listed, `balance --unproved` printed that network's balance.

**Cause.** Neither the request nor the reply names the network.

**Fix.** The client takes a source's word only once that source's status has named its network on the same connection. That works against release 0.7.0 too.

**Test.** `no_word_is_taken_from_another_network`. It was seen to fail without the fix.

**Cost.** The first unproved read on each connection takes one more round trip.
