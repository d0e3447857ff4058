//! Executed proposals, and the runs of them that a certificate makes final.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::optional::{read_if, write_if};
use crate::{
    Anchor, Batch, Block, Certificate, Entry, EpochNumber, Finality, Glance, Handoff, Header, Height,
    MerkleTree, Outcome, Proposal, ProposalId, Release, Submission,
};

/// What execution did with one submission. Only `Included` uses up its id or name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    Included,
    /// The same id or name, with the same contents, is in the block at `first`.
    Duplicate {
        first: Height,
    },
    /// The same id or name, with other contents, is in the block at `first`.
    Conflict {
        first: Height,
    },
    /// Block time is past its window, or an accepted rollback or the end of its era has closed that. It may have been included within the window.
    /// The refusal of a later try closes the window of a join or an accept.
    Late,
    /// Block time has not reached its window.
    Early,
    /// A debited account does not exist.
    UnknownPayer,
    /// The key does not own all that the submission acts on, or has not reached the fence that it signs.
    Unauthorised,
    /// The part before it has not been included.
    OutOfOrder,
    /// There is no room for its id or its name now, but there may be within its window. Or it needs money that this proposal releases,
    /// or the leavers that a rollback has kept have yet to retire again.
    Full,
    /// One of its payers, or its member, may use no further name on the day on which its window ends.
    OutOfNames,
    /// It asks for a validator key alone, and another member's waits, or took effect after the time in its id or just before.
    Crowded,
    /// It was signed for another generation, or in the bytes of an earlier version. A block of its own generation may hold it.
    OtherGeneration,
    /// Its job has come further than one of its offsets, by submissions that were cut otherwise.
    Overtaken,
    /// The fence of its key has been raised above the one that it signs. It may have been included before that.
    Fenced,
    /// An earlier version may have used its name, and the members have not imported the old names yet.
    HistoryUnknown,
    /// It has a name, and would move money in a currency that is paused. A refusal in a block would use that name up.
    Paused,
}

/// The result of executing one proposal: a pure function of the chain up to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Execution {
    pub proposal: ProposalId,
    /// At least one if the proposal names a batch or its parent block wants a successor; none once the
    /// epoch has ended.
    pub headers: Vec<Header>,
    /// One for each submission of the proposal, in order, as far as the end of the epoch.
    pub fates: Vec<Fate>,
    /// Those of the included submissions, end to end.
    pub outcomes: Vec<Outcome>,
    /// How many of the proposal's batches were executed whole. The rest go back to the pool.
    pub batches_used: u32,
    /// Each is an entry of the blocks, after all the submissions. It has no place in `fates` or `outcomes`.
    pub releases: Vec<Release>,
    /// One for each header, when fresh from the ledger; empty when read from disk.
    pub trees: Vec<MerkleTree>,
    /// One for each batch that was begun, when fresh from the ledger; empty when read from disk.
    pub starts: Vec<BatchStart>,
}

/// The executions of versions 1 and 2 have no bytes for releases, and nor does one without blocks.
fn lists_releases(headers: &[Header]) -> bool {
    headers.first().is_some_and(|header| header.generation.is_some())
}

impl BorshSerialize for Execution {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.proposal, &self.headers, &self.fates, &self.outcomes, self.batches_used).serialize(writer)?;
        write_if(&lists_releases(&self.headers).then_some(&self.releases), writer)
    }
}

impl BorshDeserialize for Execution {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (proposal, headers, fates, outcomes, batches_used): (_, Vec<_>, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let releases = read_if(lists_releases(&headers), reader)?.unwrap_or_default();
        Ok(Self { proposal, headers, fates, outcomes, batches_used, releases, ..Self::default() })
    }
}

impl Execution {
    pub fn without_blocks(proposal: &Proposal) -> Self {
        Self { proposal: proposal.id(), ..Self::default() }
    }
}

/// How many of a proposal's fates, included submissions and outcomes come before a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchStart {
    pub fates: u32,
    pub entries: u32,
    pub outcomes: u32,
    /// The batch may hold something other than lines.
    pub may_have_orders: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    pub proposal: Proposal,
    /// In the proposal's order.
    pub batches: Vec<Batch>,
    pub execution: Arc<Execution>,
}

