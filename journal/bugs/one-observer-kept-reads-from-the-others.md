# One observer kept reads from the other sources

**Found by** a model testing release 0.7.0 on real processes.

**How it showed.** A busy observer was asked until the timeout. One that had pruned a block hid another that held it. A frozen one kept half the witnesses out of reach for 40 s. A liar swallowed the request to close a period.

**Cause.** In each case one source's word or silence spared the others from being asked.

**Fix.** A busy observer is asked again only after the other observers and a validator. `pruned` stands only once every observer has answered too. A question for a witness takes a further way after half a second. Only validators are asked to close a period.

**Test.** `one_sound_source_is_enough_whatever_an_observer_does` and the three tests after it. All were seen to fail without the fix.

**Cost.** Busy observers pass load on to the validators, unless the client reads only through observers. While a listed observer is down, `pruned` is not final. On a slow line a witness's answer may travel twice.
