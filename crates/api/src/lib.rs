//! The gRPC client API, generated from `proto/switchyard/v1/validator.proto`.

mod member_accounts;
mod movements_digest;
mod outcomes_digest;
mod refusal;
mod short;
mod testimony;

tonic::include_proto!("switchyard.v1");

pub use outcomes_digest::OutcomesDigest;
pub use refusal::{
    AWAITS_CLOCKS, ID_STILL_OPEN, NO_QUORUM_FOR_CANONICAL_CHAIN, NO_QUORUM_FOR_LATEST, ask_by,
};
pub use short::{Lengthener, Shortener};
pub use testimony::Witness;
pub use validator_client::ValidatorClient;

/// The encoded `FileDescriptorSet`, for reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The largest message that a validator accepts. It holds the largest submission.
pub const REQUEST_BYTES_MAX: usize = 256 << 10;
/// The largest message that a validator sends. Only a [`CommitReply`], or the proofs of over 600 accounts, can pass 4 MiB.
pub const REPLY_BYTES_MAX: usize = 64 << 20;
/// How many of a stream's newest finalities both of its ends remember.
pub const STREAM_FINALITIES_KEPT: usize = 256;
/// The header of a stream of submissions that asks for [`Answers::pulse`].
pub const PULSES_HEADER: &str = "switchyard-pulses";
/// The header of a stream of submissions that asks for [`answer::Result::ShortInclusion`].
pub const SHORT_INCLUSIONS_HEADER: &str = "switchyard-short-inclusions";
/// The header of a stream of submissions that asks for [`Answers::joint_answers`].
pub const JOINT_ANSWERS_HEADER: &str = "switchyard-joint-answers";
/// The header of a stream of submissions that asks for [`Answers::credit`] and [`Answers::height`].
pub const CREDIT_HEADER: &str = "switchyard-credit";
/// The credit that a stream has before its first message.
pub const FIRST_CREDIT_BYTES: u64 = 64 << 10;
/// How many bytes a client leaves unanswered on a stream whose validator grants no credit.
pub const UNCREDITED_WINDOW_BYTES: u64 = 4 << 20;
/// So many reads of one connection, of up to 1,024 items each, wait for their turn. Further ones may be refused as busy.
pub const READS_IN_FLIGHT_MAX: usize = 64;
/// The header of a read whose client checks for itself that the chain is canonical, so that the validator need not.
pub const CHECKS_FRESHNESS_HEADER: &str = "switchyard-checks-freshness";
/// The header that names the institution for which a call is made, by a BIC.
pub const INSTITUTION_HEADER: &str = "switchyard-institution";
/// The most blocks in one [`RowsReply`].
pub const REPLY_ROWS_BLOCKS_MAX: u64 = 64;
/// How long a [`RowsRequest`] waits for its first block.
pub const ROWS_WAIT: std::time::Duration = std::time::Duration::from_millis(500);
/// The most handoffs in one reply.
pub const REPLY_HANDOFFS_MAX: usize = 128;
/// The most accounts in one read.
pub const READ_ACCOUNTS_MAX: usize = 10_000;
/// The most accounts in one read with proofs.
pub const READ_PROOFS_MAX: usize = 1_000;
/// The most account numbers among which one read finds those of a member.
pub const READ_MEMBERSHIP_MAX: u32 = 1 << 18;
/// The most ids in one read of holds: the largest deal, and each of its shares.
pub const READ_HOLDS_MAX: usize = 1025;
/// The most submissions in one read of outcomes.
pub const READ_OUTCOMES_MAX: usize = 1024;
/// The most names in one read.
pub const READ_NAMES_MAX: usize = 4096;
/// A [`NamesReply`] ends with the state that takes it to this size.
pub const REPLY_NAMES_BYTES: usize = 512 << 10;
/// Or to this, if another validator carries it.
pub const CARRIED_REPLY_BYTES: usize = 128 << 10;
/// The most cuts or parts in the state of one name.
pub const REPLY_CUTS_MAX: usize = 64;

/// A read with the [`CHECKS_FRESHNESS_HEADER`].
pub fn checked_by_client<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert(CHECKS_FRESHNESS_HEADER, 1.into());
    request
}
