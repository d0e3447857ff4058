# The adapter dated payments by its own clock

**Found by** a tester, a model, on release 0.9.0.

**How it showed.** A clock that was two days fast was set right while two requests were open. Tomorrow's pacs.009 was paid, and a pacs.008 was held for 48 hours. With a clock that was 15 s slow, instant payments were rejected for good.

**Cause.** Dates and deadlines were worked out once, by the machine's clock, and the line was signed anew with them.

**Fix.** A date counts once a block has reached it. A hold's deadline is worked out for each signing. It counts from the network's time, which the adapter takes at each tenure and checks every ten seconds. A refusal for a date or a time limit checks the clock first, and is `PDNG` if that is far off.

**Test.** `adapter_with_a_corrected_clock_pays_nothing_early.py` and `adapter_with_a_slow_clock_gives_holds_their_time.py`.
