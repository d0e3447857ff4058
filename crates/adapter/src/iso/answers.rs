//! The payee's pacs.002.

use switchyard_client::HoldAnswer;
use switchyard_iso20022::acceptance::accepts;
use switchyard_iso20022::mention::{About, Mention};

use super::agreement::MentionAgreement;
use super::parties::Party;
use super::search::{MentionSearch, another_payment};
use super::status::{Status, StatusOf};
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::money::Unit;
use crate::paying::holds::{KnownHold, rejection};
use crate::paying::unpaid::{Failure, Sought};
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// ISO's code for a reason that the bank does not give.
const UNSPECIFIED: &str = "MS03";

impl Adapter {
    pub(super) async fn take_answer(&self, caller: &Caller, mention: &Mention) -> Result<Status, Failure> {
        let answer = match &*mention.status {
            status if accepts(status) => HoldAnswer::Accept(None),
            "RJCT" => rejection(if mention.reason.is_empty() { UNSPECIFIED } else { &mention.reason })?,
            _ => Err(Kind::Malformed.because("an answer has the TxSts ACCP or RJCT"))?,
        };
        if self
            .require_met(&mention.terms)
            .is_err_and(|its| matches!(its.kind, Kind::BadDate | Kind::TooLate))
        {
            self.clock.check().await?;
        }
        let terms = self.require_met(&mention.terms)?;
        self.clock.await_block(|time| terms.has_begun(time)).await?;
        let is_awaited = matches!(mention.about, About::Unnamed | About::Instant);
        require!(
            is_awaited,
            Malformed,
            "OrgnlMsgNmId must name a pacs.008, since no other message takes an answer"
        );
        self.await_records().await?;
        let look = || self.answered_hold(caller, mention);
        let (booked, unit) = match look().await? {
            Sought::Found(found) => found,
            Sought::Lacking(_) => Box::pin(self.find_or_rule_out(None, look)).await?,
        };
        self.require_no_namesake(caller, mention, &booked, |other| other.placed_hold().is_some()).await?;
        let known = KnownHold::placed_by(&booked).expect("only holds are candidates");
        let (hold, is_new) = self.answer(caller, &known, answer).await?;
        let is_repeat = !is_new && hold.state == answer.end(hold.amount);
        Ok(Status::of(self.fate_of_hold(&hold).await?, hold.amount, unit).repeated(is_repeat))
    }

    async fn answered_hold(&self, caller: &Caller, mention: &Mention) -> Result<Sought<(Booked, Unit)>> {
        let (directory, identities) = (&self.iso.directory(), mention.identities(&self.iso.directory()));
        require!(!identities.is_empty(), Incomplete, "without OrgnlUETR, give OrgnlTxRef/DbtrAgt");
        self.hear_of_recoveries().await?;
        let is_hold = |booked: &Booked| {
            booked.placed_hold().is_some()
                && !booked.line.detail.is_return
                && caller.lists(booked.line.transfer.to)
        };
        let is_in_order = |booked: &Booked| {
            let [from, to] = Party::of(&booked.line.transfer);
            mention.may_go(directory, to, from)
        };
        let (mut candidates, mut is_used) = (Vec::new(), false);
        for identity in identities {
            let fits = |booked: &Booked| {
                let [from, to] = Party::of(&booked.line.transfer);
                // Some banks copy both agents from the payment.
                let are_copied =
                    from.is_named(directory, &mention.sender) && to.is_named(directory, &mention.receiver);
                is_hold(booked)
                    && mention.fits(&booked.line, identity)
                    && (are_copied || mention.may_go(directory, to, from))
            };
            let mut filed = self.iso.inbox.with_tag(identity.key)?;
            filed.retain(|its| is_hold(&its.booked));
            let holds = match filed.is_empty() {
                // The inbox may have been lost since the bank read it.
                true => {
                    self.read_fresh(|index| match index.candidates(identity.key, fits)? {
                        none if none.is_empty() => index.candidates(identity.key, is_hold),
                        fitting => Ok(fitting),
                    })
                    .await?
                }
                false => filed
                    .into_iter()
                    .filter(|its| its.is_canonical(&self.client))
                    .map(|its| its.booked)
                    .collect(),
            };
            for booked in holds {
                if self.find_own(caller, booked.line.transfer.to).await?.is_some() {
                    is_used = true;
                    // A caller that serves both banks may be answering for the payer, about another payment.
                    if is_in_order(&booked)
                        || self.find_own(caller, booked.line.transfer.from).await?.is_none()
                    {
                        candidates.extend(Some(booked).filter(fits));
                    }
                }
            }
        }
        if candidates.iter().any(is_in_order) {
            candidates.retain(is_in_order);
        }
        let mut evidence = Vec::new();
        for booked in candidates {
            evidence.push(self.evidence(booked).await?);
        }
        let chosen = self.choose(mention, evidence).await?.map(|(evidence, unit)| (evidence.booked, unit));
        match chosen {
            Some(chosen) => Ok(Sought::Found(chosen)),
            None if is_used => Err(another_payment()),
            None => Ok(Sought::Lacking(mention.unknown(self.never_came("hold in your favour")?))),
        }
    }
}
