//! Quick drills on real processes. `scripts/drills.sh` runs the whole set.

mod banking;
mod doctored;
mod faults;
mod fixture;
mod running;
