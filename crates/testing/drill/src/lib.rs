//! Fault drills on real processes.
//!
//! [`run`] starts a network, has [`clients`] and [`observers`] work on it and injects [`faults`]. All of
//! them only write down what happened, in a [`record`]. Every verdict comes from [`check`], which reads
//! nothing else.

pub mod check;
mod clients;
pub mod faults;
mod observers;
pub mod record;
pub mod run;
mod scene;
