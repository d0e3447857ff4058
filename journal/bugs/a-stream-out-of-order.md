# A stream out of order

> Superseded by [Order as a signed dependency](../decisions/order-as-a-signed-dependency.md).

**Found by** two models: one that checked a record of clients' requests against the promises, and one that tested the clients.

**How it showed.** Payments on one `SubmitStream` were ordered out of turn, so one that passed on another's money failed for good. It took a validator that was a moment behind,
half a second of lost packets, or no link to the leader.

**Causes.** There were two. A submission that looked like junk in a stale state was set aside and came back on a new stream, while its own went on.
And the leader queued an origin's batches as they arrived, or by their hashes if it fetched them.

**Fix at the door.** A suspect holds its stream until the verdict, and a cleared one is put back in its place. An order holds its stream until it is answered.
Otherwise a payment from the account that the order opens would be judged, and refused, before the order was in a block.

**Fix between validators.** A batch carries its number and the id of the one before it. The pool sorts by the first, and the leader waits for the second.
A validator reports a batch as overdue only with the one before it, so the leader never comes to owe a batch whose predecessor it cannot fetch.

**What failed.** Waiting for each batch to commit before cutting the next needs no change on the wire, but adds a commit's time to most payments of a busy stream, so it was not built.
A leader that waits without limit can be deposed by an origin that names a batch which never comes. At first the rule for reports left out batches in quarantine, and an origin whose batches had to be fetched is put there.

**A bug in the fix.** That testing model also found the rule for reports quadratic in a peer's queue. One liar with 16,000 ranked batches kept every consensus thread busy. It now uses a set.
Two more searches of a whole queue went with it: for the next batch to propose, and for the rank of a fetched one.

**What remains.** A batch that a quorum has reported waits one round trip for its predecessor. If every holder that the leader asks takes longer than that, it goes first. Any liar that is sent a batch can put its signed submissions into batches of its own,
and a later testing model did so. `a_liar_that_batches_anothers_submission_again_does_not_put_it_ahead` shows it, and is expected to fail.

**Why no rule can stop that liar.** Take two runs. In the first, a client streams *a* and then *b*, and the liar passes on *b* while *a* is slow. In the second, the client has signed only *b*, with the same bytes, and
has given it to the liar, which is honest this time. Until *a* arrives, the other validators see the same in both. In the second they must order *b*, so they do in the first. If the stream's own validator is the liar, that
settles it. If it is honest, it can still hide *b* until *a* is ordered, which leaves a stream one submission for each commit, about seven a second. Its word that *a* comes first is no help: it can be late too, and a
liar could give it for an *a* that never comes.

Ordering a hash of each batch first, and showing it later, does not escape this. Once *b* is shown and *a* is slow, the others see what they would if a liar had put the hash of an *a* that does not exist before
a *b* that it was given. Either they wait for *a*, and any liar can hold up a payment that its client has long since given to honest validators, or at some time they do not.

So the order must be in the signed bytes. The parts of a name have it there, and keep it. Having it without a name, or across payers, takes a new kind of submission that names the one before: an id has no room for
that one's payer and id. Programs would have to sign it, so it would mend no stream that exists, and earlier clients could not read its blocks.

**Could the libraries keep the order?** A second model checked that. The promise is made to programs that use `SubmitStream` themselves, and no library stands between those and the liar. The libraries' `submit`
promises no order among calls that run at once, and sends copies to other validators in any order. A caller that awaits one receipt before the next `submit` has its order among liars already, as has `submit_in_order`.

**An attempt to hold back only what depends.** A third model tried the least that stops the harm: a payment waits only while its payer lacks the money without a credit that is still open. In a program on the Python client,
an empty account passed on 200 credits, among four validators with the delays of `wan5.toml`. As one stream that took 0.34 s, and with the hold 35.9 s. No rule can hold less, since by the argument above a payment that a liar has seen can be
ordered at once. In the door it would also hold all else on that stream, and an honest payer's ids would expire after about 330 such payments, with no liar anywhere. Nor would it help where the stream's own validator lies.
It was not kept. A caller that needs the order among liars can await the receipt, at the same price.

**Tests.** `order.rs` in the simulator, of which two fail without the ranks, and two in `gateway/tests/api/submit.rs`.

**Cost.** Up to 45 bytes with each batch. A lost batch holds up its origin's later ones until it is fetched or sent again, for up to a second. A suspect holds up its stream for a round trip, and an order for a commit.
