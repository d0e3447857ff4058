# Two payments in a row had the same time

**Found by** CI: `a_statement_runs_from_its_opening_balance_to_its_closing_one` failed once. A model then saw it fail in 6 of 1,075 runs while
validators were paused for 40 to 100 ms at a time, and in none of about 960 without pauses.

**Cause.** A heartbeat that waits makes its sender's clock look slow, so a leader's estimate of the time steps back after a pause. The ledger then gives
the block its parent's time. A statement that began or ended at the later payment's time took the earlier one in, or left it out.

**Fix.** A leader dates each proposal at least a microsecond after its parent. The test was right, and is unchanged.

**A wrong first idea.** Always adding the microsecond would stall a chain whose locked proposal is dated far ahead, since voters would refuse all its
children. So the leader adds it only if voters will take the result: within 1 s of the clocks, or within 100 µs of
[what they allow past the newest block](clocks-that-stopped-payments.md). The second allowance is new. A liar that uses it in every block gains less than real time does.

**Cost.** None that can be measured.

**Test.** `a_later_payment_has_a_later_time_although_the_clocks_step_back`, in the simulator.
