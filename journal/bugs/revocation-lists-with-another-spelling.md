# A revocation list was ignored for the encoding of a name

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** An authority's name was a UTF8String in its certificate and a PrintableString in its revocation list. The revoked client paid, and the validator called the list in force.

**Cause.** Names were compared by their bytes.

**Fix.** `Name` compares their text, without regard to its encoding, case or spacing. Revocation lists and the search for authorities both use it.

**What was weighed or tried.** Finding a list's authority by its signature alone would miss an intermediate that only its clients show. The library's path builder still compares bytes, so an unlisted client whose issuer is spelt differently is refused.

**Test.** `a_revocation_list_counts_however_it_writes_its_authoritys_name` failed before the fix.

**Cost.** None.
