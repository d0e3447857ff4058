//! The core of a client's submissions: which validator gets each, and when. It is a state machine without sockets, tasks or a
//! clock, so the simulator runs the very code that members do. It checks no proof. Its driver does that, and says what each
//! answer amounts to.
//!
//! 1. Submissions wait on a *route*, which is named after the validator that they prefer. Routes do not hold each other up.
//! 2. A route sends all of them to one validator, the oldest first, and only on that stream's credit.
//! 3. A route leaves a *suspect* for one failover validator. What it has yet to send moves at no cost. It returns after prompt answers
//!    to a few spare copies.
//! 4. What has been sent is sent again only if its validator has refused it, has lost its stream, is silent while others reply,
//!    or has failed a test. Being slow like everybody else is no reason.
//!
//! A driver makes the calls of [`Dispatcher`], and after each carries out its [effects](Dispatcher::next_effect). Times count
//! from any moment that it likes.

mod answers;
mod choice;
mod dispatcher;
mod inquiry;
mod patience;
mod peer;
mod route;
mod sending;
mod silence;
mod stream;
mod term;

use std::time::Duration;

use bytes::Bytes;
use switchyard_types::ValidatorId;

pub use dispatcher::{Dispatcher, IN_FLIGHT_MAX};
pub use stream::{FIRST_CREDIT_BYTES, UNCREDITED_WINDOW_BYTES};

/// Names a submission while it is open. An older one has a lower number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u64);

pub struct Request {
    /// An encoded submission.
    pub bytes: Bytes,
    pub validator: ValidatorId,
    pub binding: Binding,
    pub timeout: Duration,
}

/// How a submission is tied to the validator of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binding {
    /// It starts there, and fails over.
    Free,
    /// It is tried there for as long as it takes, and nowhere else.
    Only,
    /// It ends with that validator's first answer, whatever that is.
    Once,
    /// As `Once`, and it does not wait for credit. It is for tests of overload.
    Offer,
}

/// What a stream's message says besides its answers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signs {
    /// The bytes that the stream may have carried in all. It is zero from a release that gives no credit.
    pub credit: u64,
    pub is_pulse: bool,
    /// Bytes have been reaching the validator for a while, and have not made a whole message.
    pub is_receiving: bool,
    pub is_slow: bool,
    /// The validator is about to stop. It still answers what it has taken.
    pub is_draining: bool,
}

pub struct Answer<A> {
    /// The submission's number on its stream.
    pub number: u64,
    pub verdict: Verdict,
    /// The driver gets it back with the submission's end.
    pub detail: A,
}

/// What one validator's answer amounts to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A receipt that the driver has checked.
    Receipt,
    /// The validator has no room.
    Busy,
    /// The validator cannot serve now.
    Behind,
    /// The submission cannot settle yet, so it is sent again after a pause.
    Later,
    /// Only witnesses can bear the answer out, so the submission goes back to the driver.
    Disputed,
}

#[derive(Debug)]
pub enum End<A> {
    /// A receipt or a dispute, or any answer to what was sent once.
    Answer(ValidatorId, A),
    /// The stream has closed on what was sent once, or no validator is left that takes this client's submissions.
    Closed(ValidatorId),
    /// It `waits_for` that validator. The `refusal` is the last that it has had.
    TimedOut { waits_for: ValidatorId, refusal: Option<(ValidatorId, A)> },
    /// See [`Dispatcher::recall`].
    Recalled,
}

#[derive(Debug)]
pub enum Effect<T, A> {
    /// Unless it `has_left`, no validator has had the submission.
    Ended { tag: T, end: End<A>, has_left: bool },
    /// Open a stream to the validator if there is none, and [take](Dispatcher::take) its messages until there are no more.
    Send(ValidatorId),
    /// Open an empty stream to each of the `others`, and [say](Dispatcher::on_living) which accept it first, `within` this time.
    /// If it `needs_pulse`, only those count that also send one.
    Call { silent: ValidatorId, others: Vec<ValidatorId>, needs_pulse: bool, within: Duration },
}

/// How many submissions have been sent, by cause. All but the `first` are extra work for the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub first: u64,
    /// The validator had refused it for now.
    pub refused: u64,
    /// Its stream had closed.
    pub closed: u64,
    /// Its validator was silent.
    pub silent: u64,
    /// Its validator had failed a test.
    pub passed_over: u64,
    /// Single copies that test whether a late validator is at fault.
    pub tests: u64,
    /// Spare copies that show whether a suspect has recovered, or whether a failover validator is the best.
    pub probes: u64,
}

impl Sent {
    /// All but the first sendings, each with the name of its cause.
    pub fn copies(&self) -> [(&'static str, u64); 6] {
        let Self { first: _, refused, closed, silent, passed_over, tests, probes } = *self;
        [
            ("refused", refused),
            ("closed", closed),
            ("silent", silent),
            ("passed_over", passed_over),
            ("tests", tests),
            ("probes", probes),
        ]
    }
}

impl std::ops::Add for Sent {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            first: self.first + other.first,
            refused: self.refused + other.refused,
            closed: self.closed + other.closed,
            silent: self.silent + other.silent,
            passed_over: self.passed_over + other.passed_over,
            tests: self.tests + other.tests,
            probes: self.probes + other.probes,
        }
    }
}
