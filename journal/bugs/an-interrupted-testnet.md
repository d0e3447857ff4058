# An interrupted `testnet` left a folder that it could not use

**Found by** a model that tested the payer's commands on real processes.

**How it showed.** After Ctrl-C during the first start, each later one said that a validator was set up already.

**Cause.** The genesis is written last, and was the only sign of a network.

**Fix.** The network is written into a draft folder and then moved up, and signals are caught before that. A later run removes only the
draft.

**Test.** `a_folder_whose_writing_was_cut_short_is_written_again`.

**Cost.** Ctrl-C takes effect once the folder is written.
