"""Why a false claim may be no news.

To excuse an open bug, give its claims a sentence of its own from here. Only a run with --strict then fails on it.
"""

# A slow machine can cause it. Only a run with --patient lets it pass.
SLOW = "slow"
NEW_MACHINES = "in a stall, old blocks cannot be read unless a quorum has kept the file `epochs`"
LONG_COMMITS = "a validator that catches up can store many blocks under one certificate"
