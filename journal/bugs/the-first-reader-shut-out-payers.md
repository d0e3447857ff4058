# Listing the first reader shut out unrelated payers

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Listed and posted clients whose certificates name only `serverAuth` were refused once `readers.pem` held anyone.

**Cause.** The role was read from the kind of error that the readers' list gave, and the path builder checks a purpose before it looks for an issuer.

**Fix.** `TrustList::covers` decides the role, and only that role's list then judges the client. This replaced three nested checks.

**What was weighed or tried.** The first version took a certificate with its issuer's name for a root, and so refused such a reader. An existing test of the gateway caught that.

**Test.** `an_unrelated_reader_changes_nothing_for_a_listed_writer` failed before the fix.

**Cost.** None.
