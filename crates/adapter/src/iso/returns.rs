//! Finds the payment that a pacs.004 returns. Either bank may have got another account since.

use switchyard_types::AccountId;

use super::evidence::Party;
use super::keys::Identity;
use super::message::Instruction;
use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

impl Adapter {
    /// The identity of a new return, which has the tag under which its original has come, and that original's two accounts.
    pub(super) async fn original_of(&self, instruction: &Instruction) -> Result<(Identity, [AccountId; 2])> {
        let (directory, Instruction { ids, payer, payee, .. }) = (&self.iso.directory, instruction);
        let are_banks = |[from, to]: [Party; 2]| from.is(directory, payee) && to.is(directory, payer);
        let is_original =
            |it: &Booked| it.is_payment() && it.outcome.is_success() && !it.line.detail.is_return;
        let is_likely = |it: &Booked| is_original(it) && are_banks(Party::of(&it.line.transfer));
        let is_possible = |it: &Booked| is_original(it) && it.has_message() && !is_likely(it);
        let mut is_doubtful = false;
        for identity in instruction.identities(directory) {
            let tag = identity.original.expect("it is a return");
            // Strangers' lines must not crowd out the likely ones.
            let found = self.read_fresh(|index| {
                Ok([index.candidates(tag, is_likely)?, index.candidates(tag, is_possible)?])
            });
            for booked in found.await?.concat() {
                if !matches!(self.index.complete(booked.clone())?.state(), State::Settled { .. }) {
                    continue;
                }
                let evidence = self.evidence(booked).await?;
                let ([from, to], message) = (evidence.parties(directory), evidence.message.as_ref());
                if !self.is_members(to.account).await? {
                    continue;
                }
                if are_banks([from, to])
                    && (ids.uetr.is_some() || ids.fit(directory, payee, &evidence.booked.line, message))
                {
                    return Ok((identity, [from.account, to.account]));
                }
                let may_be =
                    |party: Party, bank| party.is(directory, bank) || !directory.lists(party.account);
                is_doubtful |= from.present.is_none() && may_be(from, payee) && may_be(to, payer);
            }
        }
        require!(
            !is_doubtful,
            Unknown,
            "a payment has come under these ids, but the adapter cannot tell from which bank"
        );
        Err(Kind::NotFound.because(match ids.uetr {
            Some(uetr) => format!("the adapter knows no settled payment {uetr} from {payee} to {payer}"),
            None => "no payment without a UETR has come with these ids. If it has one, give OrgnlUETR".into(),
        }))
    }
}
