# Copying the former leader's backup crawled

**Found by** a tester, a model, on real processes of release 0.9.0. Release 0.8.0 does not have it.

**How it showed.** Seven validators went back to backups, and the former leader's had 200 more blocks. The others copied about two a second, so `recover submit` ended in `unknown`, and the stall lasted 78 s.

**Cause.** A laggard took a certificate's signers for holders of its batches, although they had lost them. They seemed enough to spare the busy proposer, which was the only true holder. So each batch first waited out two requests in vain.

**Fix.** Once a proposal is final and some peer has reached it, a signer that votes no more counts as a holder only if it says that it has reached it too. Voters count as before, so one liar's claim does not make it the only source.

**Test.** `empty_disks_copy_the_former_leaders_blocks_without_asking_each_other`, in the simulator, fails without the fix. The tester's script now recovers in 9 s.
