//! The editions as other threads see them: for the gateway's look-ups, and for peers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::RwLock;
use switchyard_ledger::{NameKey, NameRecord, Shelf, Unreadable};
use switchyard_store::Meter;
use switchyard_types::*;

use super::Upgrade;
use super::edition::{Edition, Imprint, sure_from};
use super::fetch::{EDITIONS_PER_PEER_MAX, Offer, OldNamesReply};
use crate::Settings;
use crate::archive::Archive;

/// Why this validator cannot tell what has become of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("this validator does not have the names from before the upgrade yet")]
    Lacking,
    #[error(
        "release 0.3.0 may have paid under this name: too few validators that answer have all its names. Start the \
         missing validators, or turn pruning off so that more fetch the whole history. Otherwise names work again only \
         once the operators of all validators set accept_lost_names"
    )]
    Lost,
    #[error(
        "the name may have been used in block {height}, before the upgrade, but too few validators have a record \
         of that{}",
        .witness.map(|witness| format!(": ask validator {witness} alone")).unwrap_or_default()
    )]
    Unconfirmed { height: Height, witness: Option<ValidatorId> },
}

/// A name's uses in version 1 blocks, and by further payers before the revised rules.
#[derive(Default, PartialEq, Eq)]
pub struct OldUses {
    pub sure: Vec<NameRecord>,
    /// Why there may be a further use.
    pub doubt: Option<NameError>,
}

/// How much the editions hold of what version 1 has forgotten.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Knowledge {
    /// Peers are still being asked.
    #[default]
    Coming,
    /// Too few of those that answer have them all, so any name that is not found may have been used.
    Partial,
    Enough,
}

struct Volume {
    archive: Arc<Archive>,
    imprint: Imprint,
    is_sure: bool,
    witnesses: ValidatorSet,
}

#[derive(Default)]
struct Shown {
    /// The sure ones first, and among equals those that reach furthest.
    volumes: Vec<Volume>,
    upgrade: Option<Upgrade>,
    sure_from: Height,
    knowledge: Knowledge,
}

pub(crate) struct Library {
    witnesses: usize,
    /// From then on, version 1 may have forgotten names. None if it never ran, or the operator accepts that they pay again.
    pub(super) forgetful_after: Option<Timestamp>,
    accepts_loss: bool,
    shown: RwLock<Arc<Shown>>,
    further_payers: RwLock<Option<Arc<Archive>>>,
    /// The copy is known to lack none, so it will not grow.
    pub(super) has_all_further_payers: AtomicBool,
}

impl Library {
    pub(super) fn new(genesis: &Genesis, Settings { accept_lost_names, .. }: &Settings) -> Self {
        let knowledge = if genesis.version == 1 { Knowledge::Coming } else { Knowledge::Enough };
        Self {
            witnesses: genesis.committee().liars_max() + 1,
            forgetful_after: (genesis.version == 1 && !accept_lost_names).then(|| genesis.names_kept_until()),
            accepts_loss: *accept_lost_names,
            shown: RwLock::new(Arc::new(Shown { knowledge, ..Shown::default() })),
            further_payers: RwLock::default(),
            has_all_further_payers: AtomicBool::new(false),
        }
    }

    pub(super) fn show_further_payers(&self, edition: &Edition) {
        *self.further_payers.write() = Some(edition.keeper.archive.clone());
    }

    /// None if it has no name.
    pub(super) fn further_payers(&self) -> Option<Arc<Archive>> {
        self.further_payers.read().as_ref().filter(|archive| archive.pages() > 0).cloned()
    }

    pub(super) fn show(&self, editions: &[Edition], upgrade: Upgrade, knowledge: Knowledge) {
        if knowledge == Knowledge::Partial && self.shown.read().knowledge != knowledge {
            tracing::warn!(reason = %NameError::Lost, "refusing new names");
        }
        let volume = |edition: &Edition| Volume {
            archive: edition.keeper.archive.clone(),
            imprint: edition.imprint(&upgrade),
            is_sure: edition.is_sure,
            witnesses: edition.source.iter().flat_map(|source| source.witnesses.clone()).collect(),
        };
        let mut volumes: Vec<_> = editions.iter().map(volume).filter(|its| its.imprint.pages > 0).collect();
        volumes.sort_by_key(|volume| (!volume.is_sure, volume.imprint.from));
        let sure_from = sure_from(editions, &upgrade);
        *self.shown.write() = Arc::new(Shown { volumes, upgrade: Some(upgrade), sure_from, knowledge });
    }

