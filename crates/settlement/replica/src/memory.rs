//! What a validator keeps beside its mark, so that it outlasts the data. A lost or restored disk then takes no recovery,
//! replaced key, standing order or account number with it into the next recovery.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use switchyard_store::{Disk, Disks, Preamble, StoreError};
use switchyard_types::{
    Approved, Decision, Electorate, EpochChain, Generation, Genesis, Handoffs, KEYS_PER_MEMBER_MAX,
    Knowledge, NetworkId, OrderEvidence, Record, RollbackProof, Round, encode,
};

use crate::Executor;
use crate::orders::Orders;
use crate::slots::unless_damaged;

const FILE: &str = "epochs";
const ORDERS_FILE: &str = "orders";
const PROOFS_FILE: &str = "rollbacks";
const ORDERS_PAGE_BYTES: usize = 64 << 10;
/// The number of accounts is rounded up to a multiple of this, so that few votes wait for the file to be written.
const ACCOUNTS_STEP: u32 = 1 << 10;
/// Several may be under way at once, and any of them may be the one that is certified.
const DECISIONS_MAX: usize = 4;

#[derive(Clone, Default, BorshSerialize)]
struct Stored {
    handoffs: Handoffs,
    accounts: u32,
    /// The highest round comes last.
    decisions: Vec<Approved<Decision>>,
}

#[derive(Default)]
struct Kept {
    /// None until the validator has voted. Before that it may lack a recovery that it took part in.
    epochs: Option<EpochChain>,
    stored: Stored,
    is_unsaved: bool,
    /// Each with the furthest chain that has held its recovery. Only the members' approvals add one, and none is ever dropped.
    proofs: Vec<Arc<RollbackProof>>,
    are_proofs_unsaved: bool,
}

impl Kept {
    /// Brings the proofs up to the remembered chain and decisions, before a later recovery displaces either.
    fn renew_proofs(&mut self, checkpoint: Option<&EpochChain>) {
        let Some(epochs) = &self.epochs else { return };
        let decisions = self.proofs.iter().map(|its| &its.decision).chain(&self.stored.decisions);
        for proof in Vec::from_iter(decisions.filter_map(|its| RollbackProof::new(epochs, its))) {
            self.take_proof(proof, checkpoint);
        }
    }

    fn take_proof(&mut self, proof: RollbackProof, checkpoint: Option<&EpochChain>) {
        let Some(kept) = self.proofs.iter_mut().find(|its| its.decision.motion == proof.decision.motion)
        else {
            self.are_proofs_unsaved = true;
            return self.proofs.push(proof.into());
        };
        let kept = Arc::make_mut(kept);
        self.are_proofs_unsaved |=
            join(&mut kept.decision, proof.decision, self.epochs.iter().chain(checkpoint));
        if is_further(&proof.epochs, &kept.epochs) {
            (kept.epochs, self.are_proofs_unsaved) = (proof.epochs, true);
        }
    }
}

pub struct Memory {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    checkpoint: Option<EpochChain>,
    kept: Mutex<Kept>,
    orders: Mutex<Orders>,
    writing: Mutex<()>,
}

impl Memory {
    /// A damaged file counts as none. Any other failure to read it may pass, so the file must not be written anew for that.
    pub fn open(disks: &Disks, genesis: &Genesis) -> Result<Self, StoreError> {
        let read = |name| {
            let whole = || disks.mark.open(name)?.map(|file| file.read(0, file.size()? as usize)).transpose();
            unless_damaged(whole()).map(|bytes| contents(&bytes??, genesis, name))
        };
        let mut kept = read(FILE)?.and_then(|bytes| parse(&bytes, genesis)).unwrap_or_default();
        let known = kept.epochs.clone().unwrap_or_else(|| EpochChain::new(genesis));
        let encoded = read(PROOFS_FILE)?.and_then(|bytes| borsh::from_slice::<Vec<Vec<u8>>>(&bytes).ok());
        kept.proofs.extend(
            encoded.iter().flatten().filter_map(|its| RollbackProof::decode(its, &known).map(Arc::new)),
        );
        kept.renew_proofs(None);
        let proofs = read(ORDERS_FILE)?.and_then(|bytes| borsh::from_slice::<Vec<_>>(&bytes).ok());
        let (mut orders, network) = (Orders::default(), genesis.id());
        proofs.into_iter().flatten().for_each(|proof| orders.note(proof, &network, &kept.stored.handoffs));
        orders.is_unsaved = false;
        Ok(Self {
            disk: disks.mark.clone(),
            network,
            checkpoint: None,
            kept: Mutex::new(kept),
            orders: orders.into(),
            writing: Mutex::default(),
        })
    }

