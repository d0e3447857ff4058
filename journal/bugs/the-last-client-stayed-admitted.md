# Removing the only client left it admitted

**Found by** a model that followed the runbook for a leaked client key, on a validator fresh from `init`. Another saw that a byte-order mark, an indented
certificate or a missing line break loses a client in silence. A third saw that a lost machine's certificate stays admitted.

**Cause.** A file without a certificate counted as unusable, and an unusable change leaves the old list in force. The parser looked for a certificate only at the start of a line.
The runbook only added certificates.

**Fix.** A list without certificates admits nobody, at a start too, and is logged. Marks and indentation are taken off before the list is parsed. The runbook
removes the lost machine's.

**A wrong first fix.** The `pem` crate finds a certificate wherever it begins. A testing model commented one out with `#`, which made the file unusable: the client stayed admitted, and the validator could not start.

**Cost.** A wrong file in place of `clients.pem` now shuts every client out, where it used to be refused.

**Test.** `the_only_client_is_shut_out_and_is_admitted_again_however_the_list_is_saved`.
