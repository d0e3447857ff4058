//! What this process has proved of the chain: its epochs, recent headers, and how high it reaches.

use std::collections::VecDeque;
use std::convert::identity;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use switchyard_api::{Cause, HandoffsReply, HandoffsRequest, RosterRequest};
use switchyard_types::{
    Approved, CheckpointTie, Decision, Digest, Epoch, EpochChain, EpochNumber, Era, Finality, FormatVersion,
    Generation, Genesis, Handoff, Handoffs, Header, Height, NetworkId, Precedence, ProofError, PublicKey,
    RecoveryId, Registry, Roster, SubmissionId, ValidatorId, Verified, limits,
};

use crate::Network;
use crate::ancestry::fetch_ancestry;
use crate::canonical::fetch_proof;
use crate::channel::Api;
use crate::directory::Directory;
use crate::members::Seats;
use crate::setback::{Setback, decode};

/// Enough for the slowest validator's answers to find a header that the fastest has proved.
const HEADERS_KEPT: usize = 4096;
const CHECKING_LOCKS: usize = 31;
/// An answer that shows the roster to have changed waits this long for it, so that even a short-lived client keeps it.
const ROSTER_WAIT_MAX: Duration = Duration::from_secs(1);

/// A header that is final, and the proof of it.
#[derive(Debug)]
pub(crate) struct Sealed {
    pub hash: Digest,
    pub finality: Arc<Verified<Finality>>,
    place: usize,
    /// Its certificate is by keys that the checkpoint has retired and it has no ancestry, so it counts only on the validators' word.
    pub is_before_checkpoint: bool,
}

impl Sealed {
    pub fn header(&self) -> &Header {
        &self.finality.headers[self.place]
    }
}

/// Is given a finality, and its last header.
type Check = fn(&Chain, &Header, Finality) -> Result<Vec<Arc<Sealed>>, Setback>;

#[derive(Default)]
struct Recent {
    by_height: HashMap<Height, Arc<Sealed>>,
    oldest_first: VecDeque<Height>,
}

pub(crate) struct Chain {
    epochs: RwLock<EpochChain>,
    pub seats: Seats,
    pub directory: Directory,
    /// The last that was proved. It only spares fetching the pages that have not changed.
    pub registry: RwLock<Arc<Registry>>,
    /// As in [`Network`].
    pub institution: Option<String>,
    /// The checkpoint, or else the genesis.
    root: EpochChain,
    /// The genesis, if there is a checkpoint.
    below_root: Option<EpochChain>,
    recent: RwLock<Recent>,
    /// Held while a certificate is checked. Every stream brings one for the same block at about the same
    /// time, and all but the first then find the header proved. It blocks for that fraction of a millisecond:
    /// an async lock would pass from stream to stream through the runtime's queue, behind every waiting request.
    /// The height picks the lock, so that different blocks are checked side by side.
    checking: [Mutex<()>; CHECKING_LOCKS],
    highest: AtomicU64,
    /// A witness's word, or a proof of freshness, has been checked against the keys of the current era.
    has_taken_word: AtomicBool,
    /// How often an era has ended in which that was so.
    lapses: AtomicU64,
}

impl Chain {
    pub fn new(network: &Network) -> Self {
        let root = network.checkpoint.clone().unwrap_or_else(|| EpochChain::new(&network.genesis));
        let directory = Directory::new(network);
        Self {
            epochs: RwLock::new(root.clone()),
            seats: directory.members(&root).into(),
            directory,
            registry: RwLock::default(),
            institution: network.institution.clone(),
            root,
            below_root: network.checkpoint.as_ref().map(|_| EpochChain::new(&network.genesis)),
            recent: RwLock::default(),
            checking: Default::default(),
            highest: AtomicU64::new(0),
            has_taken_word: AtomicBool::new(false),
            lapses: AtomicU64::new(0),
        }
    }

    pub fn highest(&self) -> Height {
        Height(self.highest.load(Ordering::Acquire))
    }

    pub fn epochs(&self) -> EpochChain {
        self.epochs.read().clone()
    }

