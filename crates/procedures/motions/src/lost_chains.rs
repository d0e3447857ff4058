//! What the file of a decision carries of the chains that it gives up, and last of the one that it keeps.

use serde::{Deserialize, Serialize};
use switchyard_types::{
    EpochChain, Finality, Genesis, Handoffs, Knowledge, PublicKey, Signature, ValidatorId, encode,
};
use switchyard_user_io::Failure;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostChains {
    /// The encoded handoffs of each chain, in hexadecimal.
    handoffs: Vec<String>,
    /// By operator keys of those chains that the file does not list as the members' own.
    pub approvals: Vec<(ValidatorId, Signature)>,
    /// The encoded proofs of the kept blocks whose certificates only the drafter's receipts hold, in hexadecimal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    certificates: Vec<String>,
}

impl LostChains {
    pub fn new<'a>(chains: impl Iterator<Item = &'a EpochChain>, certificates: &[Finality]) -> Self {
        Self {
            handoffs: chains.map(|its| hex::encode(encode(its.handoffs()))).collect(),
            approvals: Vec::new(),
            certificates: certificates.iter().map(|its| hex::encode(encode(its))).collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.handoffs.is_empty() && self.certificates.is_empty()
    }

    /// Unchecked.
    pub fn certificates(&self) -> Result<Vec<Finality>, Failure> {
        let decode = |text| borsh::from_slice(&hex::decode(text).ok()?).ok();
        let certificates = self.certificates.iter().map(decode).collect::<Option<_>>();
        certificates.ok_or_else(|| {
            Failure::refused("not_borne_out", "a certificate in the decision's file is damaged")
        })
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

    /// The member that has this operator `key` on one of the chains, unless another has overtaken that one.
    pub fn holder_of(&self, key: PublicKey, genesis: &Genesis) -> Result<Option<ValidatorId>, Failure> {
        let holder = |chain: &EpochChain| {
            chain
                .current()
                .committee()
                .validators()
                .find(|its| chain.operators().get(its.index()) == Some(&key))
        };
        let chains = self.check(genesis)?;
        let Some(held) = chains.last() else { return Ok(None) };
        let knowledge = Knowledge { held, carried_out: None, known: chains.iter().collect(), progress: None };
        let lost = knowledge.lost();
        Ok(if lost.is_empty() { holder(held) } else { lost.into_iter().find_map(holder) })
    }

    pub fn add(&mut self, approval: (ValidatorId, Signature)) {
        if !self.approvals.contains(&approval) {
            self.approvals.push(approval);
        }
    }
}
