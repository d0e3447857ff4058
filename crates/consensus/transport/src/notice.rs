//! Tells of a recovery where keys allow no link. A validator that has missed one may hold keys that it has undone, or know
//! only such keys of its peers. It would otherwise never learn that its chain was given up.
//!
//! The dialler proves its chain from the genesis, and that chain must list the key that it has shown. If a recovery has undone
//! one of its eras, the answerer then proves its own. So handoffs go to no stranger, and still reach an undone newcomer, whom nobody dials.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_types::{
    Approved, Decision, EpochChain, EpochNumber, Handoff, Handoffs, RecoveryId, RollbackProof, Round,
    ValidatorId, ValidatorSet,
};

use crate::hello::{Greeting, LinkError, check_key, handoff_bytes_max};

/// No notice is taken sooner after the last, since each costs the engine a check of the approvals.
const NOTICE_INTERVAL_MIN: Duration = Duration::from_millis(50);

/// `from` holds the chain of these `epochs`, which have been checked. The `decision` has not.
pub struct Notice {
    pub from: ValidatorId,
    pub epochs: EpochChain,
    pub decision: Option<Approved<Decision>>,
}

/// The rest of a validator, as notices need it.
pub struct Noticer {
    /// The decision of this round, if it has been kept.
    pub decision: Box<dyn Fn(Round) -> Option<Approved<Decision>> + Send + Sync>,
    /// The proof to show a peer with these epochs, if the newest decision would not convince it.
    pub earlier_proof: Box<ProofFinder>,
    pub take: Box<dyn Fn(Notice) + Send + Sync>,
}

type ProofFinder = dyn Fn(&EpochChain) -> Option<Arc<RollbackProof>> + Send + Sync;

pub(crate) struct Notices {
    noticer: Noticer,
    /// Takes the chains that hold no recovery.
    pub take_unrecovered: OnceLock<Box<dyn Fn(Notice) + Send + Sync>>,
    /// Those of the chain that the engine holds. The links may know more, but knowing of a recovery must halt nobody.
    pub held: Mutex<Handoffs>,
    /// One notice is checked at a time, so strangers cannot have many chains built.
    turn: tokio::sync::Mutex<()>,
}

impl Notices {
    pub fn new(held: Handoffs, noticer: Noticer) -> Self {
        Self { noticer, take_unrecovered: OnceLock::new(), held: Mutex::new(held), turn: Default::default() }
    }

    pub fn newest_recovery(&self) -> Option<RecoveryId> {
        self.held.lock().newest_recovery()
    }

    pub fn parted(&self) -> ValidatorSet {
        let held = self.held.lock();
        let newest = held.last().and_then(|newest| newest.header.next_epoch.as_ref());
        newest.map(|epoch| epoch.committee().retired()).unwrap_or_default()
    }

    /// The dialler's part. It proves its chain whatever recovery the peer names, since thieves may have misled a new machine.
    pub async fn open(&self, greeting: &mut Greeting<'_>, peer: ValidatorId) -> Result<(), LinkError> {
        greeting.read::<Option<RecoveryId>>(size_of::<Option<RecoveryId>>()).await?;
        self.give(greeting, None).await?;
        self.take(greeting, peer, true).await.map(drop)
    }

    pub async fn answer(&self, greeting: &mut Greeting<'_>, peer: ValidatorId) -> Result<(), LinkError> {
        let ours = self.newest_recovery();
        greeting.write(&ours).await?;
        let theirs = self.take(greeting, peer, false).await?;
        // A chain that merely lies behind may be all that the thief of a replaced key can show.
        let is_stray =
            |its: &Handoff| its.begins_era() && self.held.lock().iter().all(|own| own.header != its.header);
        if let Some((theirs, ours)) = theirs.zip(ours)
            && !theirs.handoffs().has_passed(ours)
            && theirs.handoffs().iter().any(is_stray)
        {
            let earlier = (self.noticer.earlier_proof)(&theirs);
            self.give(greeting, earlier.as_deref()).await?;
            // The peer closes the connection once it has read all that.
            greeting.read::<()>(0).await.ok();
        }
        Ok(())
    }

    async fn give(
        &self,
        greeting: &mut Greeting<'_>,
        earlier: Option<&RollbackProof>,
    ) -> Result<(), LinkError> {
        for place in 0.. {
            let handoff = match earlier {
                Some(proof) => proof.epochs.handoffs().get(place).cloned(),
                None => self.held.lock().get(place).cloned(),
            };
            greeting.write(&handoff).await?;
            if handoff.is_none() {
                break;
            }
        }
        let round = self.held.lock().recoveries().next_back().map(|its| its.certificate.statement.slot.round);
        let decision =
            earlier.map(|its| its.decision.clone()).or_else(|| round.and_then(&self.noticer.decision));
        Ok(greeting.write(&decision).await?)
    }

    /// Gives the chain that the peer has proved, if it has sent one.
    async fn take(
        &self,
        greeting: &mut Greeting<'_>,
        from: ValidatorId,
        is_dialled: bool,
    ) -> Result<Option<EpochChain>, LinkError> {
        let mut bytes_max = handoff_bytes_max(greeting.epochs.lock().current().committee());
        // A peer that has no other recovery hangs up.
        let Ok(mut next) = greeting.read::<Option<Handoff>>(bytes_max).await else { return Ok(None) };
        let _turn = self.turn.lock().await;
        let (mut epochs, mut has_parted) = (greeting.epochs.lock().clone(), false);
        let mut reached = EpochNumber(1);
        while let Some(handoff) = next {
            if has_parted {
                epochs.extend(&handoff)?;
            } else if !epochs.holds(&handoff) {
                (epochs, has_parted) = (epochs.branch(std::slice::from_ref(&handoff))?, true);
            }
            reached = handoff.header.epoch.next();
            bytes_max = bytes_max.max(handoff_bytes_max(epochs.current().committee()));
            next = greeting.read(bytes_max).await?;
        }
        // The peer is not known to hold more than it has shown.
        let epochs = if has_parted { epochs } else { epochs.before(reached) };
        // A decision is no longer than a handoff but for its salvage, and for each member's approvals with further keys.
        let bytes_max =
            bytes_max * switchyard_types::KEYS_PER_MEMBER_MAX + switchyard_types::limits::SALVAGE_BYTES_MAX;
        let decision = greeting.read(bytes_max).await?;
        // The chain of an earlier rollback may be older than the key of the peer that shows it. Its proof holds all the same.
        let convinces =
            || is_dialled && greeting.epochs.lock().gives_way_to(&epochs, Option::as_ref(&decision));
        if let Err(refusal) = check_key(&epochs, from, greeting.peer_key())
            && !convinces()
        {
            return Err(LinkError::Refused(refusal));
        }
        let proved = epochs.clone();
        if greeting.may_learn && epochs.newest_recovery().is_some() {
            leave_given_up_keys(&mut greeting.epochs.lock(), &epochs, Option::as_ref(&decision));
            (self.noticer.take)(Notice { from, epochs, decision });
        } else if let Some(take) = self.take_unrecovered.get().filter(|_| greeting.may_learn) {
            take(Notice { from, epochs, decision: None });
        }
        tokio::time::sleep(NOTICE_INTERVAL_MIN).await;
        Ok(Some(proved))
    }
}

fn leave_given_up_keys(pinned: &mut EpochChain, theirs: &EpochChain, decision: Option<&Approved<Decision>>) {
    if !pinned.is_ordered_by_clocks_against(theirs) && pinned.gives_way_to(theirs, decision) {
        *pinned = theirs.clone();
    }
}