    /// The operator's checkpoint stands in for what a new machine cannot remember.
    #[must_use]
    pub fn with_checkpoint(self, checkpoint: Option<EpochChain>) -> Self {
        let mut kept = self.kept.lock();
        for proof in checkpoint.iter().flat_map(EpochChain::rollback_proofs) {
            kept.take_proof(RollbackProof::clone(proof), checkpoint.as_ref());
        }
        kept.renew_proofs(checkpoint.as_ref());
        drop(kept);
        Self { checkpoint, ..self }
    }

    pub fn checkpoint(&self) -> Option<&EpochChain> {
        self.checkpoint.as_ref()
    }

    /// Gives `ask` what this validator knows beside the chain that it `held`. A chain that a client has `shown` counts only if
    /// the keys of the held one have led to it.
    pub fn with_knowledge<T>(
        &self,
        held: &EpochChain,
        shown: Option<&EpochChain>,
        ask: impl FnOnce(Knowledge) -> T,
    ) -> T {
        let (remembered, carried_out) = (self.epochs(), self.decision_for(held.handoffs()));
        let shown = shown.filter(|its| held.is_reached_by(its, None));
        let known = remembered.iter().chain(&self.checkpoint).chain(shown).collect();
        ask(Knowledge { held, carried_out: carried_out.as_ref(), known, progress: None })
    }

    /// The furthest that this validator has been on the chain with the latest recovery.
    pub fn epochs(&self) -> Option<EpochChain> {
        self.kept.lock().epochs.clone()
    }

    pub fn handoffs(&self) -> Handoffs {
        self.kept.lock().stored.handoffs.clone()
    }

    /// No block that this validator has executed, on any chain, has had more.
    pub fn accounts(&self) -> u32 {
        self.kept.lock().stored.accounts
    }

    pub fn decision(&self, round: Round) -> Option<Approved<Decision>> {
        let kept = self.kept.lock();
        let mut decisions = kept.proofs.iter().map(|its| &its.decision).chain(&kept.stored.decisions);
        decisions.find(|its| its.motion.round() == round).cloned()
    }

    /// Oldest first.
    pub fn rollback_proofs(&self) -> Vec<Arc<RollbackProof>> {
        self.kept.lock().proofs.clone()
    }

    /// One that convinces `checker`, if the remembered chain and its newest decision do not.
    pub fn earlier_proof_for(&self, checker: &EpochChain) -> Option<Arc<RollbackProof>> {
        let proof = self.rollback_proofs().into_iter().rfind(|its| its.convinces(checker))?;
        let suffices =
            |own: EpochChain| checker.gives_way_to(&own, self.decision_for(own.handoffs()).as_ref());
        (!self.epochs().is_some_and(suffices)).then_some(proof)
    }

    /// That of the newest recovery among these `handoffs`.
    pub fn decision_for(&self, handoffs: &Handoffs) -> Option<Approved<Decision>> {
        self.decision(handoffs.recoveries().next_back()?.certificate.statement.slot.round)
    }

