# A data folder's lock could outlive its owner

**Found by** a run of all tests at a load of 250, in which two tests of `validator_process` waited in vain for a validator. Forty reruns passed.

**How it showed.** Each had just set up a network, and started one of its validators at once. Neither test showed that validator's error, so the cause below is likely, but is not proved for that run.

**Cause.** Setting up takes the data folder's lock. A child that another thread is starting has a copy of the handle until it runs its program, and closing the handle does not end the lock meanwhile.
A start in that moment is refused, since the folder seems to be in use. The probe of ports had had the same fault.

**Fix.** The disk ends its lock when it is dropped. A test now prints the error of a validator that it embeds.

**Test.** `a_lock_ends_with_its_disk_although_a_child_still_has_the_handle`.
