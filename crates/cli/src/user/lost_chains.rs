//! What the file of a decision carries of the chains that it gives up, and last of the one that it keeps.

use serde::{Deserialize, Serialize};
use switchyard_types::*;

use crate::failure::Failure;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostChains {
    /// The encoded handoffs of each chain, in hexadecimal.
    handoffs: Vec<String>,
    /// By the operator keys of those chains. They show that the decision is not the work of the keys that those replaced.
    pub approvals: Vec<(ValidatorId, Signature)>,
}

impl LostChains {
    pub fn new<'a>(chains: impl Iterator<Item = &'a EpochChain>) -> Self {
        Self {
            handoffs: chains.map(|its| hex::encode(encode(its.handoffs()))).collect(),
            approvals: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.handoffs.is_empty()
    }

    pub fn check(&self, genesis: &Genesis) -> Result<Vec<EpochChain>, Failure> {
        let check = |text| {
            let handoffs: Handoffs = borsh::from_slice(&hex::decode(text).ok()?).ok()?;
            EpochChain::new(genesis).branch(&handoffs).ok()
        };
        let chains = self.handoffs.iter().map(check).collect::<Option<_>>();
        chains.ok_or_else(|| {
            Failure::refused("not_borne_out", "the handoffs in the decision's file do not hold")
        })
    }

    /// The member that has this operator `key` on one of the chains.
    pub fn holder_of(&self, key: PublicKey, genesis: &Genesis) -> Result<Option<ValidatorId>, Failure> {
        let holder = |chain: &EpochChain| {
            chain
                .current()
                .committee()
                .validators()
                .find(|its| chain.operators().get(its.index()) == Some(&key))
        };
        Ok(self.check(genesis)?.iter().find_map(holder))
    }

    pub fn add(&mut self, approval: (ValidatorId, Signature)) {
        if !self.approvals.contains(&approval) {
            self.approvals.push(approval);
        }
    }
}
