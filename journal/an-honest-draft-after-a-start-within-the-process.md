# An honest draft after a start within the process

**Found by** a model that tested the check of a decision's rank. **It is open, and has no test.**

`recover show` refused an unedited decision once a validator that it names had mended a block and started again. Such a start keeps its id and resets its uptime, so the decision looks older than the start. The uptime should go with the id.
