# `recover` gave a slow survivor two seconds

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** The only disk with the newest payment answered after 2.5 s. With `--timeout 60`, the command listed it as silent and drafted a decision without that payment.

**Cause.** Every question had a fixed limit of two seconds.

**Fix.** A validator or an observer that takes the connection has the whole timeout for each answer. One that refuses the connection is still absent at once.

**Test.** `the_drafter_waits_for_a_slow_survivor`. A run against release 0.7.0 failed.

**Cost.** A frozen validator holds up `propose`, `show` and the start of `submit` for up to the timeout, unless it is named in `--without`.