    pub fn version_at(&self, genesis: &Genesis, height: Height) -> FormatVersion {
        self.epochs.read().handoffs().version_at(genesis, height)
    }

    /// Whether every further block of this `generation` has that `version` or a later one.
    pub fn has_reached(&self, version: FormatVersion, generation: Generation) -> bool {
        let epochs = self.epochs.read();
        epochs.current().version >= version && epochs.generation() == generation
    }

    pub fn generation(&self) -> Generation {
        self.epochs.read().generation()
    }

    pub fn current_era(&self) -> Era {
        self.epochs.read().current().era()
    }

    /// Whether a handoff shows that the keys which certified `header` had been replaced before it could hold the submission
    /// with this `id`. That handoff may have been proved after the header.
    pub fn rules_out(&self, header: &Header, id: SubmissionId) -> bool {
        let epochs = self.epochs.read();
        let end = epochs.handoffs().after(header.epoch).first();
        end.is_some_and(|end| ends_before(end, header) || id.time() > end.header.time + limits::ID_EARLY_MAX)
    }

    pub fn holds(&self, handoff: &Handoff) -> bool {
        self.epochs.read().holds(handoff)
    }

    pub fn has_left_before_checkpoint(&self, member: ValidatorId) -> bool {
        let root = self.root.current();
        member.index() < root.keys.len() && !root.committee().has(member)
    }

    /// Fails unless `generation`, which `source` names in `epoch`, is the newest that this client can prove. An honest
    /// validator that has missed a recovery speaks of the chain that was given up, and would make the liars' word enough.
    pub async fn require_generation(
        &self,
        generation: Generation,
        epoch: EpochNumber,
        source: &Api,
    ) -> Result<(), Setback> {
        self.learn_epoch(epoch, source).await?;
        let is_current = || self.epochs.read().generation() == generation;
        match is_current() || self.take_recovery(source).await? && is_current() {
            true => Ok(()),
            false => {
                Err(Setback::refused(Cause::Behind, "it is not in the newest generation that is proved"))
            }
        }
    }

    /// Runs the `check` of a proof that was gathered in `epoch`, and says in which era it has counted.
    pub fn check_in_era(
        &self,
        epoch: EpochNumber,
        check: impl FnOnce(&EpochChain) -> Result<(), ProofError>,
    ) -> Result<Era, Setback> {
        let epochs = self.epochs.read();
        self.has_taken_word.store(true, Ordering::SeqCst);
        match epochs.current().era() {
            era if epoch < era.first => Err(Setback::refused(Cause::Behind, "its proof is by earlier keys")),
            era => match check(&epochs) {
                Err(other @ ProofError::OtherEraAttested) => Err(Setback::refused(Cause::Behind, other)),
                checked => Ok(checked.map(|()| era)?),
            },
        }
    }

    /// It changes when words that [`Self::key_of`] or [`Self::check_in_era`] has borne out may be those of leavers, or of replaced keys.
    pub fn lapses(&self) -> u64 {
        self.lapses.load(Ordering::SeqCst)
    }

    /// The network's id, and the validator's key in the newest epoch that is proved. None if it has no seat there.
    pub fn key_of(&self, validator: ValidatorId) -> Option<(NetworkId, PublicKey)> {
        let epochs = self.epochs.read();
        self.has_taken_word.store(true, Ordering::SeqCst);
        Some((*epochs.network(), *epochs.current().key_of(validator).ok()?))
    }

    /// The headers of the recoveries that are proved, oldest first.
    pub fn recoveries(&self) -> Vec<Header> {
        self.epochs.read().handoffs().recoveries().map(|handoff| handoff.header.clone()).collect()
    }

    pub fn newest_recovery(&self) -> Option<RecoveryId> {
        self.epochs.read().newest_recovery()
    }

    /// If it was proved lately.
    pub fn header(&self, height: Height) -> Option<Header> {
        self.sealed(height).map(|sealed| sealed.header().clone())
    }

    pub fn sealed(&self, height: Height) -> Option<Arc<Sealed>> {
        self.recent.read().by_height.get(&height).cloned()
    }

