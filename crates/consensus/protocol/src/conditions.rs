//! How the network seems to one validator.

use std::time::Duration;

use crate::ValidatorId;

/// These are opinions, which differ between validators. They make a protocol quicker, and no protocol needs them to be safe.
/// Each is worked out only when it is asked for, since some take a look at every peer.
pub trait Conditions {
    fn fitness(&self, validator: ValidatorId) -> Fitness;

    /// Whether its link is down or its heartbeat is late. One lost packet can do that, so it only bears others out.
    fn is_silent(&self, validator: ValidatorId) -> bool;

    /// Whether it has announced a planned stop, or its link has closed. What it then fails to do is no sign of a lie.
    fn is_leaving(&self, _validator: ValidatorId) -> bool {
        false
    }

    /// The round trip between two validators without queueing: the longer of what its two ends say that they have
    /// measured. A liar can lengthen its own, and shorten only those to other liars. It outlasts a validator's death.
    fn distance(&self, one: ValidatorId, other: ValidatorId) -> Option<Distance>;

    /// The measured round trip within which a quorum answers this validator, queueing included.
    fn round_trip(&self) -> Duration;

    /// Present while work that any honest leader could order has long been uncertified. No proposal, round or epoch
    /// hides such work. It is how long an honest leader may need to take over and certify it: see [`backstop`](crate::backstop).
    fn overdue(&self) -> Option<Duration>;

    /// Whether the network is offered more than it commits. Whoever has a task is late then, as anybody else would be.
    fn is_congested(&self) -> bool {
        false
    }

    /// Whether the load is so heavy that a change of view would leave a backlog.
    fn is_loaded(&self) -> bool {
        false
    }

    /// Whether an honest validator has committed more than this one, or this one hears no majority. What looks like a stall may
    /// then be this one's own. It is false without a [load](Self::is_loaded), since a needless change of view then costs little.
    fn trails(&self) -> bool {
        false
    }
}

/// What this validator has seen of another. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Fit,
    /// It has missed a heartbeat, answers sluggishly, or lately seemed to withhold batches. An honest validator may
    /// do any of those, so this only makes it a worse choice to lead.
    Doubtful,
    /// It says that its machine is much slower than the others. It should not lead, but it keeps its seat on a panel
    /// for as long as its votes come sooner than a spare's.
    Slow,
    /// It is so far behind the others that its votes come too late for any panel.
    Trailing,
    /// Unreachable, silent, not seen voting, or lately caught lying or neglecting work.
    Unfit,
}

/// A round trip between two validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Distance {
    pub now: Duration,
    /// The least that it has been, which follows a longer one only very slowly.
    pub least: Duration,
}