    pub fn upgrade_height(&self) -> Height {
        self.shown.read().upgrade.map_or(Height(0), |upgrade| upgrade.end)
    }

    /// Whether the ledger may have forgotten a name for a submission with this time in its id. With none, for any.
    pub fn may_hold_forgotten(&self, asked_at: Option<Timestamp>) -> bool {
        let has_lapsed = self.forgetful_after.is_some_and(|after| match self.shown.read().upgrade {
            Some(upgrade) => !upgrade.may_lack_names,
            None => asked_at.is_none_or(|time| time > after),
        });
        has_lapsed || !self.accepts_loss && self.further_payers().is_some()
    }

    /// False if no copy has a use under `key`, however much they lack.
    pub fn may_list(&self, key: &NameKey) -> bool {
        let shown = self.shown.read().clone();
        let copies = shown.volumes.iter().map(|volume| volume.archive.clone());
        copies.chain(self.further_payers()).any(|copy| copy.find(&[*key], u64::MAX) != Ok(Vec::new()))
    }

    /// `key` is worked out only on a network that has such names.
    pub fn uses(&self, key: impl Fn() -> NameKey) -> Result<OldUses, NameError> {
        let (shown, mut found, mut uses) = (self.shown.read().clone(), Vec::new(), OldUses::default());
        match shown.knowledge {
            Knowledge::Coming => return Err(NameError::Lacking),
            Knowledge::Partial => uses.doubt = Some(NameError::Lost),
            Knowledge::Enough => {}
        }
        for volume in &shown.volumes {
            found.extend(
                volume.archive.find(&[key()], u64::MAX)?.into_iter().map(|(_, record)| (record, volume)),
            );
        }
        // A use is forged if more validators than can lie have whole copies without the name.
        let is_refuted = || {
            let lacks_it = |volume: &&Volume| {
                volume.imprint.from.is_some_and(|from| from <= Height(1))
                    && !found.iter().any(|(_, holder)| std::ptr::eq(*holder, *volume))
            };
            let deniers = shown.volumes.iter().filter(lacks_it).flat_map(|volume| volume.witnesses.iter());
            deniers.collect::<ValidatorSet>().len() >= self.witnesses
        };
        for (record, volume) in &found {
            let holders = found.iter().filter(|(other, _)| other == record);
            let witnesses: ValidatorSet = holders.flat_map(|(_, holder)| holder.witnesses.iter()).collect();
            let height = record.first.height;
            if uses.sure.iter().any(|sure| sure.first.height == height) {
                continue;
            } else if volume.is_sure || witnesses.len() >= self.witnesses {
                uses.sure.push(record.clone());
            } else if height < shown.sure_from && !is_refuted() {
                uses.doubt = Some(NameError::Unconfirmed { height, witness: witnesses.iter().next() });
            }
        }
        if let Some(archive) = self.further_payers() {
            uses.sure.extend(archive.find(&[key()], u64::MAX)?.into_iter().map(|(_, record)| record));
        }
        Ok(uses)
    }

    /// The editions, or a `page` of one, for a peer whose version 1 ended with the block that has the hash `upgrade`.
    pub fn serve(&self, upgrade: Digest, page: Option<(Digest, u64)>, meter: &Meter) -> OldNamesReply {
        let shown = self.shown.read().clone();
        let offer = |volume: &Volume| Offer { imprint: volume.imprint, is_vouched_for: volume.is_sure };
        let reply = match page {
            None => Some(OldNamesReply::Offers(
                shown.volumes.iter().take(EDITIONS_PER_PEER_MAX).map(offer).collect(),
            )),
            Some((digest, number)) => {
                let volume = shown.volumes.iter().find(|volume| volume.imprint.digest == digest);
                let page = volume.and_then(|volume| volume.archive.serve(number, meter));
                page.map(|page| OldNamesReply::Page { digest, number, page })
            }
        };
        reply
            .filter(|_| shown.upgrade.is_some_and(|own| own.hash == upgrade))
            .unwrap_or(OldNamesReply::NotNow)
    }
}
