# A paying adapter said that the network commits nothing

**Found by** a model that tried the fixes of 0.8.0 on real processes. [An earlier fix](a-cut-off-adapter-said-that-it-was-ready.md) had caused it.

**How it showed.** Two of seven validators were down, three clocks were an hour fast, and a hold was open. The adapter's `/v1/status` said 503, although a payment settled in 20 ms. A load balancer would have sent it none.

**Cause.** The client took a validator's `awaits_clocks` for a stall. That flag only says that a payer whose clock shows the median must wait.

**Fix.** The flag now makes the client ask the network for a block, as waiting work does, and only a block that does not come counts as a stall.

**Test.** `scripts/known-issues/mended/adapter_says_503_while_it_pays.py` failed before the fix.

**Cost.** While the flag is set, an idle adapter's checks make blocks.

**What is left.** The same model found two more answers that one validator's flags cannot get right.

- `status` says `stalled` in the same case. `open/status_says_stalled_while_right_clocks_pay.py` shows it.
- Only validators that have restarted doubt their time. If they are enough to deny a quorum, a payer takes the word of another, sends its payment and hears `unknown`. `open/payer_is_not_told_of_the_clocks_after_some_restarts.py` shows it.
