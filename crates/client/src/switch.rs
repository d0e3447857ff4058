//! Changing the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use switchyard_types::{
    Action, Approvable, Approved, Committee, Epoch, EpochChain, Header, Height, MemberOrder,
    MembershipMotion, Motion, Signers, Switch, TestKey, ValidatorId, ValidatorSet,
};
use tokio::time::{Instant, sleep};

use crate::trail::Last;
use crate::{Client, Confirmation, Error, Overview, PeerOverview};

/// A validator that takes longer to give its status counts as down.
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(2);
/// A status is a snapshot, and may not yet show validators that have just started or stopped.
const STATUS_LAG_MAX: Duration = Duration::from_secs(1);

/// Who could take part in a switch now. It rests on what validators say, so it can only warn.
#[derive(Clone, Debug)]
pub struct Support {
    /// Live, voting, and with the protocol in their release.
    pub able: ValidatorSet,
    /// Live, and with a release that lacks it.
    pub lacking: ValidatorSet,
    /// The seals that the last block before the switch needs.
    pub needed: usize,
    /// Those that a switch out of `raft` waits for, since they have missed a change of members or keys.
    pub laggards: ValidatorSet,
}

impl Support {
    /// A validator is what most `views` say that it is.
    fn of(views: &[Overview], needed: usize, can_run: impl Fn(&PeerOverview) -> bool) -> Self {
        let agreed = |holds: &dyn Fn(&PeerOverview) -> bool| {
            let mut counts = BTreeMap::<_, usize>::new();
            for view in views {
                let peers = view.peers.iter().filter(|peer| peer.live && holds(peer));
                for validator in peers.map(|peer| peer.validator).collect::<BTreeSet<_>>() {
                    *counts.entry(validator).or_default() += 1;
                }
            }
            counts
                .into_iter()
                .filter(|(_, count)| 2 * count > views.len())
                .map(|(validator, _)| validator)
                .collect()
        };
        Self {
            able: agreed(&|peer| peer.voting && can_run(peer)),
            lacking: agreed(&|peer| !peer.protocols.is_empty() && !can_run(peer)),
            needed,
            laggards: ValidatorSet::default(),
        }
    }

    pub fn is_enough(&self) -> bool {
        self.able.len() >= self.needed && self.laggards.is_empty()
    }
}

/// By the median of the `views`. A validator that has restarted does not know how far those have come that are down.
fn laggards_of_pilot(epochs: &EpochChain, views: &[Overview]) -> ValidatorSet {
    let in_view = |view: &Overview| {
        let seen = |member| view.peers.iter().find(|peer| peer.validator == member);
        epochs.laggards_of_pilot(|member| seen(member).map_or(Height(0), |peer| peer.height))
    };
    let mut all = Vec::from_iter(views.iter().map(in_view));
    all.sort_by_key(ValidatorSet::len);
    all.get(all.len() / 2).copied().unwrap_or_default()
}

impl Client {
    /// Asks every validator about its peers. It first waits for the end of an epoch that is ending.
    pub async fn support(&self, switch: &Switch, newest: &Header) -> Result<Support, Error> {
        let signers = self.epoch_after(&self.await_new_keys(newest).await?).await?;
        let needed = signers.sealers_needed(switch.model);
        let (mut support, views) =
            self.survey(needed, |peer| peer.protocols.contains(&switch.protocol)).await;
        if switch.model > signers.model {
            support.laggards = laggards_of_pilot(&self.epochs(), &views);
        }
        Ok(support)
    }

    /// The same for going on without `absent`, as while its key is being replaced, through any pending switch.
    pub async fn support_without(&self, absent: ValidatorId, newest: &Header) -> Result<Support, Error> {
        let newest = self.await_new_keys(newest).await?;
        let signers = self.epoch_after(&newest).await?;
        let needed =
            signers.sealers_needed(newest.pending_switch.map_or(signers.model, |switch| switch.model));
        Ok(self.survey(needed, |peer| peer.validator != absent).await.0)
    }

