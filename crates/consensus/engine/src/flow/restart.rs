//! Starting from a disk and saving to it, and starting the epoch's module.

mod ending;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::{Note, Place, Reported, Reputation, Start};

use self::ending::Ending;
use super::exit::Alibi;
use super::*;
use crate::chain::Sealed;
use crate::voting::guard::HighWater;

/// Why the validator may have forgotten a vote.
#[derive(Default, BorshSerialize, BorshDeserialize)]
enum Amnesia {
    #[default]
    None,
    Whole(String),
    /// It has cast no such vote beyond a crash epoch, if the alibi holds.
    Bounded(String, Alibi),
}

/// A checkpoint's state.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Saved {
    /// Outlives the epoch, until a rejoin. The rest is of the mark's epoch.
    amnesia: Amnesia,
    high_water: HighWater,
    sealed: Sealed,
    /// These two come last, since the log does not write again an ending that has not changed.
    module: Option<WireNote>,
    ending: Ending,
}

/// What still holds of `checkpoint` in the epoch that the disk ends in.
fn restore(checkpoint: Option<&Checkpoint>, epoch: EpochNumber) -> Saved {
    let Some(Checkpoint { mark, state }) = checkpoint else { return Saved::default() };
    let lost = |reason: &str| Saved { amnesia: Amnesia::Whole(reason.into()), ..Saved::default() };
    match borsh::from_slice::<Saved>(state) {
        Err(_) => lost("its last checkpoint cannot be read"),
        Ok(_) if mark.epoch > epoch => lost("its chain ends before its last checkpoint"),
        Ok(saved) if mark.epoch < epoch => {
            Saved { amnesia: saved.amnesia, ending: saved.ending, ..Saved::default() }
        }
        Ok(saved) => saved,
    }
}

/// The highest statement of each kind that `checkpoint` records as signed, in its mark's epoch.
pub fn high_water_of(checkpoint: &Checkpoint) -> Vec<Statement> {
    restore(Some(checkpoint), checkpoint.mark.epoch).high_water
}

impl Core {
    pub fn new(now: Time, config: Config, recovered: Recovered) -> Self {
        let Recovered { epochs, tip, checkpoint, uncertified, evidence, amnesia, marked, standstill } =
            recovered;
        let (me, committee) = (config.me, epochs.current().committee().padded_to(config.me.index() + 1));
        let saved = restore(checkpoint.as_ref(), epochs.current().config.number);
        let mark = checkpoint.map(|checkpoint| checkpoint.mark).unwrap_or_default();
        let amnesia = amnesia.map_or(saved.amnesia, Amnesia::Whole);
        let intervals = Intervals::new(committee, None, ms(0), 0.0);
        let mut core = Self {
            now,
            intervals,
            cadence: Cadence::default(),
            epoch: EpochState { saved_module: saved.module, ..EpochState::new(epochs.current().committee()) },
            outbox: Outbox::default(),
            stagger: Stagger::new(config.me, committee),
            peers: Peers::new(now, me, committee, config.wall_clock, config.secret),
            heartbeats: Default::default(),
            router: Router::new(me, committee, config.nonce as u64)
                .with_room(config.budget.more_shards_bytes),
            guard: Guard::new(me, config.key.clone(), *epochs.network(), &saved.high_water),
            mark,
            mempool: Mempool::new(me, committee, config.budget.pool_bytes_per_peer, config.verifiers),
            fetcher: Fetcher::default(),
            server: Server::new(committee),
            reads: Reads::new(intervals.probe),
            probers: Probers::new(committee, intervals.probe),
            recovery: Recovery::new(
                now,
                committee,
                Rejoin { validator: me, nonce: config.nonce },
                config.earlier_start,
                mark,
                config.vouched,
            ),
            lineages: Lineages::default(),
            corroboration: Corroboration::default(),
            newcomer: Default::default(),
            proved: None,
            own_batches: Default::default(),
            gathering: Default::default(),
            drain: None,
            stream: Default::default(),
            returning_since: Some(now),
            early: vec![Default::default(); committee.numbers()],
            evidence,
            laggards: Default::default(),
            backlog: Default::default(),
            timers: Timers::default(),
            leader: None,
            work_stirred: false,
            counters: Counters::default(),
            halted: false,
            chain: Chain::new(now, epochs, tip),
            config,
        };
        core.recovery.marked = marked;
        core.mempool.pool.credit.follow(core.chain.epochs.current().version);
        core.mempool.pool.credit.restore(saved.ending.lessees, core.chain.tip.time);
        if let Some(reason) = standstill {
            tracing::warn!(reason, "standing still until its peers have supplied what its disk has lost");
            core.recovery.stand_still(reason);
        } else {
            match amnesia {
                Amnesia::None => {}
                Amnesia::Whole(reason) => core.follow(reason),
                Amnesia::Bounded(reason, alibi) => core.resume_with(reason, alibi),
            }
        }
        core.halt_if_outdated();
        core.chain.restore(now, uncertified, &mut core.mempool.pool, &mut core.outbox);
        core.chain.restore_sealed(saved.sealed);
        core.peers.clock.note_block(now, &core.chain.tip);
        let unknown = core.may_have_missed_leap(&saved.high_water).then_some(Timestamp(0));
        unknown.or(saved.ending.sure_time).into_iter().for_each(|time| core.peers.clock.restore(now, time));
        core
    }