    /// Proves the headers of an encoded [`Finality`], with handoffs from `source` if they are needed.
    pub async fn prove(&self, finality: &[u8], source: &Api) -> Result<Vec<Arc<Sealed>>, Setback> {
        self.prove_decoded(decode(finality)?, source).await
    }

    pub async fn prove_decoded(&self, finality: Finality, source: &Api) -> Result<Vec<Arc<Sealed>>, Setback> {
        self.prove_by(Self::check, finality, source).await
    }

    /// As `prove_decoded`, but also takes headers that only retired keys prove, and marks them.
    pub async fn prove_for_receipts(
        &self,
        finality: Finality,
        source: &Api,
    ) -> Result<Vec<Arc<Sealed>>, Setback> {
        self.prove_by(Self::check_despite_checkpoint, finality, source).await
    }

    /// Whatever fails the `check` may be of a chain that a recovery has put in place of the known one.
    async fn prove_by(
        &self,
        check: Check,
        finality: Finality,
        source: &Api,
    ) -> Result<Vec<Arc<Sealed>>, Setback> {
        let last = finality.headers.last().ok_or(ProofError::BrokenChain)?.clone();
        if let Some(known) = self.known(&finality.headers) {
            return Ok(known);
        }
        self.learn_epoch(last.epoch, source).await?;
        let proved = match self.tie_and_check(check, &last, finality.clone(), source).await {
            Err(_) if self.take_recovery(source).await? => {
                self.tie_and_check(check, &last, finality, source).await?
            }
            proved => proved?,
        };
        self.follow_roster(&last, source).await;
        Ok(proved)
    }

    /// Any tie that `source` has put into the `finality` is dropped, since it would go unchecked into receipts.
    async fn tie_and_check(
        &self,
        check: Check,
        last: &Header,
        finality: Finality,
        source: &Api,
    ) -> Result<Vec<Arc<Sealed>>, Setback> {
        let is_of_use = |pin: &&Header| pin.height > last.height && pin.commits_to_ancestors();
        let pin = self.epochs.read().pin_for(last.epoch).filter(is_of_use).cloned();
        let ancestry = match pin {
            Some(pin) => {
                let members = self.epochs.read().current().committee();
                Box::pin(fetch_ancestry(last, &pin, source, members)).await
            }
            None => Ok(Vec::new()),
        };
        let tie = CheckpointTie { starts_in: None, ancestry: ancestry.clone().unwrap_or_default() };
        check(self, last, Finality { tie, ..finality }).map_err(|setback| ancestry.err().unwrap_or(setback))
    }

    /// Fetches the roster if a proved `header` shows that it has changed.
    async fn follow_roster(&self, header: &Header, source: &Api) {
        if self.directory.wants_roster(header, &self.epochs.read()) {
            tokio::time::timeout(ROSTER_WAIT_MAX, self.fetch_roster(source)).await.ok();
        }
    }

    /// Takes the newest roster of `source`, and the epoch that follows its block.
    pub fn fetch_roster<'a>(&'a self, source: &'a Api) -> BoxFuture<'a, Result<(), Setback>> {
        Box::pin(async move {
            let reply = source.clone().get_roster(RosterRequest::default()).await?.into_inner();
            let Some(block) = reply.block.filter(|block| block.height > 0) else { return Ok(()) };
            let sealed = self.prove_at(Height(block.height), &block.finality, source).await?;
            self.take_roster(&reply.roster, sealed.header(), false)?;
            self.learn_epoch(sealed.header().epoch_after(), source).await
        })
    }

    /// Checks an encoded roster against a final `header`, which the caller may have proved to be the latest.
    pub fn take_roster(&self, roster: &[u8], header: &Header, is_latest: bool) -> Result<Roster, Setback> {
        let roster: Roster = decode(roster)?;
        if roster.digest() != header.roster().digest {
            return Err(ProofError::WrongState { height: header.height }.into());
        }
        self.directory.take(&roster, header, &self.epochs(), is_latest);
        Ok(roster)
    }

