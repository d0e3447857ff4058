//! Everything that submits or reads, and records what it got.

pub mod calls;
pub mod flood;
pub mod load;
pub mod probes;

/// An interrupted drill cancels its clients, which is no error.
fn pass_on_panic(ended: Result<(), tokio::task::JoinError>) {
    if let Err(Ok(panic)) = ended.map_err(tokio::task::JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}
