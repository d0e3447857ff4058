# With a slow device, `submit` signed a long file again and again

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** At two seconds a signature, none of 66,000 lines was paid after seven minutes.

**Cause.** A payer's cuts were all signed before the first was sent, and by then that had expired.

**Fix.** Signing stops after five seconds, and what has been signed is sent. A signature that outlasts its own id ends the call.

**Test.** `the_cuts_of_a_slow_signer_are_sent_before_the_rest_is_signed`. It was seen to fail without the fix.

**Cost.** A slow device stands idle while each such group of cuts is committed.