    fn check(&self, last: &Header, finality: Finality) -> Result<Vec<Arc<Sealed>>, Setback> {
        let _turn = self.checking[last.height.0 as usize % CHECKING_LOCKS].lock();
        if let Some(known) = self.known(&finality.headers) {
            return Ok(known);
        }
        // The lock is held until it is remembered, so that no recovery comes in between.
        let epochs = self.epochs.read();
        self.remember(finality.check(&epochs)?)
    }

    fn check_despite_checkpoint(
        &self,
        last: &Header,
        finality: Finality,
    ) -> Result<Vec<Arc<Sealed>>, Setback> {
        if self.epochs.read().pin_for(last.epoch).is_none_or(|pin| pin == last)
            || !finality.tie.ancestry.is_empty()
        {
            return self.check(last, finality);
        }
        let finality = Arc::new(finality.check(&self.epochs().unpinned())?);
        let seal = |(place, header): (usize, &Header)| {
            Arc::new(Sealed {
                hash: header.hash(),
                finality: finality.clone(),
                place,
                is_before_checkpoint: true,
            })
        };
        Ok(finality.headers.iter().enumerate().map(seal).collect())
    }

    /// Proves the header at `height` by an encoded [`Finality`].
    pub async fn prove_at(
        &self,
        height: Height,
        finality: &[u8],
        source: &Api,
    ) -> Result<Arc<Sealed>, Setback> {
        let proved = self.prove(finality, source).await?;
        let sealed = proved.into_iter().find(|sealed| sealed.header().height == height);
        Ok(sealed.ok_or(ProofError::WrongBlock { height })?)
    }

    pub async fn learn_epoch(&self, wanted: EpochNumber, source: &Api) -> Result<(), Setback> {
        while self.epoch() < wanted {
            let known = self.epoch();
            self.learn_more(source).await?;
            if self.epoch() == known {
                // That is no lie, since a source that is catching up still carries the answers of others.
                return Err(Setback::refused(Cause::Behind, ProofError::UnknownEpoch { epoch: wanted }));
            }
        }
        Ok(())
    }

    /// Learns of any recovery that `source` knows of. It is for when no new block would show one.
    pub async fn keep_up(&self, source: &Api) -> Result<(), Setback> {
        let HandoffsReply { epoch, height, .. } = self.learn_more(source).await?;
        if epoch < self.epoch().0 || height < self.highest().0 {
            self.take_recovery(source).await?;
        }
        Ok(())
    }

    pub fn epoch(&self) -> EpochNumber {
        self.epochs.read().current().config.number
    }

    async fn learn_more(&self, source: &Api) -> Result<HandoffsReply, Setback> {
        let reply = handoffs_after(self.epoch(), source).await?;
        for handoff in &reply.handoffs {
            if let Err(error) = self.extend(&decode(handoff)?) {
                return self.take_recovery(source).await?.then_some(reply).ok_or(error.into());
            }
        }
        let newest = self.epochs.read().handoffs().last().map(|handoff| handoff.header.clone());
        if let Some(header) = newest {
            self.follow_roster(&header, source).await;
        }
        Ok(reply)
    }

    fn extend(&self, handoff: &Handoff) -> Result<(), ProofError> {
        let mut epochs = self.epochs.write();
        if handoff.header.epoch >= epochs.current().config.number {
            epochs.extend(handoff)?;
            self.seats.set(self.directory.members(&epochs));
            self.forget_given_up(handoff);
            self.forget_forged(handoff);
            if handoff.begins_era() && self.has_taken_word.swap(false, Ordering::SeqCst) {
                self.lapses.fetch_add(1, Ordering::SeqCst);
            }
        }
        Ok(())
    }

    /// Goes over to the epochs of `source`, if they hold a later recovery than any that is proved. The epochs that
    /// are proved may then be those of a chain that it gave up. True if they were replaced, by this call or another.
    pub async fn take_recovery(&self, source: &Api) -> Result<bool, Setback> {
        Ok(self.take_handoffs(source).await?.0)
    }

