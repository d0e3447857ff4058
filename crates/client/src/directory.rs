//! Where each member's validator is, and which certificates it may show. The chain's records come before the folder's files.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use switchyard_types::{
    Committee, Contact, Digest, EpochChain, EpochNumber, Genesis, Header, Height, NetworkId, Roster,
    ValidatorId, limits,
};
use tokio::time::Instant;

use crate::file::{Placement, read_text, write_file};
use crate::{Addresses, Network};

/// A liar that withholds the roster can hold up one answer this often.
const ASKING_INTERVAL: Duration = Duration::from_secs(5);

/// The roster at one block. A folder keeps the newest that its clients have proved, so the next one finds the members even
/// after all the founders have moved or retired. Keys still come from proofs alone.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Edition {
    network: NetworkId,
    /// How many generations the chain had passed. A recovery may go back to a lower height.
    generations: usize,
    height: Height,
    /// That of the next block.
    epoch: EpochNumber,
    roster: Roster,
}

impl Edition {
    /// Those that have a name and have not left.
    fn members(&self, genesis: &Genesis) -> Option<Committee> {
        let Roster { names, departures, .. } = &self.roster;
        let numbers = names
            .last_key_value()
            .map_or(genesis.members.len(), |(last, _)| last.index() + 1)
            .min(limits::VALIDATORS_MAX);
        let is_gone = |member: &ValidatorId| {
            self.roster.name(&genesis.members, *member).is_none()
                || departures.iter().any(|its| its.member == *member)
        };
        Committee::without(numbers, (0..numbers as u16).map(ValidatorId).filter(is_gone).collect())
    }

    /// A file that is damaged, or another network's, is as good as none, and is written again.
    fn kept(path: Option<&Path>, genesis: &Genesis) -> Self {
        let kept = path.and_then(|path| serde_json::from_str::<Self>(&read_text(path).ok()?).ok());
        kept.filter(|kept| kept.network == genesis.id()).unwrap_or_default()
    }
}

impl Network {
    /// How many members there were when this folder's clients last heard.
    pub fn newest_size(&self) -> usize {
        let Roster { names, departures, .. } = Edition::kept(self.roster.as_deref(), &self.genesis).roster;
        let leavers = BTreeSet::from_iter(departures.iter().map(|departure| departure.member));
        (self.genesis.members.len() + names.len()).saturating_sub(leavers.len())
    }

    /// The listed addresses, with those in their place that the folder has last seen posted. An unknown one is empty.
    pub fn newest_addresses(&self) -> Vec<Addresses> {
        let mut all = self.validators.clone();
        for (member, Contact { peer, api, .. }) in
            Edition::kept(self.roster.as_deref(), &self.genesis).roster.contacts
        {
            all.resize(all.len().max(member.index() + 1), Addresses::default());
            let listed = &mut all[member.index()];
            peer.into_iter().for_each(|peer| listed.peer = peer);
            api.into_iter().for_each(|api| listed.api = api);
        }
        all
    }
}

struct Known {
    /// The [`Edition`]'s generations and height.
    rank: (usize, Height),
    digest: Digest,
    roster: Arc<Roster>,
}

pub(crate) struct Directory {
    /// By validator.
    listed: Vec<String>,
    local: Option<ValidatorId>,
    file: Option<PathBuf>,
    /// The members that the file gave, after so many generations and in that epoch.
    kept_members: Option<((usize, EpochNumber), Committee)>,
    known: RwLock<Known>,
    /// When a roster was asked for that has not come.
    asked_at: Mutex<Option<Instant>>,
}

impl Directory {
    pub fn new(network: &Network) -> Self {
        let kept = Edition::kept(network.roster.as_deref(), &network.genesis);
        let kept_members =
            kept.members(&network.genesis).map(|members| ((kept.generations, kept.epoch), members));
        let Edition { generations, height, roster, .. } = kept;
        Self {
            listed: network.validators.iter().map(|addresses| addresses.api.clone()).collect(),
            local: network.local,
            file: network.roster.clone(),
            kept_members,
            known: Known { rank: (generations, height), digest: roster.digest(), roster: roster.into() }
                .into(),
            asked_at: Mutex::default(),
        }
    }

    /// The newest members of `epochs`, unless an earlier client of this folder has proved later ones.
    pub fn members(&self, epochs: &EpochChain) -> Committee {
        let proved = (epochs.handoffs().generations_passed().count(), epochs.current().epoch);
        self.kept_members
            .filter(|(kept, _)| *kept > proved)
            .map_or(epochs.current().committee(), |(_, members)| members)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.known.read().roster.clone()
    }

    /// One more than the highest number that has an address.
    pub fn numbers(&self) -> usize {
        let posted =
            self.known.read().roster.contacts.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        posted.max(self.listed.len())
    }

    /// The addresses in the folder's own file, which no chain can change.
    pub fn listed(&self) -> impl Iterator<Item = (ValidatorId, &str)> {
        let all = (0..).map(ValidatorId).zip(self.listed.iter().map(String::as_str));
        all.filter(|(_, address)| !address.is_empty())
    }

    /// The addresses to try in turn. The listed one stays among them, since nobody can post a move in a stall.
    pub fn addresses(&self, validator: ValidatorId) -> Vec<String> {
        let posted = self.contact(validator).api.filter(|_| self.local != Some(validator));
        let listed = self.listed.get(validator.index()).filter(|listed| !listed.is_empty()).cloned();
        let mut addresses = Vec::from_iter(posted.into_iter().chain(listed));
        addresses.dedup();
        addresses
    }

    pub fn contact(&self, validator: ValidatorId) -> Contact {
        self.known.read().roster.contacts.get(&validator).cloned().unwrap_or_default()
    }

    /// Whether the caller should fetch the roster, having proved `header` on the chain of `epochs`.
    pub fn wants_roster(&self, header: &Header, epochs: &EpochChain) -> bool {
        let known = self.known.read();
        if header.roster().digest == known.digest || rank(header, epochs) <= known.rank {
            return false;
        }
        let asked_at = &mut *self.asked_at.lock();
        let is_due = asked_at.is_none_or(|asked_at| asked_at.elapsed() >= ASKING_INTERVAL);
        if is_due {
            *asked_at = Some(Instant::now());
        }
        is_due
    }

    /// Takes the `roster` that `header` proves, unless a later one is known. One that `is_latest` replaces any.
    pub fn take(&self, roster: &Roster, header: &Header, epochs: &EpochChain, is_latest: bool) {
        let (rank @ (generations, height), digest) = (rank(header, epochs), header.roster().digest);
        let mut known = self.known.write();
        if !is_latest && rank <= known.rank {
            return;
        }
        let is_news = std::mem::replace(&mut *known, Known { rank, digest, roster: roster.clone().into() })
            .digest
            != digest;
        drop(known);
        *self.asked_at.lock() = None;
        if let Some(path) = self.file.as_ref().filter(|_| is_news) {
            let edition = Edition {
                network: *epochs.network(),
                generations,
                height,
                epoch: header.epoch_after(),
                roster: roster.clone(),
            };
            let text = serde_json::to_string_pretty(&edition).expect("a roster is plain data") + "\n";
            // The folder may be read-only. Each of its clients then asks again.
            write_file(path, text, Placement::Replace).ok();
        }
    }
}

fn rank(header: &Header, epochs: &EpochChain) -> (usize, Height) {
    let is_current = header.next_epoch.as_ref().map_or(header.generation, |next| next.generation)
        == Some(epochs.generation());
    (if is_current { epochs.handoffs().generations_passed().count() } else { 0 }, header.height)
}