    /// Only a vote saves the time from which deadlines count, so blocks beyond the last seal may hold a leap that the disk does
    /// not tell of. Byzantine voters that saw it would refuse this validator's proposals. A crash epoch's leader decides alone.
    fn may_have_missed_leap(&self, high_water: &HighWater) -> bool {
        let tip = self.chain.tree.anchor.sequence;
        self.chain.epochs.current().model == FaultModel::Crash
            && !high_water.iter().any(|Statement { slot, .. }| slot.kind == SEAL && slot.sequence >= tip)
    }

    /// Writes a checkpoint if one is needed, and only then asks `module` for its part.
    pub fn save(&mut self, module: impl FnOnce() -> Option<Note>) {
        let epoch = self.epoch_number();
        if self.outbox.needs_checkpoint() {
            let saved = Saved {
                amnesia: match (self.recovery.amnesia(), self.epoch.exit.alibi()) {
                    (None, _) => Amnesia::None,
                    (Some(reason), None) => Amnesia::Whole(reason.into()),
                    (Some(reason), Some(alibi)) => Amnesia::Bounded(reason.into(), alibi),
                },
                high_water: self.guard.high_water(),
                sealed: self.chain.sealed().clone(),
                module: module().map(votes::to_wire).or_else(|| self.epoch.saved_module.take()),
                ending: Ending {
                    lessees: self.mempool.pool.credit.lessees(self.me()),
                    sure_time: self.peers.clock.time_to_save(self.now),
                },
            };
            self.mark = Mark { epoch, serial: self.mark.serial + 1 };
            self.outbox.write_synced(
                self.now,
                epoch,
                Some((self.guard.sign_mark(self.mark), encode(&saved))),
            );
            self.epoch.saved_module = saved.module;
        } else if self.outbox.is_sync_overdue() {
            self.outbox.write_synced(self.now, epoch, None);
        }
    }

    /// Where liars are tolerated, a machine that was put back from an image counts as one, and a peer's word could
    /// not be taken anyway.
    pub(super) fn saved_for_report(&self) -> Option<Reported> {
        let is_trusted = self.chain.epochs.current().config.model == FaultModel::Crash;
        let saved = self.epoch.saved_module.as_ref().filter(|_| is_trusted)?.body.clone();
        let sealed = self.chain.sealed().iter().filter_map(|(id, _)| self.chain.tree.get(*id));
        Some(Reported {
            saved,
            sealed: sealed.map(|node| Place::of(&node.proposal)).max_by_key(|its| its.rank()),
        })
    }

    /// Starts the epoch's module, if this validator may sign in it.
    pub fn start_module(
        &mut self,
        reputation: Option<Reputation>,
    ) -> Option<Box<dyn switchyard_protocol::Module>> {
        if !self.may_sign() {
            return None;
        }
        let epoch = self.chain.epochs.current();
        let Some(protocol) = self.protocol().copied() else {
            self.halt(Halt::UnknownProtocol {
                epoch: epoch.config.number,
                protocol: epoch.config.protocol.clone(),
            });
            return None;
        };
        let check = |note| {
            votes::check_note(epoch, &mut self.epoch.tally, note).expect("it was checked before it was saved")
        };
        let module = (protocol.start)(Start {
            now: self.now,
            me: self.config.me,
            committee: epoch.committee(),
            first_leader: epoch.config.first_leader,
            succession: epoch.succession(),
            origin: epoch.id,
            anchor: self.chain.tree.anchor.clone(),
            saved: self.epoch.saved_module.clone().map(check),
            reported: self.recovery.take_reported(epoch, self.chain.position()),
            reputation: reputation.unwrap_or_else(|| Reputation::new(epoch.committee())),
            seed: (self.config.nonce >> 64) as u64 ^ epoch.config.number.0,
        });
        self.epoch.events = [Event::Timer].into();
        self.work_stirred = true;
        Some(module)
    }
}
