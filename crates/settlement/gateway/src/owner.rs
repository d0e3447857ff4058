//! Who answers for a connection, and who gives way when something that all share runs short.
//!
//! Certificates are cheap, since a sponsor can list thousands and an authority can issue any number. So shares go by
//! [`Backer`] first. A backer's share is halved between its own clients and its institutions, and each half is shared by
//! certificate, and then by connection. One party may use everything while no other wants any.

use std::net::IpAddr;

use foldhash::HashMap;
use switchyard_trust::Fingerprint;
use switchyard_types::ValidatorId;

/// On whose word a client is admitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Backer {
    /// It has posted the certificate, or sponsors an institution whose record lists it.
    Member(ValidatorId),
    /// This certificate in the validator's own files, which is the client's or its authority's.
    Listing(Fingerprint),
    /// Before the handshake, and without TLS.
    #[default]
    Nobody,
}

/// What tells one client from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClientId {
    Certificate(Fingerprint),
    Address(IpAddr),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owner {
    pub backer: Backer,
    pub is_institution: bool,
    pub client: Option<ClientId>,
    pub connection: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Level {
    Backer,
    /// A backer's own clients, or its institutions.
    Half,
    Client,
    Connection,
}

const LEVELS: [Level; 4] = [Level::Backer, Level::Half, Level::Client, Level::Connection];

impl Owner {
    /// Equal for all who are one party at this `level`.
    pub fn party(self, level: Level) -> Self {
        match level {
            Level::Backer => Self { backer: self.backer, ..Self::default() },
            Level::Half => Self { client: None, connection: 0, ..self },
            Level::Client => Self { connection: 0, ..self },
            Level::Connection => self,
        }
    }
}

/// Of the `holdings`, each with its size, the one that the largest party gives up. Of equals it is the last.
pub fn largest(holdings: &[(Owner, usize)]) -> Option<usize> {
    Holdings::all(holdings).largest(&LEVELS)
}

/// Which of the `places` a `newcomer` gets, unless it has its share already.
pub fn giver(places: impl IntoIterator<Item = Owner>, newcomer: Owner) -> Option<usize> {
    let places = Vec::from_iter(places.into_iter().map(|owner| (owner, 1)));
    let mut rivals = Holdings::all(&places);
    for (depth, level) in LEVELS.into_iter().enumerate() {
        let (own, (richest, most)) = (rivals.of(newcomer.party(level), level), rivals.richest(level)?);
        // With less of a lead, the two would take the place from each other for ever. But a member's own clients get the
        // odd place, so that it can always withdraw an institution's certificate.
        let lead = if level == Level::Half && !newcomer.is_institution { 1 } else { 2 };
        if most >= own.0.len() + lead {
            return rivals.of(richest, level).largest(&LEVELS[depth + 1..]);
        }
        rivals = own;
    }
    None
}

/// Each with its position among all.
struct Holdings(Vec<(usize, Owner, usize)>);

impl Holdings {
    fn all(holdings: &[(Owner, usize)]) -> Self {
        Self(holdings.iter().enumerate().map(|(position, &(owner, size))| (position, owner, size)).collect())
    }

    fn of(&self, party: Owner, level: Level) -> Self {
        Self(self.0.iter().copied().filter(|(_, owner, _)| owner.party(level) == party).collect())
    }

    /// With what it holds.
    fn richest(&self, level: Level) -> Option<(Owner, usize)> {
        let mut sums = HashMap::<_, usize>::default();
        self.0.iter().for_each(|(_, owner, size)| *sums.entry(owner.party(level)).or_default() += size);
        let parties = self.0.iter().map(|(_, owner, _)| owner.party(level));
        parties.map(|party| (party, sums[&party])).max_by_key(|(party, sum)| (*sum, party.is_institution))
    }

    fn largest(self, levels: &[Level]) -> Option<usize> {
        let narrow = |rest: Self, level: &Level| Some(rest.of(rest.richest(*level)?.0, *level));
        levels.iter().try_fold(self, narrow)?.0.last().map(|(position, ..)| *position)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn owner(member: u16, is_institution: bool, certificate: u8, connection: usize) -> Owner {
        let client = Some(ClientId::Certificate([certificate; 32]));
        Owner { backer: Backer::Member(ValidatorId(member)), is_institution, client, connection }
    }

    #[test]
    fn each_of_49_members_keeps_a_place_whatever_16_liars_and_every_institution_do() {
        const PLACES: usize = 146;
        for seed in 0..5 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut places = Vec::from_iter((0..PLACES).map(|number| owner(0, true, number as u8, number)));
            for number in PLACES..2_000 {
                let (member, is_institution) = (random.random_range(0..49), random.random_bool(0.5));
                let is_honest = member >= 16 && !is_institution;
                let newcomer =
                    owner(member, is_institution, if is_honest { 0 } else { random.random() }, number);
                let count = |places: &[Owner], of: Owner| {
                    places.iter().filter(|its| its.party(Level::Half) == of.party(Level::Half)).count()
                };
                let Some(place) = giver(places.iter().copied(), newcomer) else {
                    assert!(is_institution || count(&places, newcomer) > 0, "seed {seed}");
                    continue;
                };
                let loser = std::mem::replace(&mut places[place], newcomer);
                assert!(loser.is_institution || count(&places, loser) > 0, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_sponsor_takes_its_only_place_from_its_institution_and_not_the_reverse() {
        let (sponsor, institution, other) =
            (owner(0, false, 0, 0), owner(0, true, 1, 1), owner(1, false, 2, 2));
        assert_eq!(giver([institution, other], sponsor), Some(0));
        assert_eq!(giver([sponsor, other], institution), None);
    }

    #[test]
    fn many_small_holdings_of_one_party_go_before_anothers_larger_one() {
        let holdings = [(owner(0, true, 1, 0), 3), (owner(0, true, 2, 1), 4), (owner(1, false, 3, 2), 6)];
        assert_eq!(largest(&holdings), Some(1));
    }
}
