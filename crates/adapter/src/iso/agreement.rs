//! Whether a line is the payment that a message mentions. A key alone does not show that: a UETR stays the same along a chain
//! of banks and in a cover payment, a bank may use a `TxId` again, and anybody can pay under any tag.

use switchyard_iso20022::mention::{About, Mention, NOT_PROVIDED};
use switchyard_iso20022::message::Ids;
use switchyard_iso20022::summary::Summary;
use switchyard_types::{Line, Operation};

use super::directory::Directory;
use super::keys::{Identity, IdsKeys, SummaryKeys, return_key};
use super::parties::{Evidence, Party};
use crate::money::Unit;
use crate::tag::Tag;

/// Whether an id that a message has `named` may be the `actual` one.
pub fn may_be(named: &str, actual: &str) -> bool {
    named == actual || [named, actual].iter().any(|id| ["", NOT_PROVIDED].contains(id))
}

#[easy_ext::ext(IdsAgreement)]
pub impl Ids {
    /// Whether these may be the ids of a payment from `payer` with this `line`, and with this `message` if that is at hand.
    fn fit(&self, directory: &Directory, payer: &str, line: &Line, message: Option<&Summary>) -> bool {
        let has_tag = self.tags(directory, payer).iter().any(|tag| Some(tag.0) == line.detail.tag);
        // Under another bank's tag, only the message tells a branch from its head office.
        let is_payers = match message.filter(|_| self.uetr.is_none()) {
            Some(message) => has_tag && directory.is_one_bank(payer, message.first_payer()),
            None => self.has_own_tag(directory, payer, line),
        };
        is_payers && may_be(self.reference(), &line.transfer.reference)
    }
}

#[easy_ext::ext(MentionAgreement)]
pub impl Mention {
    fn banks(&self) -> impl Iterator<Item = &String> {
        [&self.sender, &self.receiver, &self.debtor_agent].into_iter().flatten()
    }

    /// All those that the payment may have.
    fn identities(&self, directory: &Directory) -> Vec<Identity> {
        let Ids { uetr, transaction, instruction, .. } = &self.ids;
        let mut all = Vec::new();
        for tag in self.banks().flat_map(|bank| self.ids.tags(directory, bank)).chain(*uetr) {
            let identities = match self.about {
                About::Return => [if uetr.is_some() { transaction } else { instruction }, &self.origin.id]
                    .map(|id| Identity { key: return_key(tag, id), original: Some(tag) })
                    .to_vec(),
                _ => vec![Identity { key: tag, original: None }],
            };
            for identity in identities {
                if !all.contains(&identity) {
                    all.push(identity);
                }
            }
        }
        all
    }

    /// Whether its agents may be the `first` party, writing to the `second`.
    fn may_go(&self, directory: &Directory, first: Party, second: Party) -> bool {
        let allows = |bank: &Option<String>, party: Party| bank.is_none() || party.is_named(directory, bank);
        allows(&self.sender, first) && allows(&self.receiver, second)
    }

    /// Whether an enquiry may be the payer's. One about a return may name the banks of its original.
    fn may_be_payers(&self, directory: &Directory, [from, to]: [Party; 2]) -> bool {
        self.may_go(directory, from, to) || self.about == About::Return && self.may_go(directory, to, from)
    }

    /// Whether an enquiry says that it is the payee's. One that merely goes to the payer looks like one about a payment to it.
    fn is_payees(&self, directory: &Directory, [from, to]: [Party; 2]) -> bool {
        let Self { sender, receiver, debtor_agent, creditor_agent, .. } = self;
        let roles = match self.about {
            About::Return if sender.is_some() => &[(sender, from)][..],
            About::Return => &[(debtor_agent, from)],
            _ => &[(sender, from), (receiver, to), (debtor_agent, from), (creditor_agent, to)],
        };
        roles.iter().any(|(bank, party)| party.is_named(directory, bank))
            && (self.may_go(directory, from, to) || self.may_go(directory, to, from))
    }

    /// Compares what can be compared with a line alone, apart from the agents.
    fn fits(&self, line: &Line, identity: Identity) -> bool {
        identity.is_of(line) && self.fits_line(line)
    }

    /// The same, apart from the line's key too.
    fn fits_line(&self, Line { transfer, detail }: &Line) -> bool {
        let is_kind = match self.about {
            About::Unnamed | About::Return => true,
            About::Instant => matches!(detail.operation, Operation::Hold { .. }),
            About::Transfer => detail.operation == Operation::Pay,
            About::Unclear => false,
        };
        is_kind && may_be(self.ids.reference(), &transfer.reference)
    }

    fn fits_money(&self, amount: u64, unit: Unit) -> bool {
        self.currency.as_ref().is_none_or(|code| code == unit.code())
            && self.amount.is_none_or(|named| unit.minor_units(named) == Ok(amount))
    }

    /// Whether a line without a UETR has the tag of a bank that is named.
    fn fits_tag(&self, directory: &Directory, line: &Line, message: Option<&Summary>) -> bool {
        self.ids.uetr.is_some() || self.banks().any(|bank| self.ids.fit(directory, bank, line, message))
    }

    /// Whether it gives an id that only a payment's message has, and not its line.
    fn needs_message(&self) -> bool {
        let is_given = |id: &str| !["", NOT_PROVIDED].contains(&id);
        self.about != About::Return
            && (is_given(&self.ids.instruction) || self.ids.uetr.is_some() && is_given(&self.ids.transaction))
    }

    /// Compares the rest, as far as the adapter has the line's message.
    fn fits_message(&self, directory: &Directory, evidence: &Evidence) -> bool {
        let (line, message, parties) =
            (&evidence.booked.line, evidence.message.as_ref(), evidence.parties(directory));
        let Self { ids, origin, sender, receiver, .. } = self;
        if self.about == About::Return {
            // A return that has been found by its `MsgId` is not the one whose `RtrId` is given.
            let key = return_key(Tag(line.detail.tag.unwrap_or_default()), &origin.id);
            return Tag::key_of(&line.detail) != Some(key)
                || [&origin.id, ""].contains(&&*ids.transaction)
                || message.is_some_and(|message| message.ids.transaction == ids.transaction);
        }
        let may_end_at = |named: &Option<String>, end: usize| {
            let Some(name) = named.as_ref().filter(|_| !parties[end].is_named(directory, named)) else {
                return true;
            };
            match message.and_then(|message| message.end_agents[end].as_ref()) {
                Some(actual) => directory.is_one_bank(name, actual),
                None => {
                    directory.bank(name).is_err()
                        || [sender, receiver].iter().any(|agent| parties[end].is_named(directory, agent))
                }
            }
        };
        // A repeat may have a new `MsgId`, so that counts only where the key may have been used again.
        let has_ids = |message: &Summary| {
            may_be(&ids.transaction, &message.ids.transaction)
                && may_be(&ids.instruction, &message.ids.instruction)
                && (ids.uetr.is_some() || may_be(&origin.id, &message.message_id))
        };
        may_end_at(&self.debtor_agent, 0)
            && may_end_at(&self.creditor_agent, 1)
            && message.is_none_or(has_ids)
    }
}
