//! A pacs.028 of either party.

use futures_util::future::try_join_all;
use switchyard_iso20022::mention::{About, Mention};
use switchyard_types::{AccountId, Height};

use super::agreement::MentionAgreement;
use super::keys::{Identity, IdsKeys};
use super::parties::{Evidence, Party};
use super::search::{CANDIDATES_MAX, MentionSearch, another_payment};
use super::status::{Status, StatusOf};
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::{Payment, State};
use crate::books::recall::KeyLife;
use crate::caller::Caller;
use crate::config::HISTORY_DAYS;
use crate::paying::payments::never_sent;
use crate::paying::unpaid::{Age, Failure, Question, Sought};
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

const UNCOMPARED: &str = "a payment has this key, but its message is not at hand to compare the rest. Give no other id and \
    only the two banks that settle, or send the payment's own message again";

/// The caller's lines under some tags.
#[derive(Default)]
struct Lines {
    sent: Vec<Evidence>,
    came: Vec<Evidence>,
    /// The member has a further one, and nothing shows which bank's that is.
    has_unclaimed: bool,
}

impl Adapter {
    pub(super) async fn enquire(&self, caller: &Caller, mention: &Mention) -> Result<Status, Failure> {
        let is_clear = mention.about != About::Unclear;
        require!(
            is_clear,
            Incomplete,
            "name a pacs.008, a pacs.009 or a pacs.004 in the transaction's OrgnlMsgNmId"
        );
        self.look_for_records().await?;
        let identities = mention.identities(&self.iso.directory());
        require!(!identities.is_empty(), Incomplete, "without OrgnlUETR, give OrgnlTxRef/DbtrAgt");
        let (payers, may_be_sent) = self.possible_payers(caller, mention).await?;
        let find = || self.mentioned_payment(caller, mention, &identities, may_be_sent);
        if let Some(payment) = find().await? {
            return Ok(self.status_of(&payment).await?);
        }
        let look = |is_payer: bool| {
            let (identities, payers) = (&identities, &payers);
            async move {
                if is_payer {
                    self.require_comparable(mention, identities, payers).await?;
                }
                let doubt = self.doubt(caller, mention, identities, may_be_sent).await?;
                match (find().await?, doubt) {
                    (None, Some(doubt)) => Err(doubt),
                    (found, _) if is_payer => Ok(Sought::or(found, mention.unknown(never_sent()))),
                    (found, _) => Ok(Sought::or(found, mention.unknown(self.never_came("payment")?))),
                }
            }
        };
        // Without `InstgAgt`, the caller may be passing on a payment of the debtor's agent that it names.
        let is_payer = may_be_sent || mention.sender.is_none();
        let keys = identities.iter().map(|its| its.key).chain([mention.ids.of_request()]).collect();
        let question =
            is_payer.then_some(Question { caller, keys, payers: &payers, age: Age::OfHolds(None) });
        let payment = match self.find_or_rule_out(question, || look(is_payer)).await {
            // A payee needs no key to hear that nothing has come.
            Err(failure) if failure.problem().kind == Kind::WrongKey && !may_be_sent => {
                Box::pin(self.find_or_rule_out(None, || look(false))).await?
            }
            payment => payment?,
        };
        Ok(self.status_of(&payment).await?)
    }

    /// Fails if the `payers` have used one of the keys in a block of which the index has kept only that.
    async fn require_comparable(
        &self,
        mention: &Mention,
        identities: &[Identity],
        payers: &[AccountId],
    ) -> Result<()> {
        let life = mention.ids.uetr.map_or(KeyLife::WhileIndexed, |_| KeyLife::ForGood);
        for identity in identities {
            let found = self.find_sent(identity.key, life, |payer| payers.contains(&payer), |_| true).await?;
            if let Some(height) = found.only()?.map(|sent| sent.first.height) {
                require!(
                    height > self.index.span()?.base,
                    HistoryMissing,
                    "a payment in block {height} has this UETR, but is too old to be compared. See your statement"
                );
            }
        }
        Ok(())
    }

