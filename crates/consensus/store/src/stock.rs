//! What a start learns of its history: the gaps, the patches, and the handoffs since its base.

use switchyard_types::{EpochChain, EpochNumber, Handoff, NetworkId, Record};

use crate::cursor::Cursor;
use crate::format::{Extent, Point, StoredCommit};
use crate::reader::Reader;
use crate::salvage::Contents;
use crate::segments::{list_patches, segment_name};
use crate::{History, Log, ReadError, StoreError, follows};

impl History {
    /// `epochs` are those of the base, and gain all whose handoffs can be read.
    pub(crate) fn take_stock(&self, epochs: &mut EpochChain, log: &mut Log) -> Result<(), StoreError> {
        // A patch may be from a chain that was given up, so the log speaks first.
        self.learn_epochs(epochs)?;
        let (disk, mut reader) = (&self.0.disk, Reader::new(&self.0.disk));
        let mut patches = Vec::new();
        for number in list_patches(&**disk)? {
            self.0.patches.lock().pass_number(number);
            patches.extend(extent(&mut reader, number, epochs.network())?);
        }
        patches.iter().for_each(|patch| self.0.patches.lock().add(*patch));
        self.learn_epochs(epochs)?;
        self.0.view.lock().handoffs = epochs.handoffs().clone();
        for patch in patches {
            if unless_unreadable(is_of_chain(&patch, epochs, &mut reader))? == Some(false) {
                self.0.patches.lock().retain(|other| other.number() != patch.number());
                disk.remove(&segment_name(patch.number()))?;
            }
        }
        self.extend_log(log)?;
        self.learn_epochs(epochs)?;
        // The others keep their files, and count again once the log has come that far.
        let end = self.end();
        self.0.patches.lock().retain(|patch| patch.to.point <= end);
        self.find_gaps(&mut reader)
    }

    /// A handoff that cannot be read holds up later ones only if it ended an era.
    fn learn_epochs(&self, epochs: &mut EpochChain) -> Result<(), StoreError> {
        for epoch in (epochs.current().config.number.0..self.end().epoch.0).map(EpochNumber) {
            let closing =
                Cursor::seek(self, |reach| reach.point.epoch > epoch).and_then(|mut it| it.next_stored());
            if let Some(StoredCommit { tip, certificate, .. }) = unless_unreadable(closing)?.flatten() {
                epochs.extend(&Handoff { header: tip.header, certificate }).ok();
            }
        }
        Ok(())
    }

    /// Appends the commits with which patches go on from the end of the log.
    fn extend_log(&self, log: &mut Log) -> Result<(), StoreError> {
        for commit in self.commits_after(self.end()) {
            let tip = &log.carried().tip;
            let Some(commit) = unless_unreadable(commit)?.filter(|commit| follows(tip, commit)) else {
                break;
            };
            log.append(&[Record::Commit(commit.into())])?;
        }
        if Point::of(&log.carried().tip) > self.end() { log.sync() } else { Ok(()) }
    }

    fn find_gaps(&self, reader: &mut Reader) -> Result<(), StoreError> {
        let view = self.0.view.lock();
        let (first, mut end) = (view.first, view.current.summary.unbroken_after);
        drop(view);
        while end > first.summary.reach.height {
            let before = self.last_short_of(first, reader, |reach| reach.height >= end)?;
            let gap = before.summary.reach..self.segment_after(before, reader)?.summary.reach;
            self.0.patches.lock().gaps.push(gap);
            end = before.summary.unbroken_after;
        }
        Ok(())
    }
}

/// None in place of what is damaged or not held.
fn unless_unreadable<T>(result: Result<T, ReadError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(ReadError::Store(error)) if !error.is_damage() => Err(error),
        result => Ok(result.ok()),
    }
}

/// None if both ends of the patch are damaged.
fn extent(reader: &mut Reader, number: u32, network: &NetworkId) -> Result<Option<Extent>, StoreError> {
    match reader.extent(number, network) {
        Err(error) if error.is_damage() => Ok(Contents::read(&*reader.disk, number)?.extent()),
        extent => extent.map(Some),
    }
}

/// Chains part only where an era ends. A block that was given up either lies past that end and in its epoch, or
/// is certified in an era that this chain does not have.
fn is_of_chain(patch: &Extent, epochs: &EpochChain, reader: &mut Reader) -> Result<bool, ReadError> {
    let mut ends =
        epochs.handoffs().iter().filter(|handoff| handoff.begins_era()).map(|handoff| &handoff.header);
    let Some(end) = ends.rfind(|end| end.height <= patch.to.height) else { return Ok(true) };
    let Some(last) = reader.index_at(patch.index)?.pop() else { return Ok(false) };
    let StoredCommit { epoch, certificate, tip, .. } = reader.stored_commit(last.span)?;
    let is_certified = || {
        epochs
            .signers(epoch)
            .is_ok_and(|signers| signers.check_certificate(&tip.header, &certificate).is_ok())
    };
    // Nothing is known yet against a later epoch.
    Ok(tip.header == *end || epoch > epochs.current().config.number || epoch > end.epoch && is_certified())
}
