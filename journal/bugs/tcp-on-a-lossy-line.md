# Without UDP, 1% loss let a quarter of the load through

**Found by** a model that blocked UDP on lines of 80 ms with 1% loss. Of 5,000 transfers a second, 23 to 30% settled under CUBIC, and all under BBR.

**Cause.** CUBIC takes every lost packet for congestion, so one connection carried under 2 Mbit/s.

**Fix.** Each peer connection asks for BBR. Any user may, once the kernel has the module. With the system's default set to CUBIC, the same run then settled all of its load.

**Cost.** None was seen. A kernel without BBR behaves as before.

**Test.** `a_link_uses_bbr_whatever_the_systems_default_if_the_system_has_it`.