    /// If `own` and the remembered chain have unrelated recoveries, a live quorum must have chosen `own`.
    pub fn note_epochs(&self, own: EpochChain) {
        let mut kept = self.kept.lock();
        if kept.epochs.as_ref().is_none_or(|old| is_further(&own, old)) {
            (kept.stored.handoffs, kept.is_unsaved) = (own.handoffs().clone(), true);
            kept.epochs = Some(own);
            kept.renew_proofs(self.checkpoint.as_ref());
        }
    }

    pub fn note_orders(&self, records: &[Record]) {
        for record in records {
            if let Record::Commit(commit) = record {
                for proof in OrderEvidence::all_in(commit) {
                    let kept = self.kept.lock();
                    self.orders.lock().note(proof, &self.network, &kept.stored.handoffs);
                }
            }
        }
    }

    /// Forgets the orders that the state of a validator which is just starting has overtaken. The download of a snapshot
    /// notes no orders, so a later order on the same subject may have gone unnoted.
    pub fn forget_overtaken_orders(&self, executor: &Executor, epochs: &EpochChain) {
        if let Ok(ledger) = executor.ledger.read().live() {
            self.orders.lock().forget_overtaken(ledger, epochs);
        }
    }

    /// A page of encoded [`OrderEvidence`], after so many `skipped` items.
    pub fn orders(&self, skipped: usize) -> Vec<Vec<u8>> {
        let mut bytes = 0;
        let has_room = |proof: &Vec<u8>| {
            bytes += proof.len();
            bytes - proof.len() < ORDERS_PAGE_BYTES
        };
        self.orders.lock().all().skip(skipped).map(|its| encode(&its)).take_while(has_room).collect()
    }

    pub fn note_accounts(&self, count: u32) {
        let count = count.checked_next_multiple_of(ACCOUNTS_STEP).unwrap_or(count);
        let mut kept = self.kept.lock();
        kept.is_unsaved |= count > kept.stored.accounts;
        kept.stored.accounts = kept.stored.accounts.max(count);
    }

    /// Keeps a decision that anybody may have sent, if the members approved it for the newest recovery of these `epochs`.
    pub fn note_decision_of(&self, epochs: &EpochChain, approved: &Approved<Decision>) -> bool {
        let Some(recovery) = epochs.handoffs().recoveries().next_back() else { return false };
        let members = epochs.before(recovery.header.epoch).electorate();
        // From version 5 on, members approve only with the keys that the recovery restores.
        let restored = epochs.before(recovery.header.epoch.next());
        let is_its = approved.motion.round() == recovery.certificate.statement.slot.round
            && [
                &members,
                &Electorate { keys: restored.operators()[..members.keys.len()].to_vec(), ..members.clone() },
            ]
            .iter()
            .any(|its| approved.has_quorum_of(Generation::first(epochs.network()), its));
        if is_its {
            self.note_decision(approved.with_approvals(&approved.approvals, &members));
        }
        is_its
    }

    /// Its approvals must have been checked. A further copy adds those that the first lacked.
    pub fn note_decision(&self, approved: Approved<Decision>) {
        let mut kept = self.kept.lock();
        if let Some(proof) = kept.epochs.as_ref().and_then(|own| RollbackProof::new(own, &approved)) {
            kept.take_proof(proof, self.checkpoint.as_ref());
        }
        let Kept { stored: Stored { decisions, handoffs, .. }, is_unsaved, epochs, .. } = &mut *kept;
        // Anybody can send unused decisions again, and those must not displace the one that was carried out.
        let carried_out = handoffs.recoveries().next_back().map(|its| its.certificate.statement.slot.round);
        match decisions.binary_search_by_key(&approved.motion.round(), |kept| kept.motion.round()) {
            Ok(place) => {
                *is_unsaved |= join(&mut decisions[place], approved, epochs.iter().chain(&self.checkpoint))
            }
            Err(place) => {
                decisions.insert(place, approved);
                if decisions.len() > DECISIONS_MAX {
                    decisions.remove(usize::from(Some(decisions[0].motion.round()) == carried_out));
                }
                *is_unsaved = true;
            }
        }
    }

