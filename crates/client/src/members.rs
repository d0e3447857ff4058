//! Who the members are. A client counts witnesses and quorums among those of the newest epoch that it has proved.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_api::RosterRequest;
use switchyard_types::{Committee, Height, Roster, ValidatorId, limits};

use crate::latest::Challenge;
use crate::link::Link;
use crate::setback::Setback;
use crate::witness::Backing;
use crate::{Client, Error};

/// The members of that epoch, for all the parts of a client that must follow them.
#[derive(Clone)]
pub(crate) struct Seats(Arc<RwLock<Committee>>);

impl Seats {
    pub fn get(&self) -> Committee {
        *self.0.read()
    }

    pub fn set(&self, committee: Committee) {
        *self.0.write() = committee;
    }
}

impl From<Committee> for Seats {
    fn from(committee: Committee) -> Self {
        Self(RwLock::new(committee).into())
    }
}

/// How many validators' word it takes. An answer can bring news of the members, so a judge asks anew for each.
#[derive(Clone)]
pub(crate) struct Witnesses(Option<Seats>);

impl Witnesses {
    pub fn needed(&self) -> usize {
        self.0.as_ref().map_or(1, |seats| witnesses_among(seats.get()))
    }
}

/// One more than can lie, even if a member has just been admitted. A liar can keep that from a client until its next
/// [look](crate::look).
pub(crate) fn witnesses_among(committee: Committee) -> usize {
    Committee::new(limits::VALIDATORS_MAX.min(committee.size() + 1)).liars_max() + 1
}

impl Client {
    /// The members of the newest epoch that this client has proved. A new client starts with those of its checkpoint or genesis.
    pub fn committee(&self) -> Committee {
        self.shared.chain.seats.get()
    }

    /// How many validators' word this client takes for what has no proof.
    pub fn witnesses(&self) -> usize {
        self.live_witnesses().needed()
    }

    pub(crate) fn live_witnesses(&self) -> Witnesses {
        Witnesses(self.only.is_none().then(|| self.shared.chain.seats.clone()))
    }

    /// Who takes the requests that are meant for `member`: itself, or else its successor, or else the next by number.
    pub(crate) fn seated(&self, member: ValidatorId) -> ValidatorId {
        let committee = self.committee();
        if committee.has(member) {
            return member;
        }
        let successor = self.known_roster().keeper(member).filter(|keeper| committee.has(*keeper));
        successor.unwrap_or_else(|| committee.in_turn(committee.place_of(member) as u64))
    }

    /// How many members this client has heard of, retired ones too. It can ask any of them [alone](Self::only).
    pub fn members_ever(&self) -> usize {
        self.committee().numbers().max(self.shared.chain.directory.numbers())
    }

    /// The members' latest names, addresses, certificates and successors, as far as the chain records them.
    pub async fn roster(&self) -> Result<Roster, Error> {
        self.latest_or_agreed(ask).await
    }

    /// The newest roster that this client or its folder has seen proved.
    pub fn known_roster(&self) -> Arc<Roster> {
        self.shared.chain.directory.roster()
    }

    /// Learns as much of the members and their records as one validator can prove. It works in a stall too.
    pub async fn learn_members(&self) -> Result<(), Error> {
        self.read(None, |link| async move { link.chain.fetch_roster(&link.api).await }).await
    }

    /// Fails unless the network has, or has had, such a member.
    pub async fn require_member(&self, member: ValidatorId) -> Result<(), Error> {
        if member.index() >= self.committee().numbers() {
            self.latest_header().await?;
        }
        match self.committee().numbers() {
            numbers if member.index() < numbers => Ok(()),
            validators => Err(Error::NoSuchValidator { validator: member, validators }),
        }
    }
}

async fn ask(client: Client, link: Arc<Link>, floor: Height) -> Result<Backing<Roster>, Setback> {
    let challenge = Challenge::new();
    let request = RosterRequest { nonce: challenge.nonce(), ..RosterRequest::default() };
    let reply = link.api.clone().get_roster(request).await?.into_inner();
    let header = challenge.check(&client, &link, &reply.block.unwrap_or_default(), floor).await?;
    link.chain.take_roster(&reply.roster, &header, true).map(Backing::Proof)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnesses_outnumber_the_liars_although_a_client_has_missed_an_admission() {
        let needed = |size| Witnesses(Some(Committee::new(size).into())).needed();
        assert_eq!([1, 2, 3, 4, 6, 7, 48, 49].map(needed), [1, 1, 2, 2, 3, 3, 17, 17]);
    }
}
