# Junk passed for a slow line

**Found by** a model that tested the clients, as what was left of [the trickle](a-liar-that-trickled-or-flooded.md).

**How it showed.** With the honest validators down or frozen, a liar sent a block of junk at 5 kB/s. The command and Python, with a timeout of 6 s, were still waiting after 25 s,
and would have for five minutes.

**Cause.** Bytes prove nothing until their message is whole, and both clients took any steady flow for an answer on a slow line.

**Fix.** No look at one connection can tell the two apart, so the evidence comes from the others. From half its timeout on, a call whose bytes are arriving has a roll called: f + 1 validators
must sign a latest read, which takes a quorum. Each answered roll is good for one more timeout. Overtime also ends once at most f validators have not failed, refused or answered the call.
Surveys of single validators end within the timeout of the options. Under the same script all four calls now end after 6.0 to 6.5 s.

**Tests.** `junk_at_the_rate_of_a_slow_line_prolongs_no_wait` in `distrust/lines.rs`, the one after it, and its like in `test_liars.py`. The old test of that name could not
be met: it wanted one connection's bytes refused, and its neighbour wanted the same bytes accepted. The tests of honest slow lines are unchanged.
The Rust tests run on a paused clock, and allow a wait 0.1 s beyond its timeout, or beyond the roll call's 5 s where the honest are frozen.
`known_bug_junk_prolongs_a_short_wait_while_the_honest_are_frozen` asks for 2 s there, with a timeout of 1 s, and is expected to fail: until the roll has had its time, frozen validators look like a full line.

**A test that failed now and then.** A model saw the first test fail in 11 runs of 18 on a loaded machine. `movements` tried again after an attempt that had taken exactly its timeout, as one does on a paused clock,
and the second attempt waited for a roll call of its own. It now gives up once the timeout is used up. The test is unchanged.

**What I weighed and left.** Asking f + 1 for the long answer itself would show who is slow, but divides a slow line by 17. In Python the roll needs its own connections, since
its answers would count as progress of the calls that wait on the others.

**Cost.** A signature from each validator every third of a timeout, during long transfers only. If all but f have pruned a block, its holder on a slow line gets just the timeout, unless the
user chooses it with `--validator`. A timeout under 5 s may be stretched to 5 s while the honest are frozen. While honest validators do serve, liars can still delay an answer
until the client reaches one: it doubles the number asked at least every half timeout.