    /// On success the disk has all that was noted. After a failure the old file stays, and no vote may leave: that file would
    /// then vouch for a chain which the validator has helped to give up.
    pub fn save(&self) -> Result<(), StoreError> {
        let _turn = self.writing.lock();
        self.save_orders()?;
        self.save_proofs()?;
        let stored = {
            let mut kept = self.kept.lock();
            if kept.epochs.is_none() || !std::mem::take(&mut kept.is_unsaved) {
                return Ok(());
            }
            encode(&kept.stored)
        };
        self.write(FILE, &stored).inspect_err(|_| self.kept.lock().is_unsaved = true)
    }

    fn save_orders(&self) -> Result<(), StoreError> {
        let mut orders = self.orders.lock();
        if !std::mem::take(&mut orders.is_unsaved) {
            return Ok(());
        }
        let proofs = encode(&Vec::from_iter(orders.all()));
        drop(orders);
        self.write(ORDERS_FILE, &proofs).inspect_err(|_| self.orders.lock().is_unsaved = true)
    }

    fn save_proofs(&self) -> Result<(), StoreError> {
        if !std::mem::take(&mut self.kept.lock().are_proofs_unsaved) {
            return Ok(());
        }
        let proofs = encode(&Vec::from_iter(self.rollback_proofs().iter().map(|its| its.encode())));
        self.write(PROOFS_FILE, &proofs).inspect_err(|_| self.kept.lock().are_proofs_unsaved = true)
    }

    fn write(&self, name: &str, stored: &[u8]) -> Result<(), StoreError> {
        let draft = format!("{name}.draft");
        let file = self.disk.draft(&draft, &self.network)?;
        file.write(Preamble::BYTES as u64, &[&crc32fast::hash(stored).to_le_bytes()[..], stored].concat())?;
        self.disk.publish(&*file, &draft, name)
    }
}

fn is_further(new: &EpochChain, old: &EpochChain) -> bool {
    old.has_missed_a_recovery_of(new)
        || !new.has_missed_a_recovery_of(old) && new.current().epoch > old.current().epoch
}

/// Adds the approvals of `copy` to those `kept`, and says whether that has changed them. Nobody can check approvals by
/// unknown keys, so false ones may fill a member's places. Then a copy that convinces a `known` chain takes their place.
fn join<'a>(
    kept: &mut Approved<Decision>,
    copy: Approved<Decision>,
    mut known: impl Iterator<Item = &'a EpochChain>,
) -> bool {
    if kept.motion != copy.motion {
        return false;
    }
    let (before, mut lacks_room) = (kept.approvals.len(), false);
    for approval in &copy.approvals {
        if !kept.approvals.contains(approval) {
            match kept.approvals.iter().filter(|(member, _)| *member == approval.0).count() {
                KEYS_PER_MEMBER_MAX.. => lacks_room = true,
                _ => kept.approvals.push(*approval),
            }
        }
    }
    let convinces =
        |chain: &EpochChain, its: &Approved<Decision>| chain.has_honest_approver(&its.motion, &its.approvals);
    if lacks_room && known.any(|chain| !convinces(chain, kept) && convinces(chain, &copy)) {
        *kept = copy;
        return true;
    }
    kept.approvals.len() > before
}

fn contents(bytes: &[u8], genesis: &Genesis, name: &str) -> Option<Vec<u8>> {
    let (checksum, stored) = bytes.get(Preamble::BYTES..)?.split_first_chunk()?;
    let is_sound = Preamble::check(bytes, &genesis.id(), name).ok()?
        && *checksum == crc32fast::hash(stored).to_le_bytes();
    is_sound.then(|| stored.to_vec())
}