    /// The same, and the handoffs that `source` has shown, which may not have been checked.
    pub async fn take_handoffs(&self, source: &Api) -> Result<(bool, Handoffs), Setback> {
        let Showing { is_taken, handoffs, rollbacks } = self.take_showing(source, None).await?;
        let is_passed = |recovery| self.epochs.read().handoffs().has_passed(recovery);
        if is_taken || handoffs.iter().filter_map(Handoff::recovery).all(is_passed) {
            return Ok((is_taken, handoffs));
        }
        // An earlier rollback may have undone the members that this client knows. A later one may have superseded that in turn.
        let mut has_moved = false;
        for number in 0..rollbacks.min(ROLLBACK_PROOFS_MAX) {
            has_moved |= self.take_showing(source, Some(number)).await.is_ok_and(|its| its.is_taken);
        }
        Ok((has_moved, if has_moved { self.take_showing(source, None).await?.handoffs } else { handoffs }))
    }

    /// Of the chain that `source` holds, or of its proof of that `rollback`.
    async fn take_showing(&self, source: &Api, rollback: Option<u32>) -> Result<Showing, Setback> {
        let taken = self.take_recovery_from(self.root.clone(), identity, source, rollback).await;
        match &self.below_root {
            // The recovery may have given up what the checkpoint pins. Only the present keys vouch for it, so
            // nothing is believed that other keys have signed on the way from the genesis.
            Some(genesis) if !taken.as_ref().is_ok_and(|its| its.is_taken) => {
                self.take_recovery_from(genesis.clone(), EpochChain::pinned, source, rollback).await
            }
            _ => taken,
        }
    }

    /// The chain of `source`, if it passes through the checkpoint.
    pub async fn branch_of(&self, source: &Api) -> Result<EpochChain, Setback> {
        let mut theirs = self.root.clone();
        loop {
            let known = theirs.current().epoch;
            let page = handoffs_after(known, source).await?;
            for handoff in &page.handoffs {
                theirs.extend(&decode(handoff)?)?;
            }
            if theirs.current().epoch == known || theirs.current().epoch.0 >= page.epoch {
                return Ok(theirs);
            }
        }
    }

    async fn take_recovery_from(
        &self,
        mut theirs: EpochChain,
        adopt: fn(EpochChain) -> EpochChain,
        source: &Api,
        rollback: Option<u32>,
    ) -> Result<Showing, Setback> {
        let known = self.epochs.read().newest_recovery();
        let (mut handoffs, mut decision, mut rollbacks) = (Handoffs::default(), None, 0);
        loop {
            let request =
                HandoffsRequest { known_epoch: theirs.current().epoch.0, rollback, ..Default::default() };
            let page = source.clone().get_handoffs(request).await?.into_inner();
            rollbacks = page.rollbacks.max(rollbacks);
            let decoded: Result<Vec<Handoff>, _> =
                page.handoffs.iter().map(|handoff| decode(handoff)).collect();
            handoffs.extend(decoded?);
            decision = decision_in(&page).or(decision);
            let (before, is_last) = (theirs.current().epoch, handoffs.epoch().0 >= page.epoch);
            let is_passed = |recovery| self.epochs.read().handoffs().has_passed(recovery);
            if is_last && handoffs.iter().filter_map(Handoff::recovery).all(is_passed) {
                // A new client's first look ends here. It must not go on counting the founders if members or keys have changed.
                let newest = handoffs.last().and_then(|newest| Epoch::after(&newest.header));
                if newest
                    .is_some_and(|its| its.era() != self.current_era() || its.committee() != self.seats.get())
                {
                    handoffs.iter().try_for_each(|handoff| self.extend(handoff)).ok();
                }
                break;
            }
            handoffs.after(before).iter().try_for_each(|handoff| theirs.extend(handoff))?;
            if is_last || theirs.current().epoch == before {
                break;
            }
        }
        if self.root.has_twin_in(&theirs) {
            return Err(Setback::lie("one of its handoffs is not the one that the checkpoint pins"));
        }
        let is_open = self.epochs.read().precedence(&theirs, decision.as_ref()) == Precedence::Open;
        if is_open && theirs.has_missed_a_recovery_of(&self.root) {
            // Old machines that run on are a live quorum too, so none overrules the operator's choice.
            let advice = "its recovery knows nothing of the one in this client's checkpoint. If the members have made it later, \
                          put their newest checkpoint in place of that one";
            return Err(Setback::refused(Cause::Behind, advice));
        }
        if is_open {
            // Neither recovery knows of the other, so only a live quorum can choose.
            let (nonce, proof, _) = fetch_proof(source).await?;
            proof.check_standing(&nonce, &theirs)?;
        }
        let mut epochs = self.epochs.write();
        if is_open && epochs.newest_recovery() == known || epochs.gives_way_to(&theirs, decision.as_ref()) {
            let partings = epochs.missed_recoveries(&theirs).chain(theirs.missed_recoveries(&epochs));
            partings.for_each(|recovery| self.forget_given_up(recovery));
            *epochs = adopt(theirs);
            self.seats.set(self.directory.members(&epochs));
        }
        Ok(Showing { is_taken: epochs.newest_recovery() != known, handoffs, rollbacks })
    }

