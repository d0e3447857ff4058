# Refused lines were paid by the commands of two releases

**Found by** a model that reread the known bugs, and ran this one with real builds.

**How it showed.** Release 0.4.0's `--only-refused` paid a new job's refused line under a name of its own, and the new command paid it
again.

**Cause.** Names cannot be listed, so neither command can find the other's run.

**Fix.** Validators refuse the old command's first request, a look-up of an unused name without a job, as
[claiming-a-name.md](../decisions/claiming-a-name.md) tells.

**What failed.** At first that bound every caller. It broke the Python client of 0.5.0, whose `receipt` makes the same request, and every
program that follows that release's page on the API. The new client also refused validators of 0.5.0. The rule now binds only callers that
use the command's gRPC library, and the client accepts any validator.

**Test.** `release_0_4_can_look_up_a_first_result_but_no_name_that_one_of_its_payers_has_not_used`.

**Cost.** Rust programs that were built with 0.5.0 send the same bytes as 0.4.0, so their `first_uses` of an unused name is refused until
they are built again.