fn parse(mut stored: &[u8], genesis: &Genesis) -> Option<Kept> {
    let rest = &mut stored;
    let (handoffs, accounts) = BorshDeserialize::deserialize(rest).ok()?;
    // The decisions of releases up to 0.6.0 have another form, which nobody reads any more.
    let stored = Stored { handoffs, accounts, decisions: borsh::from_slice(rest).unwrap_or_default() };
    let epochs = EpochChain::new(genesis).branch(&stored.handoffs).ok()?;
    Some(Kept { epochs: Some(epochs), stored, ..Kept::default() })
}

#[cfg(test)]
mod tests {
    use switchyard_store::MemoryDisk;
    use switchyard_types::{
        Approvable, Committee, Digest, FaultModel, Frontier, Height, Sequence, TestKey, TestNetwork,
        Timestamp, ValidatorId,
    };

    use super::*;

    #[test]
    fn only_damage_lets_the_file_count_as_none() {
        let genesis =
            TestNetwork::new(1, 1, 0).genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        let disk = MemoryDisk::new();
        let open = || Memory::open(&Disks::memory(&MemoryDisk::new(), &disk), &genesis);
        open().unwrap().write(FILE, &encode(&Stored { accounts: 5000, ..Stored::default() })).unwrap();
        for reads in 0..4 {
            disk.fail_reads_after(Some(reads));
            assert!(open().ok().is_none_or(|memory| memory.accounts() == 5000));
        }
        disk.fail_reads_after(None);
        disk.break_inode(FILE);
        assert_eq!(open().unwrap().accounts(), 0);
    }

    /// The checkpoint has the later keys. The first copy holds so many approvals of each member by other keys.
    #[test]
    fn a_second_copy_of_a_decision_brings_the_approvals_that_the_first_lacked() {
        let genesis_of = |seed| {
            TestNetwork::new(seed, 1, 0).genesis(
                Committee::new(4),
                "pbft",
                FaultModel::Byzantine,
                Timestamp(0),
            )
        };
        let (later, block) = (EpochChain::new(&genesis_of(1)), Digest::ZERO);
        let base =
            Frontier { round: Round(0), sequence: Sequence(0), proposal: block, height: Height(0), block };
        let motion = Decision::on(later.current(), base);
        let copy = |seeds: &[u64]| {
            let approve = |seed, member| {
                let key = TestNetwork::new(seed, 1, 0).key(TestKey::Operator(member));
                (member, motion.approve(Generation::first(later.network()), &key))
            };
            let by_all = |&seed| (0..4).map(move |member| approve(seed, ValidatorId(member)));
            Approved { motion: motion.clone(), approvals: seeds.iter().flat_map(by_all).collect() }
        };
        for first in [&[2][..], &[2, 3, 4, 5]] {
            let disks = Disks::memory(&MemoryDisk::new(), &MemoryDisk::new());
            let memory = Memory::open(&disks, &genesis_of(1)).unwrap().with_checkpoint(Some(later.clone()));
            [first, &[2, 1], first].into_iter().for_each(|seeds| memory.note_decision(copy(seeds)));
            let kept = memory.decision(motion.round()).unwrap();
            assert!(later.has_honest_approver(&motion, &kept.approvals), "after {first:?}");
            assert!(kept.approvals.starts_with(&copy(&[2]).approvals));
        }
    }

    #[test]
    fn a_decision_of_an_earlier_release_costs_the_file_nothing_else() {
        let keys = TestNetwork::new(1, 1, 0);
        let genesis = keys.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        let disks = Disks::memory(&MemoryDisk::new(), &MemoryDisk::new());
        // Such a decision began with its rank.
        let stored = encode(&(Handoffs::default(), 5000_u32, vec![1_800_000_000_000_000_u64]));
        Memory::open(&disks, &genesis).unwrap().write(FILE, &stored).unwrap();
        let memory = Memory::open(&disks, &genesis).unwrap();
        assert_eq!((memory.epochs().is_some(), memory.accounts()), (true, 5000));
    }
}
