# Losing a quarter of the datagrams stopped the chain

**Found by** a model that dropped 25 to 30% of UDP between four validators, and no TCP. Nothing committed for as long as that lasted. Dropping all UDP did no harm.

**Cause.** The pace took the loss for congestion, and cut its rate to 16 KB/s. The way out to TCP needed four lossy rounds in a row, which the small rounds of a
throttled link seldom show. If a link did leave, the next answered call brought it back.

**Fix.** The link looks at the effect, and not the cause. When frames have waited a second behind a rate of under 500 KB/s, it goes by TCP and makes no call for 15 s. The rest
doubles each time that this recurs. That also covers a firewall that rations datagrams, where the cuts do cure the loss.

**Not built.** Judging loss over all the rounds since a cut would have missed that firewall.

**Cost.** Each new try at datagrams on a path that is still bad delays that link by a second or two. A path that has healed is used again up to eight minutes later.

**What it did not mend.** Lines that are too narrow for TCP as well. Seven validators behind 4 Mbit/s still committed nothing for 20 s, with 40 changes of view. [That is mended too](narrow-lines.md).

**Tests.** `a_link_whose_datagrams_are_often_lost_or_are_rationed_carries_its_load` and `a_path_that_has_healed_is_used_again`.
