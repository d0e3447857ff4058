//! Reads, checks and writes the ISO 20022 messages of payments. It knows no network, no database and no directory of banks.
//!
//! [`message::decode`] turns bytes into payments, enquiries, answers or a notice, and gives each payment its [`terms`] and its
//! [`summary`]. [`status::report`] writes the reply.

pub mod acceptance;
pub mod copy;
pub mod date;
mod elements;
mod envelope;
pub mod fault;
pub mod frame;
pub mod mention;
pub mod message;
pub mod money;
pub mod notice;
mod private;
pub mod status;
pub mod summary;
pub mod tag;
pub mod terms;
#[cfg(test)]
mod terms_tests;
#[cfg(test)]
mod tests;
pub mod xml;
