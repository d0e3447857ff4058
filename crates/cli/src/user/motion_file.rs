//! A motion on its way round the members, whatever it moves.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use switchyard_client::{Client, Network, read_genesis};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;
use crate::user::document::Document;
use crate::user::signing::{OperatorOptions, operators_after};

/// A kind of motion, as files hold it and commands show it.
pub trait Business: Approvable + Serialize + DeserializeOwned + Clone + PartialEq {
    const FORMAT: &str;

    /// Completes "the motion to".
    fn describe(&self) -> String;

    /// Tells a member what it risks, before it signs. The file's handoffs have `_proved` that chain.
    fn confirm(&self, _proved: &EpochChain) -> Result<(), Failure> {
        Ok(())
    }

    fn to_json(&self) -> Value {
        json!(self)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MotionFile<M> {
    pub network: NetworkId,
    pub motion: M,
    pub approvals: BTreeMap<ValidatorId, Signature>,
    /// The members' keys when it was written, if any differs from the genesis. They let a member approve
    /// offline, and count for nothing more: validators know the keys for themselves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    operators: Option<Vec<PublicKey>>,
    /// Each an encoded [`Handoff`] in hexadecimal, if a member needs them to judge the motion offline.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    handoffs: Vec<String>,
}

impl<M: Business> Document for MotionFile<M> {
    const FORMAT: &str = M::FORMAT;
    const VERSION: u32 = 1;
}

/// Add a member's approval to a motion. Works offline
#[derive(clap::Args)]
pub struct ApproveArgs {
    file: PathBuf,
    #[command(flatten)]
    operator: OperatorOptions,
    /// The folder with the network's genesis.json
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    net: PathBuf,
}

pub fn approvals_needed(genesis: &Genesis) -> usize {
    genesis.committee().quorum(FaultModel::Byzantine)
}

impl<M: Business> MotionFile<M> {
    /// Writes a file without approvals, for the members as they are after the block `newest`.
    pub async fn propose(
        client: &Client,
        newest: &Header,
        motion: M,
        path: &Path,
    ) -> Result<Report, Failure> {
        Self::draft(client, motion, (operators_after(client, newest).await?, &[]), path)
    }

    /// Writes a file without approvals, for the members with these keys.
    pub fn draft(
        client: &Client,
        motion: M,
        (operators, handoffs): (Vec<PublicKey>, &[Handoff]),
        path: &Path,
    ) -> Result<Report, Failure> {
        if path.exists() {
            return Err(Failure::file(path, "it exists, and may hold approvals: name a new file"));
        }
        let genesis = &client.network().genesis;
        let operators = Some(operators).filter(|keys| *keys != genesis.operators());
        let handoffs = handoffs.iter().map(|handoff| hex::encode(encode(handoff))).collect();
        let file =
            Self { network: *client.network_id(), motion, approvals: BTreeMap::new(), operators, handoffs };
        file.write(path)?;
        Ok(file.report(format!("wrote {}: the motion to", path.display()), genesis))
    }

    pub fn approve(args: ApproveArgs) -> Result<Report, Failure> {
        let genesis = read_genesis(&args.net.join(Network::GENESIS_FILE))?;
        let mut file = Self::load(&args.file, &genesis)?;
        let operators = file.operators(&genesis);
        let (member, key) = args.operator.operator(&genesis, &operators, None)?;
        if operators.get(member.index()) != Some(&key.public_key()) {
            return Err(Failure::input("usage", format!("that is not the operator key of member {member}")));
        }
        let proved =
            file.proved(&genesis).ok_or_else(|| Failure::file(&args.file, "its handoffs do not hold"))?;
        file.motion.confirm(&proved)?;
        file.approvals.insert(member, file.motion.approve(&file.network, &key));
        file.write(&args.file)?;
        Ok(file.report(format!("member {member} approves the motion to"), &genesis))
    }

    fn proved(&self, genesis: &Genesis) -> Option<EpochChain> {
        let decode = |text| borsh::from_slice(&hex::decode(text).ok()?).ok();
        EpochChain::new(genesis).branch(&self.handoffs.iter().map(decode).collect::<Option<Vec<_>>>()?).ok()
    }

    fn operators(&self, genesis: &Genesis) -> Vec<PublicKey> {
        self.operators.clone().unwrap_or_else(|| genesis.operators())
    }

    pub fn report(&self, opening: String, genesis: &Genesis) -> Report {
        let (approvals, needed, mut json) =
            (self.approvals.len(), approvals_needed(genesis), self.motion.to_json());
        (json["approvals"], json["approvals_needed"]) = (approvals.into(), needed.into());
        let motion = self.motion.describe();
        Report::new(
            format!("{opening} {motion}\nit has {approvals} of the {needed} approvals that it needs"),
            json,
        )
    }

    /// Reads a file and checks every approval in it.
    fn load(path: &Path, genesis: &Genesis) -> Result<Self, Failure> {
        let file = Self::read(path)?;
        if file.network != genesis.id() {
            return Err(Failure::file(path, "the motion is for a network with another genesis"));
        }
        let operators = file.operators(genesis);
        for (member, approval) in &file.approvals {
            let operator = operators.get(member.index());
            if !operator.is_some_and(|operator| file.motion.is_approved_by(&file.network, operator, approval))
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
            if (&copy.motion, &copy.operators) != (&all.motion, &all.operators) {
                return Err(Failure::file(
                    path,
                    format!("it holds another motion than {}", paths[0].display()),
                ));
            }
            all.approvals.extend(copy.approvals);
        }
        Ok(all)
    }

    /// Refuses a motion that lacks approvals.
    pub fn into_approved(self, genesis: &Genesis) -> Result<Approved<M>, Failure> {
        let (approvals, needed) = (self.approvals.len(), approvals_needed(genesis));
        if approvals < needed {
            let message = format!("the motion has {approvals} of the {needed} approvals that it needs");
            return Err(Failure::refused(Outcome::NotApproved.name(), message));
        }
        Ok(Approved { motion: self.motion, approvals: self.approvals.into_iter().collect() })
    }
}