    /// The index keeps no trace of what has come before its oldest line.
    pub(super) fn never_came(&self, what: &str) -> Result<Problem> {
        let since = match self.index.span()?.base {
            Height(0) => String::new(),
            base => format!(
                " since block {base}, which is at least {HISTORY_DAYS} days old. For an earlier one, see your statements"
            ),
        };
        Ok(Kind::NotFound.because(format!("no {what} with this UETR has come{since}")))
    }

    pub(super) async fn status_of(&self, payment: &Payment) -> Result<Status> {
        let (transfer, fate) = (&payment.first.line.transfer, self.fate(payment).await?);
        Ok(Status::of(fate, transfer.amount, self.unit_of(transfer).await?).decided_by(payment.last()))
    }

    async fn mentioned_payment(
        &self,
        caller: &Caller,
        mention: &Mention,
        identities: &[Identity],
        may_be_sent: bool,
    ) -> Result<Option<Payment>> {
        let directory = &self.iso.directory();
        let is_sent = |booked: &Booked, identity| may_be_sent && mention.fits(&booked.line, identity);
        // Other banks' lines must not crowd out the one that is meant.
        let may_have_come = |booked: &Booked, identity| {
            let parties = Party::of(&booked.line.transfer);
            mention.fits(&booked.line, identity)
                && (mention.is_payees(directory, parties)
                    || self.has_inbox_message(booked)
                        && !parties.iter().all(|party| directory.lists(party.account)))
        };
        let Lines { mut sent, came, .. } =
            self.lines_of(caller, mention, identities, is_sent, may_have_come).await?;
        sent.retain(|its| mention.may_be_payers(directory, its.parties(directory)));
        let lacks_message = sent.iter().any(|its| its.booked.has_message() && its.message.is_none());
        sent.extend(came.into_iter().filter(|its| mention.is_payees(directory, its.parties(directory))));
        let first = match self.choose(mention, sent).await {
            Err(problem) if problem.kind == Kind::Conflict && lacks_message => {
                return Err(Kind::Unknown.because(UNCOMPARED));
            }
            chosen => chosen?.map(|(evidence, _)| evidence.booked),
        };
        let Some(first) = first else { return Ok(None) };
        let payment = self.index.payment_of(first)?;
        let is_settled = matches!(payment.state(), State::Settled { .. });
        require!(!(is_settled && lacks_message && mention.needs_message()), Unknown, "{UNCOMPARED}");
        Ok(Some(payment))
    }

    /// It only narrows a search, so a failure counts as an inbox message, and shows when that is read.
    fn has_inbox_message(&self, booked: &Booked) -> bool {
        booked.has_message() && self.iso.inbox.has(booked) != Ok(false)
    }

    /// Why the adapter cannot say that there is no such payment, although it has found none.
    async fn doubt(
        &self,
        caller: &Caller,
        mention: &Mention,
        identities: &[Identity],
        may_be_sent: bool,
    ) -> Result<Option<Problem>> {
        let is_near = |booked: &Booked, _| booked.line.detail.is_return == (mention.about == About::Return);
        let is_sent = |booked: &Booked, identity| {
            (may_be_sent || mention.sender.is_none()) && is_near(booked, identity)
        };
        let Lines { sent, came, mut has_unclaimed } =
            self.lines_of(caller, mention, identities, is_sent, is_near).await?;
        let has_key = |its: &Evidence| identities.iter().any(|identity| identity.is_of(&its.booked.line));
        if sent.iter().any(has_key) {
            let advice = "no such payment has come, but you have sent one. To ask about that, name your bank in InstgAgt";
            return Ok(Some(if may_be_sent { another_payment() } else { Kind::Incomplete.because(advice) }));
        }
        if came.iter().any(has_key) {
            let advice = "you have sent no such payment, but one has come to you. To ask about that, name its payer in InstgAgt";
            return Ok(Some(if may_be_sent { Kind::Incomplete.because(advice) } else { another_payment() }));
        }
        // A return has its `RtrId` in its key, and an enquiry may give only the return's other ids.
        let Mention { ids, origin, .. } = mention;
        for (number, other) in sent.iter().chain(&came).enumerate().filter(|_| mention.about == About::Return)
        {
            let may_be_meant = other.message.as_ref().is_none_or(|message| {
                message.message_id == origin.id || ["", &message.ids.transaction].contains(&&*ids.transaction)
            });
            if may_be_meant || number == CANDIDATES_MAX {
                let advice =
                    "the payment has a return under other ids. Give its RtrId, or send your pacs.004 again";
                return Ok(Some(Kind::Incomplete.because(advice)));
            }
        }
        for identity in identities.iter().filter(|_| may_be_sent && ids.uetr.is_some()) {
            for old in self.retired_payments(identity.key).await? {
                has_unclaimed |= !old.is_rejected() && self.iso.may_be_banks(&old.first);
            }
        }
        let advice = "a payment has this UETR or TxId, and the adapter cannot tell whether it is your bank's. See your statements";
        Ok(has_unclaimed.then(|| Kind::Unknown.because(advice)))
    }

