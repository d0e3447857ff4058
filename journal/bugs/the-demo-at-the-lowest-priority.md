# CI ran the demo at the lowest priority, beside its tests

**Problem.** `scripts/check-install.sh` ran under `nice -n 19` beside the workspace's tests, and it ran `demo` twice. The demo sizes its load for the whole machine, and fails unless every transfer settles in time. On a machine with a load average of about 200 on 32 cores, the second demo settled 23,847 of 119,982 transfers. No answer was wrong, and the audit was valid. Other work caused most of that load, but CI's own tests can fill every core too, and which of them the demo met depended on how long the builds took.

The failure was easy to miss, because a job that failed beside another printed nothing of its own.

**Fix.** Only the builds run at the lowest priority. The same two demos, with the same checks, now run alone near the end, from `scripts/check-demo.sh`. A failed job prints its name.

**Cost.** The demos no longer overlap with anything, which adds about a minute.

**Where CI's time goes.** These times come from the same crowded run, so they show proportions only. The tests `operating` took 195 s, `paying` 163 s and `drills` 96 s, one after another. Python's tests took 279 s, and the slow simulations 344 s, ending with a single run among 154 validators. Running more of the tests with time limits side by side would save the most, but was not tried, since it makes failures like this one likelier.
