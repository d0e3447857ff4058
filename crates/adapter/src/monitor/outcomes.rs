//! Counts what becomes of the member's payments. It goes by the chain, which also shows holds that expire when no request waits.

use std::borrow::Cow;

use foldhash::HashMap;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use switchyard_client::{FeedBlock, Row, now};
use switchyard_types::{AccountId, Operation, Timestamp, ValidatorId};

use super::Labels;
use super::sums::Sums;
use crate::service::Adapter;

const SUCCESSES: [&str; 2] = ["settled", "held"];

pub struct Outcomes {
    /// Earlier blocks are history, which a new index reads in a burst.
    since: Timestamp,
    counts: Family<Labels<3>, Counter>,
    failures: Sums<Labels<3>>,
}

impl Default for Outcomes {
    fn default() -> Self {
        Self { since: now(), counts: Family::default(), failures: Sums::default() }
    }
}

impl Outcomes {
    pub fn flush(&self) {
        for (labels, count) in self.failures.take() {
            let [direction, counterparty, outcome] = labels.each_ref().map(|(_, value)| &**value);
            tracing::warn!(direction, counterparty, outcome, count, "payments have failed");
        }
    }

    pub fn register(&self, page: &mut Registry) {
        page.register("payments", "The member's payments on the chain since the start", self.counts.clone());
    }
}

/// Only what the adapter knows without a read, since a payment must not cost one more.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Counterparty {
    Bank([u8; 11]),
    Member(ValidatorId),
    Other,
}

impl Counterparty {
    fn label(self) -> Cow<'static, str> {
        match self {
            Self::Bank(bic) => String::from_utf8_lossy(&bic).into_owned().into(),
            Self::Member(member) => format!("member {member}").into(),
            Self::Other => "other".into(),
        }
    }
}

/// None for a line that is no payment and ends none.
fn outcome_of(Row { line, outcome, order, .. }: &Row) -> Option<&'static str> {
    match line.detail.operation {
        _ if order.is_some() => None,
        Operation::Pay | Operation::Hold { .. } => Some(outcome.name()),
        _ if !outcome.is_success() => None,
        Operation::Accept { .. } => Some("settled"),
        Operation::Reject { .. } => Some("rejected_by_payee"),
        // The share of a deal goes from its payer to itself.
        Operation::Release { .. } if line.transfer.from != line.transfer.to => Some("expired"),
        _ => None,
    }
}

impl Adapter {
    pub fn count_outcomes(&self, blocks: &[FeedBlock]) {
        let (outcomes, mut counts) = (&self.monitor.outcomes, HashMap::<_, u64>::default());
        for rows in blocks.iter().flat_map(|block| block.rows.chunk_by(|a, b| a.index == b.index)) {
            let (first, transfer) = (&rows[0], &rows[0].line.transfer);
            let Some(outcome) = outcome_of(first).filter(|_| first.time >= outcomes.since) else { continue };
            let is_own = |account| rows.iter().any(|row| row.effect.posting.account == account);
            if is_own(transfer.from) {
                *counts.entry(("sent", self.counterparty(transfer.to), outcome)).or_default() += 1;
            }
            // Anybody can have a payment to the member refused.
            if is_own(transfer.to) && first.outcome.is_success() {
                *counts.entry(("received", self.counterparty(transfer.from), outcome)).or_default() += 1;
            }
        }
        for ((direction, counterparty, outcome), count) in counts {
            let labels = [
                ("direction", direction.into()),
                ("counterparty", counterparty.label()),
                ("outcome", outcome.into()),
            ];
            outcomes.counts.get_or_create(&labels).inc_by(count);
            if !SUCCESSES.contains(&outcome) {
                outcomes.failures.add(labels, count, |[direction, (name, _), outcome]| {
                    [direction, (name, Counterparty::Other.label()), outcome]
                });
            }
        }
    }

    fn counterparty(&self, account: AccountId) -> Counterparty {
        let founder = || self.client.network().genesis.member_of(account).map(Counterparty::Member);
        self.iso.bic_of(account).map(Counterparty::Bank).or_else(founder).unwrap_or(Counterparty::Other)
    }
}
