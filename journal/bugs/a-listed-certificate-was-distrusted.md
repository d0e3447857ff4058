# A listed certificate was distrusted in silence

A model that tested release 0.7.0 on real processes found this. With the payee's own certificate in the directory, payments settled, no
message was delivered, and nothing said why.

## The cause

The file served only as a list of authorities, and the courier dropped every error.

## The fix

A certificate that is itself in the file needs no issuer. Its dates and its name are still checked. The log gets each new reason for which
an adapter cannot be reached.

## The test

`adapter::iso_delivery::the_directory_may_list_an_adapters_own_certificate` in the `paying` tests shows it. It was seen to fail with the
program of 0.7.0 in the place of the new one.
