# A woken validator said that it was ready

A tester, a model, found this in work that followed 0.9.0. After a pause of 4 s, a validator that was 20 blocks behind and heard nobody answered `/readyz` with 200 for 0.1 s.

[An earlier fix](a-freeze-taken-for-silence.md) moves each peer's last word forward by the length of a freeze, so that the validator does not drop its peers. Its reports took those times for news too. They now go by the true times, as in 0.9.0.

Test: `a_freeze_of_this_validator_is_no_silence_of_its_peers`, in `engine/src/peers/tests.rs`.
