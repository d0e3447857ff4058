//! What the chain records of members beside their keys: how to reach them, and who cares for a leaver's accounts.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::HashDomain;

use crate::limits::{ADDRESS_BYTES_MAX, CERTIFICATES_MAX};
use crate::{
    Account, Digest, Header, Height, Member, MembershipChange, MembershipMotion, ValidatorId, ValidatorSet,
    encode,
};

const ROSTER: HashDomain = HashDomain::new("switchyard 1 roster");
/// The header's extension that holds a [`RosterMark`], unless the roster is empty.
const MARK: u16 = 8;

/// A member's own record. In an order, a part that is absent stays as it was.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contact {
    /// Where validators reach its validator, as `host:port`.
    pub peer: Option<String>,
    /// Where clients do.
    pub api: Option<String>,
    /// The SHA-256 fingerprints of the certificates that its validator may show to clients.
    pub api_certificates: Option<Vec<Digest>>,
    /// Those of its own clients, whom every validator admits.
    pub client_certificates: Option<Vec<Digest>>,
}

impl Contact {
    pub fn update(&mut self, newer: Self) {
        self.peer = newer.peer.or(self.peer.take());
        self.api = newer.api.or(self.api.take());
        self.api_certificates = newer.api_certificates.or(self.api_certificates.take());
        self.client_certificates = newer.client_certificates.or(self.client_certificates.take());
    }

    /// Why no submission may hold it.
    pub fn flaw(&self) -> Option<&'static str> {
        let is_address = |address: &String| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            address.len() <= ADDRESS_BYTES_MAX
                && address.chars().all(|letter| letter.is_ascii_alphanumeric() || ".-_:[]".contains(letter))
                && !host.is_empty()
                && port.parse().is_ok_and(|port: u16| port > 0)
        };
        if ![&self.peer, &self.api].into_iter().flatten().all(is_address) {
            return Some("an address has the form host:port, and up to 255 bytes");
        }
        let mut lists = [&self.api_certificates, &self.client_certificates].into_iter().flatten();
        lists
            .any(|list| list.len() > CERTIFICATES_MAX)
            .then_some("a record lists up to 32 certificates of each kind")
    }
}

/// From the end of the block at `height`, the accounts in `member`'s care are in its successor's, or else frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Departure {
    pub height: Height,
    pub member: ValidatorId,
    pub successor: Option<ValidatorId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Roster {
    /// Of the members that the genesis does not list.
    #[borsh(deserialize_with = "read_by_member")]
    pub names: BTreeMap<ValidatorId, String>,
    /// A leaver's admits no client. Its addresses stay, since a recovery may give it its seat back.
    #[borsh(deserialize_with = "read_by_member")]
    pub contacts: BTreeMap<ValidatorId, Contact>,
    /// Oldest first.
    #[borsh(deserialize_with = "read_departures")]
    pub departures: Vec<Departure>,
}

/// What each header says of the roster. So a client sees a change in any receipt, and an account's proof shows a freeze.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterMark {
    /// Zero for an empty roster.
    pub digest: Digest,
    /// The members whose accounts nobody cares for, in ascending order.
    pub frozen: Vec<ValidatorId>,
}

/// Borsh would also take members out of order, or twice, which gives one roster many encodings.
fn read_by_member<T: BorshDeserialize>(
    reader: &mut impl std::io::Read,
) -> std::io::Result<BTreeMap<ValidatorId, T>> {
    let pairs = Vec::<(ValidatorId, T)>::deserialize_reader(reader)?;
    let is_ordered = pairs.is_sorted_by(|(one, _), (next, _)| one < next);
    is_ordered.then(|| pairs.into_iter().collect()).ok_or_else(|| std::io::ErrorKind::InvalidData.into())
}

/// A [`ValidatorSet`] must be able to hold each member that they name.
fn read_departures(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Departure>> {
    let departures = Vec::<Departure>::deserialize_reader(reader)?;
    let mut members = departures.iter().flat_map(|its| its.successor.into_iter().chain([its.member]));
    let all_fit = members.all(|member| member.index() < crate::limits::VALIDATORS_MAX);
    all_fit.then_some(departures).ok_or_else(|| std::io::ErrorKind::InvalidData.into())
}

impl Roster {
    pub fn name<'a>(&'a self, founders: &'a [Member], member: ValidatorId) -> Option<&'a str> {
        founders
            .get(member.index())
            .map(|founder| &founder.name)
            .or(self.names.get(&member))
            .map(String::as_str)
    }

    /// The present member that cares for the accounts which `member` has opened. None if they are frozen.
    pub fn keeper(&self, member: ValidatorId) -> Option<ValidatorId> {
        keeper_after(&self.departures, member)
    }

    /// The members whose accounts nobody cared for after the block at `height`, in ascending order.
    pub fn frozen_at(&self, height: Height) -> Vec<ValidatorId> {
        let so_far =
            &self.departures[..self.departures.partition_point(|departure| departure.height <= height)];
        let leavers = ValidatorSet::from_iter(so_far.iter().map(|departure| departure.member));
        leavers.iter().filter(|leaver| keeper_after(so_far, *leaver).is_none()).collect()
    }

    pub fn digest(&self) -> Digest {
        if *self == Self::default() { Digest::ZERO } else { ROSTER.hash_value(self) }
    }

    pub fn mark(&self) -> RosterMark {
        RosterMark { digest: self.digest(), frozen: self.frozen_at(Height(u64::MAX)) }
    }

    /// Records a motion that takes effect with the block at `height`.
    pub fn record(&mut self, MembershipMotion { member, change, .. }: MembershipMotion, height: Height) {
        match change {
            MembershipChange::Admit(application) => {
                self.names.insert(member, application.member.name);
                self.contacts.insert(member, application.contact);
            }
            MembershipChange::Retire { successor } => {
                self.contacts.entry(member).and_modify(|contact| contact.client_certificates = None);
                self.departures.push(Departure { height, member, successor });
            }
        }
    }
}

/// A successor has a seat when it is named, so its own departure comes later in the list.
fn keeper_after(departures: &[Departure], member: ValidatorId) -> Option<ValidatorId> {
    let (mut last, mut is_present) = (member, true);
    for departure in departures {
        if departure.member == last {
            (last, is_present) = (departure.successor.unwrap_or(last), departure.successor.is_some());
        }
    }
    is_present.then_some(last)
}

impl Account {
    /// The account as reads give it, if the members in `frozen` have left without a successor. An institution may have
    /// another sponsor, so only [the registry](Registry::restriction_on) tells whether anybody cares for its accounts.
    #[must_use]
    pub fn frozen_with(self, frozen: &[ValidatorId]) -> Self {
        Self { frozen: self.frozen || self.institution.is_none() && frozen.contains(&self.member), ..self }
    }
}

impl Header {
    /// As this block leaves it.
    pub fn roster(&self) -> RosterMark {
        self.extensions.get(MARK).and_then(|bytes| borsh::from_slice(bytes).ok()).unwrap_or_default()
    }

    pub fn set_roster(&mut self, mark: &RosterMark) {
        if *mark != RosterMark::default() {
            self.extensions.set(MARK, encode(mark));
        }
    }
}
