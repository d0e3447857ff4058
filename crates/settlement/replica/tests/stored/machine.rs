//! One validator's disks, and a replica that follows a [`Chain`] on them.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_engine::LedgerJob;
use switchyard_engine::wire::Message;
use switchyard_replica::*;
use switchyard_store::{Disk, Point};
use switchyard_types::*;

use crate::chain::{Chain, PROTOCOLS, Turn};

pub const SETTINGS: Settings = Settings {
    awaits_archive: false,
    release: Build::THIS,
    me: ValidatorId(0),
    segment_bytes: 8 << 10,
    snapshot_period: Duration::from_secs(8),
    snapshot_every_transfers: 5,
    delta_every_transfers: u64::MAX,
    name_pages_per_run: 2,
    activity_marks_per_run: 40,
    retain: None,
};
pub const NO_SNAPSHOTS: Settings = Settings { snapshot_every_transfers: u64::MAX, ..SETTINGS };
pub const PRUNING: Settings = Settings { retain: Some(Duration::from_secs(10)), ..SETTINGS };

pub struct Machine<'a> {
    pub chain: &'a Chain,
    pub data: MemoryDisk,
    pub mark: MemoryDisk,
    pub settings: Settings,
    /// The newest turn that a sync has confirmed.
    pub confirmed: Option<usize>,
    /// Stands for the chance that goes into a new mark.
    pub luck: u64,
}

/// The forms that damage takes.
pub const HARMS: [fn(&Machine, &str, u64); 2] = [
    |machine, file, offset| machine.spoil(file, offset),
    |machine, file, offset| machine.data.break_sector(file, offset),
];

pub struct Process<'a> {
    pub replica: Replica,
    pub chain: &'a Chain,
    pub next_turn: usize,
    pub now: Time,
    /// Commits come at once, whatever their times say.
    pub is_block_time_leaping: bool,
}

impl<'a> Machine<'a> {
    pub fn new(chain: &'a Chain, settings: Settings) -> Self {
        let machine = Self {
            chain,
            data: MemoryDisk::new(),
            mark: MemoryDisk::new(),
            settings,
            confirmed: None,
            luck: 0,
        };
        set_up(&machine.disks(), &chain.genesis).unwrap();
        machine
    }

    /// A machine that has followed the whole chain, and its process.
    pub fn at_tip(chain: &'a Chain, settings: Settings) -> (Self, Process<'a>) {
        let mut machine = Self::new(chain, settings);
        let process = machine.run_to(chain.turns.len());
        (machine, process)
    }

    pub fn disks(&self) -> Disks {
        let disks = Disks::memory(&self.data, &self.mark);
        Disks { fresh_token: disks.fresh_token ^ self.luck << 32, ..disks }
    }

    pub fn backup(&self) -> Self {
        Self { data: self.data.backup(), mark: self.mark.backup(), ..*self }
    }

    pub fn crash(&self, seed: Option<u64>) {
        for disk in [&self.data, &self.mark] {
            disk.fail_after(None);
            disk.set_capacity(None);
            disk.crash(seed);
        }
    }

    pub fn files(&self, suffix: &str) -> Vec<String> {
        self.data.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
    }

    pub fn spoil(&self, file: &str, offset: u64) {
        let file = self.data.open(file).unwrap().unwrap();
        file.write(offset, &[!file.read(offset, 1).unwrap()[0]]).unwrap();
        file.sync().unwrap();
    }

    /// An offset in each piece, in the manifest and in the table of a snapshot that this machine has taken itself.
    pub fn middles_of_chunks(&self, snapshot: &str) -> Vec<u64> {
        let file = self.data.open(snapshot).unwrap().unwrap();
        let bytes = file.read(0, file.size().unwrap() as usize).unwrap();
        let (bytes, length) = bytes.split_last_chunk().unwrap();
        let mut table = &bytes[bytes.len() - u32::from_le_bytes(*length) as usize..];
        let mut ends: Vec<u64> = borsh::BorshDeserialize::deserialize(&mut table).unwrap();
        ends.push(bytes.len() as u64);
        ends.windows(2).map(|ends| ends[0].midpoint(ends[1])).collect()
    }

