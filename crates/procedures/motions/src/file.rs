//! A motion on its way round the members, whatever it moves.
//!
//! Every approval is checked whenever a file is read, so an edited motion is refused. Submitting a motion again only gives
//! its first result.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use switchyard_client::{Client, Network, Signer, read_genesis};
use switchyard_types::{
    Approvable, Approved, Electorate, Generation, Genesis, Header, NetworkId, Outcome, PublicKey, Signature,
    ValidatorId, ValidatorSet, limits,
};
use switchyard_user_io::{Document, Failure, Report};

use crate::LostChains;
use crate::members::operators_after;

/// Why a motion of another generation than the network's has lapsed.
pub const OTHER_GENERATION: &str =
    "a recovery or an upgrade has ended the generation that its approvals sign: propose it again";

/// A kind of motion, as files hold it and commands show it.
pub trait Business: Approvable + Serialize + DeserializeOwned + Clone + PartialEq {
    const FORMAT: &str;

    /// Completes "the motion to".
    fn describe(&self) -> String;

    /// What those who approve it among these `members` should know.
    fn consequences(&self, _members: ValidatorSet) -> Option<Report> {
        None
    }

    fn to_json(&self) -> Value {
        json!(self)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MotionFile<M> {
    pub network: NetworkId,
    /// The one that its approvals sign. Files of earlier releases have none.
    #[serde(default)]
    generation: Option<Generation>,
    pub motion: M,
    pub approvals: BTreeMap<ValidatorId, Signature>,
    /// The members' keys when it was written, if any differs from the genesis. They let a member approve
    /// offline, and count for nothing more: validators know the keys for themselves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    operators: Option<Vec<PublicKey>>,
    /// Those of them whose approvals no longer count.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    retired: BTreeSet<ValidatorId>,
    #[serde(default, skip_serializing_if = "LostChains::is_empty")]
    pub lost: LostChains,
}

impl<M: Business> Document for MotionFile<M> {
    const FORMAT: &str = M::FORMAT;
    const VERSION: u32 = 1;
}

impl<M: Business> MotionFile<M> {
    /// Writes a file without approvals, for the members as they are after the block `newest`.
    pub async fn propose(
        client: &Client,
        newest: &Header,
        motion: M,
        path: &Path,
    ) -> Result<Report, Failure> {
        operators_after(client, newest).await?;
        let epochs = client.epochs();
        Self::draft(client, motion, (epochs.generation(), epochs.electorate()), LostChains::default(), path)
    }

    /// Writes a file without approvals, for these `members` in this generation.
    pub fn draft(
        client: &Client,
        motion: M,
        (generation, members): (Generation, Electorate),
        lost: LostChains,
        path: &Path,
    ) -> Result<Report, Failure> {
        if path.exists() {
            return Err(Failure::file(path, "it exists, and may hold approvals: name a new file"));
        }
        let genesis = &client.network().genesis;
        let numbers = (0..members.keys.len() as u16).map(ValidatorId);
        let retired = numbers.filter(|its| members.key_of(*its).is_none()).collect();
        let operators = Some(members.keys).filter(|keys| *keys != genesis.operators());
        let (network, generation) = (*client.network_id(), Some(generation));
        let file = Self { network, generation, motion, approvals: BTreeMap::new(), operators, retired, lost };
        file.write(path)?;
        Ok(file.report(format!("wrote {}: the motion to", path.display()), genesis))
    }

    /// Adds an approval to the file at `path`, if `confirm` passes the motion. `net` is the folder with the genesis, and `signer`
    /// gives the member and its key, given the operators' keys that the file knows of.
    pub fn approve(
        path: &Path,
        net: &Path,
        signer: impl FnOnce(&Genesis, &[PublicKey]) -> Result<(ValidatorId, Signer), Failure>,
        confirm: impl FnOnce(&Self, &Genesis) -> Result<(), Failure>,
    ) -> Result<Report, Failure> {
        let genesis = read_genesis(&net.join(Network::GENESIS_FILE))?;
        let mut file = Self::load(path, &genesis)?;
        let electorate = file.electorate(&genesis);
        let later_keys = file.lost.check(&genesis)?.into_iter().flat_map(|its| its.operators().to_vec());
        let keys = Vec::from_iter(electorate.keys.iter().copied().chain(later_keys));
        let (member, key) = signer(&genesis, &keys)?;
        let later = file.lost.holder_of(key.public_key(), &genesis)?;
        let later = later.filter(|_| !electorate.keys.contains(&key.public_key()));
        let retired = || {
            Failure::input(
                "usage",
                format!("member {member} has retired, so its approval counts for nothing"),
            )
        };
        if later.is_none() && *electorate.key_of(member).ok_or_else(retired)? != key.public_key() {
            return Err(Failure::input("usage", format!("that is not the operator key of member {member}")));
        }
        confirm(&file, &genesis)?;
        let (member, approval) = (later.unwrap_or(member), key.approve(&file.motion, file.generation())?);
        match later {
            Some(_) => file.lost.add((member, approval)),
            None => _ = file.approvals.insert(member, approval),
        }
        file.write(path)?;
        Ok(file.report(format!("member {member} approves the motion to"), &genesis))
    }

    pub fn generation(&self) -> Generation {
        self.generation.unwrap_or(Generation::first(&self.network))
    }

    fn members(&self, genesis: &Genesis) -> Electorate {
        let retired = self.retired.iter().copied().filter(|member| member.index() < limits::VALIDATORS_MAX);
        Electorate::new(&self.operators.clone().unwrap_or_else(|| genesis.operators()), retired.collect())
    }

    fn electorate(&self, genesis: &Genesis) -> Electorate {
        self.motion.electorate(&self.members(genesis))
    }

    /// How many approvals count, and how many it needs.
    pub fn count(&self, genesis: &Genesis) -> (usize, usize) {
        self.electorate(genesis).count(self.approvals.keys().copied())
    }

    pub fn report(&self, opening: String, genesis: &Genesis) -> Report {
        let ((approvals, needed), mut json) = (self.count(genesis), self.motion.to_json());
        (json["approvals"], json["approvals_needed"]) = (approvals.into(), needed.into());
        let motion = self.motion.describe();
        let report = Report::new(
            format!("{opening} {motion}\nit has {approvals} of the {needed} approvals that it needs"),
            json,
        );
        self.motion.consequences(self.members(genesis).sets[0]).into_iter().fold(report, Report::followed_by)
    }

    /// Reads a file and checks every approval in it.
    fn load(path: &Path, genesis: &Genesis) -> Result<Self, Failure> {
        let file = Self::read(path)?;
        if file.network != genesis.id() {
            return Err(Failure::file(path, "the motion is for a network with another genesis"));
        }
        let electorate = file.electorate(genesis);
        for (member, approval) in &file.approvals {
            let operator = electorate.key_of(*member);
            if !operator
                .is_some_and(|operator| file.motion.is_approved_by(file.generation(), operator, approval))
            {
                let message =
                    format!("{}: the approval of member {member} is not for this motion", path.display());
                return Err(Failure::refused("bad_approval", message));
            }
        }
        Ok(file)
    }

    /// Joins the approvals on copies of one motion.
    pub fn load_all(paths: &[PathBuf], genesis: &Genesis) -> Result<Self, Failure> {
        let mut all = Self::load(&paths[0], genesis)?;
        for path in &paths[1..] {
            let copy = Self::load(path, genesis)?;
            if (&copy.motion, &copy.operators, &copy.retired, copy.generation)
                != (&all.motion, &all.operators, &all.retired, all.generation)
            {
                return Err(Failure::file(
                    path,
                    format!("it holds another motion than {}", paths[0].display()),
                ));
            }
            all.approvals.extend(copy.approvals);
            copy.lost.approvals.into_iter().for_each(|approval| all.lost.add(approval));
        }
        Ok(all)
    }

    /// Refuses a motion that lacks approvals.
    pub fn into_approved(self, genesis: &Genesis) -> Result<Approved<M>, Failure> {
        let (approvals, needed) = self.count(genesis);
        if approvals < needed {
            let message = format!("the motion has {approvals} of the {needed} approvals that it needs");
            return Err(Failure::refused(Outcome::NotApproved.name(), message));
        }
        Ok(Approved { motion: self.motion, approvals: self.approvals.into_iter().collect() })
    }
}
