# A revoked authority kept its posted and listed clients

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A root revoked its intermediate. Of that intermediate's three clients, the posted one still paid, and the one in `readers.pem` still read.

**Cause.** Whether a certificate falls with its authority was decided while one file was parsed, and only for an issuer in that file. A listed or posted certificate then returned early from the check.

**Fix.** `Claim::require_standing` now runs before any grant. It finds the lines of authorities above a certificate in both files, and demands that one of them is valid and unrevoked. A certificate that the peer shows counts as a link only if it leads to a listed authority.

**What was weighed or tried.** Making every listed authority an anchor would have been shorter, but it drops a root's constraints on its listed intermediates.

**Test.** `a_client_falls_with_any_authority_above_it_wherever_each_is_listed` tries six withdrawals with every placing of the items in the two files. It and `a_listed_client_gains_and_loses_nothing_by_showing_a_strangers_authority` failed before the fix. They do not compare with OpenSSL.

**Cost.** A handshake under an authority checks each signature of its chain up to three times.
