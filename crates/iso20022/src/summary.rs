//! What adapters compare of a message. It has no customer's name or account, so the payer of a pacs.008 keeps nothing else.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Digest, LineDetail, encode};

use crate::fault::{Result, require};
use crate::message::{Form, Ids, Instruction};
use crate::tag::Tag;

/// It is stored and sent in Borsh, and digests cover it, so its fields must never change.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub form: Form,
    pub ids: Ids,
    /// A bank, by its BIC or its id in a clearing system.
    pub payer: String,
    pub payee: String,
    pub currency: String,
    /// Its `DbtrAgt` and its `CdtrAgt`.
    pub end_agents: [Option<String>; 2],
    pub message_id: String,
    /// That of the [terms](super::frame::Frame::terms) in its group header.
    pub terms_hash: [u8; 32],
    /// That of its transaction's [essence](super::copy::essence).
    pub essence_hash: [u8; 32],
}

impl Summary {
    /// The digest from version 5 of the ledger on. A repeat may have a new `MsgId`, and under a UETR other terms too. Without a
    /// UETR those count, since a bank that numbers each day's transactions from 1 may have the date only there.
    pub fn digest(&self, salt: &[u8; 32]) -> Digest {
        let Self { form, ids, payer, payee, currency, end_agents, message_id: _, terms_hash, essence_hash } =
            self;
        let terms = ids.uetr.is_none().then_some(terms_hash);
        let covered = encode(&(form, ids, payer, payee, currency, end_agents, terms, essence_hash));
        Digest(blake3::keyed_hash(&blake3::derive_key("switchyard adapter 2 digest", salt), &covered).into())
    }

    /// Requires both banks and a key. No release has paid a transaction without them.
    pub fn require_complete(&self) -> Result<()> {
        for (bank, role) in [(&self.payer, "InstgAgt"), (&self.payee, "InstdAgt")] {
            require!(
                !bank.is_empty(),
                Incomplete,
                "{role} is missing, or has neither a BIC nor a clearing id"
            );
        }
        self.ids.require_key(if matches!(self.form, Form::Return(_)) { "Orgnl" } else { "PmtId/" })
    }

    /// Whether the two differ at most in their group headers.
    pub fn has_transaction_of(&self, other: &Self) -> bool {
        (&self.form, &self.payer, &self.payee, self.essence_hash)
            == (&other.form, &other.payer, &other.payee, other.essence_hash)
    }
}

impl Instruction {
    /// The digest before version 5, which adapters of release 0.8.0 need. It covers the banks, since they may stand in the header.
    pub fn earlier_digest(&self, salt: &[u8; 32]) -> Digest {
        Digest(blake3::keyed_hash(salt, &encode(&(&self.payer, &self.payee, &self.essence))).into())
    }

    /// Whichever of its two digests the line has.
    pub fn digest_in(&self, detail: &LineDetail, salt: &[u8; 32]) -> Option<Digest> {
        let is_its = |digest: &Digest| Tag::has_digest(detail, *digest);
        Some(self.digest(salt)).filter(is_its).or_else(|| Some(self.earlier_digest(salt)).filter(is_its))
    }
}

impl std::ops::Deref for Instruction {
    type Target = Summary;

    fn deref(&self) -> &Summary {
        &self.summary
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::super::message::{Message, Origin, decode};
    use super::super::xml::Rules;
    use super::*;

    fn summary(id: &str, terms: &str) -> Summary {
        let agent = |role| format!("<{role}><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></{role}>");
        let text = format!(
            "<Document><FICdtTrf><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs><PmtTpInf><LclInstrm><Prtry>{terms}</Prtry>\
             </LclInstrm></PmtTpInf></GrpHdr><CdtTrfTxInf><PmtId>{id}</PmtId><IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>\
             {}{}</CdtTrfTxInf></FICdtTrf></Document>",
            agent("InstgAgt"),
            agent("InstdAgt")
        );
        match decode(text.as_bytes(), Rules::Present, &mut Origin::default()).unwrap() {
            Message::Payments(mut all) => all.remove(0).summary,
            other => panic!("{other:?}"),
        }
    }

    /// Among so many, 24 bits would give a dozen pairs.
    #[test]
    fn no_other_terms_pass_for_those_of_a_digest() {
        let digests =
            (0..20_000).map(|number| summary("<TxId>1</TxId>", &number.to_string()).digest(&[1; 32]).0);
        assert_eq!(HashSet::<_>::from_iter(digests).len(), 20_000, "other terms pass for the same");
        let uetr = "<UETR>5b0e7c1a-3d42-4f6e-9a10-000000000001</UETR>";
        assert_eq!(summary(uetr, "A").digest(&[1; 32]), summary(uetr, "B").digest(&[1; 32]));
    }

    #[test]
    fn a_message_always_has_the_same_digest() {
        assert_eq!(
            hex::encode(summary("<TxId>1</TxId>", "A").digest(&[1; 32]).0),
            "512b3c84bd45abe57a15236ead32f3fd1ff603288d51bfd414b79eef48b04a5b"
        );
    }
}
