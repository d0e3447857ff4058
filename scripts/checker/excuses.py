"""Why a false claim may be no news. Remove a known issue from here once it is mended."""

# A slow machine can cause it. Only a run with --patient lets it pass.
SLOW = "slow"

# These bugs are known and open. Only a run with --strict fails on them.
RACED_LIST = "a single payment can pay beside a list of the same name"
SWOLLEN_RECEIPT = "receipts swell after a validator has caught up"
ABORT_ON_STOPPING = "a process can abort while it stops, if clients are reading"
