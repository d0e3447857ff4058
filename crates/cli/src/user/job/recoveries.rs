//! Keeps a recovery that undoes blocks from making a job report what is no longer so, or pay a line twice.

use std::collections::{HashMap, HashSet};

use switchyard_client::{Client, Error};
use switchyard_crypto::HashDomain;
use switchyard_types::limits::{NAME_BYTES_MAX, SUBMISSION_TRANSFERS_MAX};
use switchyard_types::*;

use super::{Earlier, Job, Verdict};
use crate::failure::Failure;

const AGAIN: HashDomain = HashDomain::new("switchyard 1 again");
/// How many times in a row a job's lines are taken to have been refused and sent again, all within one undone stretch.
const RETRIES_FOLLOWED: usize = 4;

/// The name under which the refused lines of the job `label` are paid.
pub fn refused_label(label: &str) -> String {
    let longer = Some(format!("{label}+refused")).filter(|label| label.len() <= NAME_BYTES_MAX);
    longer.unwrap_or_else(|| format!("{:.32}+refused", hex::encode(AGAIN.hash(label.as_bytes()).0)))
}

/// The blocks that recoveries have made, oldest first. What a run has read holds only while there is no further one.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Recoveries(Vec<(Height, Digest)>);

impl Recoveries {
    pub async fn fetch(client: &Client) -> Result<Self, Error> {
        client.latest_header().await?;
        Ok(Self::of(&client.epochs()))
    }

    /// Fails once `client` has learnt of a further one.
    pub(super) fn require_no_more(&self, client: &Client) -> Result<(), Error> {
        let detail = "the members have recovered the network meanwhile, which may have undone payments";
        let is_same = Self::of(&client.epochs()) == *self;
        is_same.then_some(()).ok_or_else(|| Error::Unknown { last: None, detail: detail.into() })
    }

    fn of(epochs: &EpochChain) -> Self {
        Self(
            epochs
                .handoffs()
                .recoveries()
                .map(|handoff| (handoff.header.height, handoff.header.hash()))
                .collect(),
        )
    }
}

impl Job {
    pub(super) fn require_same_chain(&self) -> Result<(), Error> {
        self.recoveries.require_no_more(&self.client)
    }

    /// The newest known era of the chain on which this run began. Once that chain has been left, it is one that no block has.
    pub(super) fn era(&self) -> Option<Era> {
        let epochs = self.client.epochs();
        epochs.current().config.era.filter(|_| Recoveries::of(&epochs) == self.recoveries)
    }

    /// Whether its id is tied to the era of its block. The run that sent it then saw its lines refused on this very chain.
    fn was_bound(&self, first: &FirstUse) -> bool {
        let epochs = self.client.epochs();
        let opening = epochs.handoffs().iter().rfind(|handoff| handoff.header.height < first.height);
        let era = opening.and_then(|handoff| handoff.header.next_epoch.as_ref()?.era);
        era.zip(first.result.as_ref()).is_some_and(|(era, result)| result.id.is_tied_to(era))
    }

    /// The mark of a job that pays, unchanged, just the lines whose refusals this chain holds. It paid none that is left.
    fn mark_of_refused(&self, earlier: &Earlier) -> [u8; 8] {
        let lines = self.transfers.iter().zip(self.results_of(earlier, Verdict::NotSent).verdicts);
        let refused = lines.filter(|(_, verdict)| verdict.is_refused());
        job_mark(&Name::of_job("", &Action::Transfers(refused.map(|(line, _)| line.clone()).collect())).job)
    }

    /// Whether each line that `payer` sent under `label` stands for one of its lines whose refusal this chain holds: it is
    /// unchanged, or has a reference that none of the payer's open lines has.
    async fn pays_kept_refusals(&self, label: &str, payer: usize, earlier: &Earlier) -> Result<bool, Error> {
        let lookup = Lookup::Name { label: label.into(), part: 0 };
        let receipt = match self.client.receipt(Scope::Account(self.account(payer)), &lookup).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. } | Error::Refused { .. }) => {
                return Ok(false);
            }
            receipt => receipt?,
        };
        let verdicts = earlier.verdicts.get(&payer).map_or(&[][..], Vec::as_slice);
        let lines = || self.payers[payer].iter().map(|line| &self.transfers[*line]);
        let open: HashSet<_> = lines().skip(verdicts.len()).map(|line| &line.reference).collect();
        let identity = |line: &Transfer| match line.reference.is_empty() || open.contains(&line.reference) {
            true => (line.from, line.reference.clone(), Some((line.to, line.amount))),
            false => (line.from, line.reference.clone(), None),
        };
        let mut kept = HashMap::<_, usize>::new();
        for (line, _) in lines().zip(verdicts).filter(|(_, verdict)| verdict.is_refused()) {
            *kept.entry(identity(line)).or_default() += 1;
        }
        let mut take =
            |line| kept.get_mut(&identity(line)).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
        let paid = receipt.entry().submission.content.transfers();
        // A full part may have others after it, even some that are yet to come.
        Ok(paid.len() < SUBMISSION_TRANSFERS_MAX && paid.iter().all(&mut take))
    }

    /// Refused lines that an earlier release sends can settle after a recovery has undone their job. Unless those
    /// are refusals that the chain has kept, the job cannot tell which of its lines they were, and withholds all that the payer has left.
    pub async fn withhold_paid_again(&self, earlier: &mut Earlier) -> Result<(), Failure> {
        let Some(&(newest, _)) = self.recoveries.0.last() else { return Ok(()) };
        let payers: Vec<_> =
            self.unfinished(earlier).filter(|payer| earlier.reached(*payer) < newest).collect();
        let parts: Vec<_> = payers.iter().map(|payer| self.part(*payer, 0)).collect();
        let (mut label, kept) = (self.label().to_owned(), self.mark_of_refused(earlier));
        let mut doubted = Vec::new();
        for _ in 0..RETRIES_FOLLOWED {
            label = refused_label(&label);
            for (&payer, first) in payers.iter().zip(self.client.first_uses(&label, &parts).await?.uses) {
                let Some(first) = first.filter(|first| first.job != kept && !self.was_bound(first)) else {
                    continue;
                };
                let is_between = |height| earlier.reached(payer) < height && height <= first.height;
                if self.recoveries.0.iter().any(|(height, _)| is_between(*height))
                    && !self.pays_kept_refusals(&label, payer, earlier).await?
                {
                    doubted.push((payer, label.clone()));
                }
            }
        }
        let command = |(payer, label): &(usize, String)| {
            format!("`switchyard receipt --from {} --name {label:?}`", self.account(*payer))
        };
        let detail = format!(
            "a recovery may have undone this job, but not the payment of its refused lines. Run each of these, and again \
             with --part 1, 2 and so on until there is none: {}. Of the unknown lines, pay under a new name only those that \
             none of them shows as settled, mended or not",
            doubted.iter().map(command).collect::<Vec<_>>().join(", ")
        );
        let error = Error::Unknown { last: None, detail };
        earlier.withheld.extend(doubted.iter().map(|(payer, _)| (*payer, error.clone())));
        Ok(())
    }
}
