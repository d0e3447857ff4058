# An undone payment was called settled on a stream

**Found by** a model that tested the clients behind a lying proxy.

**How it showed.** After an accepted loss, each rerun of an undone transfer said `settled`, and nothing was paid. The payer's own validator replayed the old receipt.

**Cause.** A stream keeps the certificates that it has proved. The first answer taught the client the recovery, it asked again, and the liar sent the inclusion alone. That was
checked against the kept certificate, and there was no further news to raise a doubt. Python already forgot its certificates.

**Fix.** On a chain that has had a recovery, a streamed receipt counts only if its header is still among those that the client has proved. Otherwise it is asked for whole.
That also covers answers of a file's later parts, which were checked before the news and read after it.

**Test.** `a_streams_certificates_prove_nothing_once_a_recovery_has_given_their_blocks_up`. The fix costs a comparison of headers for each receipt, after a recovery only.
