# An intake on three threads

**The problem.** On machines without AVX-512, the intake of a validator that took 40,000 submissions a second used 0.78 cores, and a submission spent 145 ms in that stage,
although the machine had idle cores. Its [helper](late-helpers.md) began only once full batches queued, and used at most 0.11 cores.

**The design.** Up to three equal threads take turns at the door. Each decodes and checks a whole batch, and gives it to the engine once all earlier batches are there.
A cut counts the bytes that the other threads have in hand, so together they stay within the engine's room. The helper is gone, and so is the repeating of its late work.

**What was not built.** Cutting one batch's check into parts would also shorten the check itself. But smaller checks cost more for each signature, and each batch
would wait for its slowest part, which failed on virtual machines before.

**What it costs.** A thread that loses its core holds up the batches behind its own, as the single thread did. A flood of bad signatures can take three cores in place of two.

**What was measured.** One validator carried 70,000 of the night's writes a second for a minute, on a shared machine with AVX-512. The gain on a machine without it has not been timed.