    /// Puts the `backup`'s file in the place of its own.
    pub fn restore(&self, backup: &Machine, name: &str) {
        let file = backup.data.open(name).unwrap().unwrap();
        self.data.remove(name).unwrap();
        let copy = self.data.create(name).unwrap();
        copy.write(0, &file.read(0, file.size().unwrap() as usize).unwrap()).unwrap();
        copy.sync().and_then(|()| self.data.sync()).unwrap();
    }

    /// It must need nothing from its peers.
    pub fn start(&self) -> Result<Process<'a>, ReplicaError> {
        self.start_alone().inspect(|process| assert_eq!(process.replica.recovered.standstill, None))
    }

    /// For a harmed disk. If it stands still, a sound peer supplies what it asks for, and it starts again as a node would.
    pub fn start_with_help(&self) -> Result<Process<'a>, ReplicaError> {
        let mut process = self.start_alone()?;
        while process.replica.recovered.standstill.is_some() {
            let holder = || Machine::at_tip(self.chain, NO_SNAPSHOTS).1.replica.reader;
            process.ask(&[self.chain.holder.get_or_init(holder)], 60)?;
            assert!(process.replica.chores.must_reopen(), "{:?}", process.replica.recovered.standstill);
            process = self.start_alone()?;
        }
        Ok(process)
    }

    pub fn start_alone(&self) -> Result<Process<'a>, ReplicaError> {
        Process::start(&self.disks(), self.chain, self.settings)
    }

    pub fn recover(&self) -> Recovered {
        self.start().unwrap().replica.recovered
    }

    pub fn recover_with_help(&self) -> Recovered {
        self.start_with_help().unwrap().replica.recovered
    }

    /// Starts, follows the chain up to `turn`, and lets the chores catch up.
    pub fn run_to(&mut self, turn: usize) -> Process<'a> {
        let mut process = self.start().unwrap();
        self.follow(&mut process, turn).unwrap();
        (0..8).for_each(|_| process.do_chores().unwrap());
        process
    }

    pub fn follow(&mut self, process: &mut Process, until: usize) -> Result<(), StoreError> {
        while process.next_turn < until.min(self.chain.turns.len()) {
            self.confirmed = process.take_turn()?.max(self.confirmed);
            process.do_chores()?;
        }
        Ok(())
    }

    /// Whether `recovered` holds every commit, proposal and checkpoint that a sync has confirmed.
    pub fn is_whole(&self, recovered: &Recovered) -> bool {
        let (tip, mark) = (Point::of(&recovered.tip), recovered.checkpoint.as_ref().map(|its| its.mark));
        self.chain.turns[..self.confirmed.map_or(0, |turn| turn + 1)].iter().all(|turn| match turn {
            Turn::Commit(commit) => end_of(commit) <= tip,
            Turn::Vote { epoch, step, checkpoint } => {
                let is_settled = Point { epoch: *epoch, sequence: step.proposal.sequence } <= tip;
                let is_held =
                    || recovered.uncertified.contains(&(step.proposal.clone(), step.batches.clone()));
                mark >= Some(checkpoint.mark) && (is_settled || is_held())
            }
        })
    }
}

pub fn end_of(commit: &Commit) -> Point {
    Point { epoch: commit.epoch, sequence: commit.certificate.statement.slot.sequence }
}

impl<'a> Process<'a> {
    /// Checks that the start arrives at a tip of the chain, with that tip's state and epochs.
    pub fn start(disks: &Disks, chain: &'a Chain, settings: Settings) -> Result<Self, ReplicaError> {
        let replica = open(disks, &chain.genesis, || chain.accounts.iter().copied(), PROTOCOLS, settings)?;
        let Recovered { tip, epochs, .. } = &replica.recovered;
        let is_done = |turn: &Turn| matches!(turn, Turn::Commit(commit) if end_of(commit) <= Point::of(tip));
        let next_turn = chain.turns.iter().rposition(is_done).map_or(0, |done| done + 1);
        let mut begun = chain.commits.iter().filter_map(|commit| Epoch::after(&commit.handoff()?.header));
        let expected = begun.find(|epoch| epoch.config.number == Point::of(tip).epoch);
        assert_eq!(*epochs.current(), expected.or(Epoch::after(&chain.genesis.header())).unwrap());
        let held = replica.reader.history().handoffs();
        if replica.recovered.standstill.is_some() {
            // The log may prove later epochs than the replay has reached.
            let is_true =
                |handoff: &Handoff| chain.commits.iter().any(|its| its.handoff().as_ref() == Some(handoff));
            assert!(held.epoch() >= epochs.handoffs().epoch() && held.iter().all(is_true));
        } else {
            assert_eq!(held, *epochs.handoffs());
        }
        let height = tip.header.height;
        let process = Self { replica, chain, next_turn, now: Time(0), is_block_time_leaping: false };
        process.check_accounts(height).unwrap();
        Ok(process)
    }