    /// The same for the members that `motion` leaves. A newcomer is not among the able, since the others must readmit it.
    pub async fn support_after(&self, motion: &MembershipMotion, newest: &Header) -> Result<Support, Error> {
        let signers = self.epoch_after(&self.await_new_keys(newest).await?).await?;
        let size = motion.size_after(signers.committee().validators().collect());
        Ok(self
            .survey(Committee::new(size).quorum(signers.model), |peer| peer.validator != motion.member)
            .await
            .0)
    }

    /// A header from after any new keys that `newest` has ordered. Their validators vote until then, and no longer.
    async fn await_new_keys(&self, newest: &Header) -> Result<Header, Error> {
        let (deadline, mut header) = (Instant::now() + self.timeout, newest.clone());
        while header.epoch_ending && header.epoch == newest.epoch && header.next_epoch.is_none() {
            if Instant::now() >= deadline {
                let detail = "an earlier order has yet to end the epoch, and may change who votes".into();
                return Err(Error::Behind { detail });
            }
            sleep(STATUS_LAG_MAX / 5).await;
            header = self.latest_header().await?;
        }
        Ok(header)
    }

    async fn epoch_after(&self, newest: &Header) -> Result<Signers, Error> {
        self.epoch(newest.next_epoch.as_ref().map_or(newest.epoch, |next| next.number)).await
    }

    /// Enough must be able twice in a row. What a validator said under older keys does not count.
    async fn survey(
        &self,
        needed: usize,
        can_run: impl Fn(&PeerOverview) -> bool,
    ) -> (Support, Vec<Overview>) {
        let era_began =
            self.epochs().handoffs().iter().rfind(|last| last.begins_era()).map(|last| last.header.height);
        let hasty = self.with_timeout(SURVEY_WAIT_MAX.min(self.timeout));
        let (began, mut was_enough) = (Instant::now(), false);
        loop {
            let views = join_all(self.validators().map(|validator| hasty.overview(validator))).await;
            let mut views: Vec<_> = views.into_iter().flatten().collect();
            let members = self.committee();
            views.iter_mut().for_each(|view| view.peers.retain(|peer| members.has(peer.validator)));
            for peer in views.iter_mut().flat_map(|view| &mut view.peers) {
                peer.voting &= Some(peer.height) >= era_began;
            }
            let support = Support::of(&views, needed, &can_run);
            let is_settled = if support.is_enough() { was_enough } else { began.elapsed() > STATUS_LAG_MAX };
            if is_settled {
                return (support, views);
            }
            was_enough = support.is_enough();
            sleep(STATUS_LAG_MAX / 5).await;
        }
    }

    /// Test networks only: `motion` with every member's approval.
    pub fn approved_by_all<M: Approvable>(&self, motion: M) -> Result<Approved<M>, Error> {
        let (test, generation) =
            (self.network().genesis.test.ok_or(Error::NotTestNetwork)?, self.generation());
        let approve = |member| (member, motion.approve(generation, &test.key(TestKey::Operator(member))));
        let approvals = self.committee().validators().map(approve).collect();
        Ok(Approved { motion, approvals })
    }

    /// Test networks only: approves the switch for every member and has it ordered. `newest` is a recent
    /// header, for the motion's number.
    pub async fn schedule_switch(&self, switch: Switch, newest: &Header) -> Result<Confirmation, Error> {
        let test = self.network().genesis.test.ok_or(Error::NotTestNetwork)?;
        let motion = Motion { number: newest.motions, switch, cancel: false };
        let operator = |member| test.key(TestKey::Operator(member));
        let member = self.ready(None).await?;
        let order = MemberOrder::Switch(Box::new(self.approved_by_all(motion)?));
        let confirmation =
            self.submit(&self.sign(&operator(member), None, Action::Member { member, order }), None).await?;
        match confirmation.outcomes()[0] {
            outcome if outcome.is_success() => Ok(confirmation),
            outcome => Err(Error::Rejected { outcome }),
        }
    }

    /// Waits for the block before `switch.height`, and returns the epoch that it starts. None if the
    /// switch was cancelled.
    pub async fn await_switch(&self, switch: &Switch) -> Result<Option<Epoch>, Error> {
        let run = self.follow_after(Height(switch.height.0.saturating_sub(1)), Last::Nothing).next().await?;
        let (last, _) = &run[0];
        Ok(Epoch::after(&last.block.header).filter(|epoch| epoch.config.protocol == switch.protocol))
    }
}