    /// The lines under the tags of these `identities` for whose payer or payee the caller acts.
    async fn lines_of(
        &self,
        caller: &Caller,
        mention: &Mention,
        identities: &[Identity],
        is_sent: impl Fn(&Booked, Identity) -> bool,
        has_come: impl Fn(&Booked, Identity) -> bool,
    ) -> Result<Lines> {
        let read = |index: &Index| {
            let (mut sent, mut came) = (Vec::new(), Vec::new());
            for &identity in identities {
                let tag = identity.original.unwrap_or(identity.key);
                let may_be_own = |it: &Booked| {
                    (caller.lists(it.line.transfer.from) || it.has_message())
                        && it.is_payment()
                        && is_sent(it, identity)
                };
                sent.extend(index.sent_by_each(identity.key, may_be_own)?.into_iter().map(|it| it.first));
                if identity.original.is_some() {
                    sent.extend(index.candidates(tag, |it| may_be_own(it) && !identity.is_of(&it.line))?);
                }
                for is_listed in [true, false] {
                    came.extend(index.candidates(tag, |it| {
                        caller.lists(it.line.transfer.to) == is_listed
                            && (is_listed || it.has_message())
                            && it.outcome.is_success()
                            && has_come(it, identity)
                    })?);
                }
            }
            Ok([sent, came])
        };
        let mut lines = Lines::default();
        for (side, found) in self.read_fresh(read).await?.into_iter().enumerate() {
            for booked in found {
                if !self.is_members(Party::of(&booked.line.transfer)[side].account).await? {
                    continue;
                }
                let counts = booked.outcome.is_success() && self.still_counts(&mention.ids, &booked);
                let (evidence, own) = match side {
                    0 => (self.evidence_of_sent(booked).await?, &mut lines.sent),
                    _ => (self.evidence(booked).await?, &mut lines.came),
                };
                let party = evidence.parties(&self.iso.directory())[side];
                if self.acts_for(caller, party).await? {
                    own.push(evidence);
                } else if counts && party.present.is_none() {
                    lines.has_unclaimed |= side == 1 || self.iso.may_be_banks(&evidence.booked);
                }
            }
        }
        Ok(lines)
    }

    /// The caller's listed accounts from which a message may have paid, and false if the enquiry names another bank as the
    /// payer: a bank in the middle of a chain gets and sends the same UETR, and must not take the one for the other.
    async fn possible_payers(&self, caller: &Caller, mention: &Mention) -> Result<(Vec<AccountId>, bool)> {
        let (directory, name) =
            (&self.iso.directory(), mention.sender.as_ref().or(mention.debtor_agent.as_ref()));
        let named =
            name.filter(|_| mention.about != About::Return).and_then(|name| directory.bank(name).ok());
        let listed = directory.accounts();
        let found = try_join_all(listed.iter().map(|account| self.find_own(caller, *account))).await?;
        let mut own =
            Vec::from_iter(listed.into_iter().zip(found).filter_map(|(account, own)| own.map(|_| account)));
        let own_bank = named.filter(|bank| own.iter().any(|account| bank.has(*account)));
        own.retain(|account| own_bank.is_none_or(|bank| bank.has(*account)));
        Ok((own, named.is_none() || own_bank.is_some()))
    }
}