    pub fn history(&self) -> &History {
        self.replica.reader.history()
    }

    pub fn check_accounts(&self, height: Height) -> Result<(), ReadError> {
        let accounts = self.replica.reader.accounts_at(&self.chain.watched(), height)?;
        assert_eq!(accounts, self.chain.states[height.0 as usize], "at height {height}");
        Ok(())
    }

    /// Returns the turn's number if it ended in a sync. Like an engine, it never lowers its checkpoint.
    pub fn take_turn(&mut self) -> Result<Option<usize>, StoreError> {
        let Replica { executor, writer, recovered, reader, .. } = &mut self.replica;
        match self.chain.turns[self.next_turn].clone() {
            Turn::Vote { epoch, step: Step { proposal, batches, .. }, checkpoint } => {
                let job = LedgerJob::Execute { proposal: proposal.clone(), batches: batches.clone() };
                let execution = Record::Execution(executor.run(job).unwrap());
                let newest = recovered.checkpoint.clone().filter(|old| old.mark > checkpoint.mark);
                let checkpoint = Record::Checkpoint(newest.unwrap_or(checkpoint));
                let records = [Record::Proposal { epoch, proposal, batches }, execution, checkpoint];
                writer.append(&records, Some(self.next_turn as u64))?;
            }
            Turn::Commit(commit) => {
                let (before, newest) = (reader.history().tip().time, commit.headers().next_back());
                let elapsed =
                    newest.map(|newest| newest.time - before).filter(|_| !self.is_block_time_leaping);
                self.now = self.now + elapsed.unwrap_or_default();
                executor.run(LedgerJob::Commit(commit.clone()));
                writer.append(&[Record::Commit(commit)], None)?;
            }
        }
        self.next_turn += 1;
        Ok(writer.finish()?.map(|ticket| ticket as usize))
    }

    /// Runs the chores for so many simulated seconds, or until they want a new start. `peers` are validators 1 and up.
    pub fn ask(&mut self, peers: &[&Reader], seconds: u64) -> Result<(), StoreError> {
        self.ask_but(None, peers, seconds)
    }

    /// The same while one of them is `silent`.
    pub fn ask_but(
        &mut self,
        silent: Option<ValidatorId>,
        peers: &[&Reader],
        seconds: u64,
    ) -> Result<(), StoreError> {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end && !self.replica.chores.must_reopen() {
            self.do_chores()?;
            let frames = self.replica.chores.take_frames();
            for (peer, frame) in frames.into_iter().filter(|(peer, _)| Some(*peer) != silent) {
                let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
                for frame in peers[(peer.index() + peers.len() - 1) % peers.len()].serve(&request).frames {
                    let Ok(Message::Stored(bytes)) = Message::decode(&frame) else { continue };
                    self.replica.chores.download(self.now, DownloadInput::Reply { peer, bytes })?;
                }
            }
        }
        Ok(())
    }

    /// The same with peers that all answer as `peer` does, a `round_trip` later.
    pub fn ask_afar(&mut self, peer: &Reader, round_trip: Duration, seconds: u64) {
        let (end, mut asked) = (self.now + Duration::from_secs(seconds), VecDeque::new());
        while self.now < end && !self.replica.chores.must_reopen() {
            self.do_chores().unwrap();
            asked.extend(
                self.replica.chores.take_frames().into_iter().map(|ask| (self.now + round_trip, ask)),
            );
            while let Some((_, (from, frame))) = asked.pop_front_if(|(due, _)| *due <= self.now) {
                let Ok(Message::Request(request)) = Message::decode(&frame) else { panic!("not a request") };
                for frame in peer.serve(&request).frames {
                    let Ok(Message::Stored(bytes)) = Message::decode(&frame) else { continue };
                    self.replica
                        .chores
                        .download(self.now, DownloadInput::Reply { peer: from, bytes })
                        .unwrap();
                }
            }
        }
    }

    pub fn do_chores(&mut self) -> Result<(), StoreError> {
        self.now = self.replica.chores.run(self.now)?;
        Ok(())
    }
}