    /// If `handoff` is a recovery's, what was proved from its height on may no longer be canonical.
    fn forget_given_up(&self, handoff: &Handoff) {
        if handoff.recovery().is_some() {
            *self.recent.write() = Recent::default();
            self.highest.fetch_min(handoff.header.height.0, Ordering::AcqRel);
        }
    }

    /// Only replaced keys can have certified a block of the handoff's epoch that lies beyond it.
    fn forget_forged(&self, handoff: &Handoff) {
        let mut recent = self.recent.write();
        if recent.by_height.values().any(|sealed| ends_before(handoff, sealed.header())) {
            *recent = Recent::default();
            self.highest.fetch_min(handoff.header.height.0, Ordering::AcqRel);
        }
    }

    fn known(&self, headers: &[Header]) -> Option<Vec<Arc<Sealed>>> {
        let recent = self.recent.read();
        let find = |header: &Header| {
            recent.by_height.get(&header.height).filter(|known| known.header() == header).cloned()
        };
        headers.iter().map(find).collect()
    }

    fn remember(&self, finality: Verified<Finality>) -> Result<Vec<Arc<Sealed>>, Setback> {
        let finality = Arc::new(finality);
        let mut recent = self.recent.write();
        let mut proved = Vec::new();
        for (place, header) in finality.headers.iter().enumerate() {
            let sealed = Arc::new(Sealed {
                hash: header.hash(),
                finality: finality.clone(),
                place,
                is_before_checkpoint: false,
            });
            match recent.by_height.get(&header.height) {
                Some(known) if known.hash == sealed.hash => {}
                Some(_) => return Err(Setback::lie(format!("another block {} is certified", header.height))),
                None => {
                    recent.by_height.insert(header.height, sealed.clone());
                    recent.oldest_first.push_back(header.height);
                }
            }
            self.highest.fetch_max(header.height.0, Ordering::AcqRel);
            proved.push(sealed);
        }
        let Recent { by_height, oldest_first } = &mut *recent;
        for height in oldest_first.drain(..oldest_first.len().saturating_sub(HEADERS_KEPT)) {
            by_height.remove(&height);
        }
        Ok(proved)
    }
}

/// A liar could name any number.
const ROLLBACK_PROOFS_MAX: u32 = 64;

/// What came of the handoffs that a source has shown.
struct Showing {
    /// The proved epochs have gone over to another recovery.
    is_taken: bool,
    handoffs: Handoffs,
    /// How many [proofs of rollbacks](switchyard_types::RollbackProof) the source has.
    rollbacks: u32,
}

fn ends_before(Handoff { header: last, .. }: &Handoff, header: &Header) -> bool {
    header.epoch <= last.epoch && (header.height >= last.height || header.time > last.time) && header != last
}

pub async fn handoffs_after(known: EpochNumber, source: &Api) -> Result<HandoffsReply, Setback> {
    Ok(source
        .clone()
        .get_handoffs(HandoffsRequest { known_epoch: known.0, ..Default::default() })
        .await?
        .into_inner())
}

/// Unchecked.
pub fn decision_in(page: &HandoffsReply) -> Option<Approved<Decision>> {
    Some(Approved { motion: decode(&page.decision).ok()?, approvals: decode(&page.approvals).ok()? })
}