impl Step {
    pub fn follows(&self, anchor: &Anchor) -> bool {
        self.proposal.parent == anchor.id && self.proposal.sequence == anchor.sequence.next()
    }

    /// A look at each included submission, in the order of the blocks' entries.
    pub fn included(&self) -> impl Iterator<Item = Glance<'_>> {
        let glances = self.batches.iter().flat_map(Batch::glances).zip(&self.execution.fates);
        glances.filter_map(|(glance, fate)| (*fate == Fate::Included).then_some(glance))
    }

    /// Those that are orders. It reads no batch if the execution knows that there are none.
    pub fn included_orders(&self) -> impl Iterator<Item = Submission> {
        let starts = &self.execution.starts;
        let may_have_any = starts.is_empty() || starts.iter().any(|start| start.may_have_orders);
        let included = may_have_any.then(|| self.included()).into_iter().flatten();
        included.filter(|glance| glance.is_order).map(|order| order.decode())
    }

    /// Panics unless the execution is that of these batches.
    pub fn blocks(&self) -> Vec<Block> {
        self.blocks_if_whole().expect("the execution is that of the batches")
    }

    /// None unless the fates and the outcomes add up to what the headers count. No hash is checked.
    pub fn blocks_if_whole(&self) -> Option<Vec<Block>> {
        let mut fates = self.execution.fates.iter();
        let submissions = self.batches.iter().flat_map(Batch::submissions).zip(fates.by_ref());
        let mut outcomes = self.execution.outcomes.iter().copied();
        let mut included =
            submissions.filter(|(_, fate)| **fate == Fate::Included).map(|((submission, _), _)| {
                let outcomes: Vec<_> = outcomes.by_ref().take(submission.content.weight()).collect();
                (submission, outcomes)
            });
        let mut releases = self.execution.releases.iter();
        let block = |header: &Header| {
            let released = releases.by_ref().map_while(|release| {
                Some((release.submission(header.time, header.generation?), vec![Outcome::Released]))
            });
            let mut next_index = 0;
            let entry = |(submission, outcomes): (Submission, _)| {
                let index = next_index;
                next_index += submission.content.weight() as u32;
                Entry { submission, index, outcomes }
            };
            let entries = included.by_ref().chain(released).take(header.entries as usize);
            let entries: Vec<_> = entries.map(entry).collect();
            let is_whole = (entries.len(), next_index) == (header.entries as usize, header.transfers);
            is_whole.then(|| Block { header: header.clone(), entries })
        };
        let blocks = self.execution.headers.iter().map(block).collect::<Option<_>>()?;
        let is_used_up = included.next().is_none() && releases.next().is_none();
        (is_used_up && outcomes.next().is_none() && fates.next().is_none()).then_some(blocks)
    }
}

/// The steps from one certificate, exclusive, to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub epoch: EpochNumber,
    /// Never empty. The last is the certificate's subject.
    pub steps: Vec<Step>,
    pub certificate: Certificate,
}

impl Commit {
    pub fn headers(&self) -> impl DoubleEndedIterator<Item = &Header> {
        self.steps.iter().flat_map(|step| &step.execution.headers)
    }

    /// Whether its proposals name their batches, and lead one by one to the certificate's subject.
    pub fn is_chained(&self) -> bool {
        let names_its_batches = |Step { proposal, batches, .. }: &Step| {
            proposal.batches.iter().map(|batch| batch.id).eq(batches.iter().map(Batch::id))
        };
        self.steps.iter().all(names_its_batches)
            && self.steps.is_sorted_by(|before, step| step.follows(&before.proposal.anchor()))
            && self.steps.last().is_some_and(|last| last.proposal.id() == self.certificate.statement.subject)
    }

    /// The proof that the block at `height`, and those after it in this commit, are final.
    pub fn finality(&self, height: Height) -> Option<Finality> {
        let headers: Vec<_> = self.headers().skip_while(|header| header.height != height).cloned().collect();
        (!headers.is_empty()).then(|| Finality::new(headers, self.certificate.clone()))
    }

    /// Present if this commit ends its epoch.
    pub fn handoff(&self) -> Option<Handoff> {
        let last = self.headers().next_back().filter(|header| header.next_epoch.is_some())?;
        Some(Handoff { header: last.clone(), certificate: self.certificate.clone() })
    }
}
