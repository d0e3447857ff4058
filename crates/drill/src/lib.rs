//! Fault drills on real processes.
