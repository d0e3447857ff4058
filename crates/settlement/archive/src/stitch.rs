//! Joins objects of commits into one chain. They may overlap, be false, or hold what a recovery has undone, so the next
//! is whichever hashes lead to. The index only helps to say why some block is lacking.

use std::collections::HashSet;

use switchyard_types::{Commit, EpochChain, Header, Height, ProposalId, Step};

use crate::format::{End, Start};
use crate::shelf::{Label, Reach, Shelf};
use crate::stock::{Stock, falsehood};
use crate::{Archive, ArchiveError, Range, in_order};

/// Where the chain has come to.
#[derive(Clone)]
pub(crate) struct Seam {
    newest: Header,
    /// The proposal that the `newest` block leaves the chain at, and those without blocks that have followed it.
    proposals: HashSet<ProposalId>,
}

impl Seam {
    pub fn at(start: &Start) -> Self {
        Self { newest: start.header.clone(), proposals: [start.place.1].into() }
    }

    fn leads_to(&self, Step { proposal, .. }: &Step) -> bool {
        self.proposals.contains(&proposal.parent) && !self.proposals.contains(&proposal.id())
    }

    /// What is new in `commits`, if that follows on from here.
    pub fn join(&self, commits: &[Commit], epochs: &EpochChain) -> Option<Vec<Commit>> {
        let place_in = |commit: &Commit| commit.steps.iter().position(|step| self.leads_to(step));
        let (nth, place) = commits.iter().enumerate().find_map(|(nth, its)| Some((nth, place_in(its)?)))?;
        let mut new = commits[nth..].to_vec();
        new[0].steps.drain(..place);
        let is_final =
            |commit: &Commit| epochs.check_commit(commit.epoch, &self.newest, &commit.certificate).is_ok();
        let is_linked =
            new.iter().flat_map(Commit::headers).next().is_none_or(|next| next.parent == self.newest.hash());
        (is_linked && new.iter().take_while(|its| its.headers().next().is_none()).all(is_final))
            .then_some(new)
    }

    fn after(before: Option<Self>, commit: &Commit) -> Option<Self> {
        let with_block = commit.steps.iter().rposition(|step| !step.execution.headers.is_empty());
        let ids = commit.steps[with_block.unwrap_or(0)..].iter().map(|step| step.proposal.id());
        let mut seam = End::after(None, commit).map(|end| Self::at(&end.start())).or(before)?;
        seam.proposals.extend(ids.filter(|_| commit.handoff().is_none()));
        Some(seam)
    }
}

/// The `canonical` commits, of which the first to follow a step of the `doubted` one is extended by the steps up to that.
fn graft(doubted: &Commit, canonical: &[Commit]) -> Option<Vec<Commit>> {
    let first =
        canonical.first().filter(|first| first.epoch == doubted.epoch && first.headers().next().is_some())?;
    let parent = doubted.steps.iter().position(|step| first.steps[0].follows(&step.proposal.anchor()))?;
    let mut commits = canonical.to_vec();
    commits[0].steps.splice(..0, doubted.steps[..=parent].iter().cloned());
    let headers = Vec::from_iter(commits[0].headers());
    headers.is_sorted_by(|parent, next| parent.hash() == next.parent).then_some(commits)
}

pub(crate) struct Stitcher<'a> {
    archive: &'a Archive,
    /// The first block that it needs, and the last.
    wanted: (Height, Height),
    /// Where it would rather begin.
    from: Height,
    at_once: usize,
    seam: Option<Seam>,
    shelf: Shelf<'a>,
    reach: Reach,
    /// Those that are proved, and may yet be of use.
    stocks: Vec<Stock>,
    /// Why an object was refused, and the last block that it claimed.
    refusal: Option<(Height, ArchiveError)>,
}

impl<'a> Stitcher<'a> {
    /// It begins with the block `from` if it can, which is the `first` or the one before.
    pub fn new(
        archive: &'a Archive,
        from: Height,
        wanted: (Height, Height),
        at_once: usize,
    ) -> Result<Self, ArchiveError> {
        let seam = (wanted.0 <= Height(1)).then(|| Seam::at(&Start::of_chain(&archive.origin)));
        let from = if seam.is_some() { Height(0) } else { from };
        let (reach, stocks) = (Reach::of(&archive.store), Vec::new());
        let shelf = Shelf::new(&archive.store, from, reach)?;
        Ok(Self { archive, wanted, from, at_once, seam, shelf, reach, stocks, refusal: None })
    }

    pub fn is_done(&self) -> bool {
        self.needed() > self.wanted.1
    }

    fn needed(&self) -> Height {
        self.seam.as_ref().map_or(self.wanted.0, |seam| seam.newest.height.next())
    }

    pub fn next(&mut self) -> Result<Range, ArchiveError> {
        loop {
            if let Some(range) = self.take(Self::certified) {
                return Ok(range);
            }
            if self.load_more()? {
                continue;
            }
            if let Some(range) =
                self.take(|this, stock| this.join(&[this.archive.up_to_base(stock.doubted.as_ref()?)?]))
            {
                return Ok(range);
            }
            let needed = self.needed();
            if self.reach == Reach::Utmost || needed > self.archive.tip().height {
                let next =
                    self.stocks.iter().map(|its| &its.label).chain(self.shelf.peek()?).map(|its| its.first);
                let next = next.filter(|first| *first > needed).min();
                let refusal = self.refusal.take().filter(|(last, _)| *last >= needed);
                return Err(self.archive.lack(needed, next, refusal.map(|(_, error)| error)));
            }
            (self.reach, self.stocks) = (Reach::Utmost, Vec::new());
            self.shelf = Shelf::new(
                &self.archive.store,
                self.seam.as_ref().map_or(self.from, |seam| seam.newest.height),
                self.reach,
            )?;
        }
    }

    fn join(&self, commits: &[Commit]) -> Option<Vec<Commit>> {
        let Some(seam) = &self.seam else {
            let commits = &commits[commits.iter().position(|its| its.headers().next().is_some())?..];
            let mut heights = commits.iter().flat_map(Commit::headers).map(|header| header.height);
            return heights
                .any(|its| its == self.from || its == self.wanted.0 && self.reach == Reach::Utmost)
                .then(|| commits.to_vec());
        };
        seam.join(commits, &self.archive.epochs)
    }

    fn certified(&self, stock: &Stock) -> Option<Vec<Commit>> {
        let mut doubted = self.stocks.iter().filter_map(|its| its.doubted.as_ref());
        let grafted = doubted.find_map(|doubted| self.join(&graft(doubted, &stock.canonical)?));
        grafted.or_else(|| self.join(&stock.canonical))
    }

    /// Goes on with the first stock from which `choose` takes anything.
    fn take(&mut self, choose: impl Fn(&Self, &Stock) -> Option<Vec<Commit>>) -> Option<Range> {
        let range_in =
            |stock: &Stock| Some(Range { commits: choose(self, stock)?, name: stock.label.name.clone() });
        let range = self.stocks.iter().find_map(range_in)?;
        self.seam = range.commits.iter().fold(self.seam.take(), Seam::after);
        let needed = self.needed();
        self.stocks.retain(|stock| stock.label.last.next() >= needed);
        Some(range)
    }

    /// False if no further object claims the next block, or the one after a doubted commit.
    fn load_more(&mut self) -> Result<bool, ArchiveError> {
        let needed = self.needed();
        let doubted =
            self.stocks.iter().filter(|its| its.label.first <= needed).filter_map(|its| its.doubted.as_ref());
        let due = doubted.flat_map(Commit::headers).map(|its| its.height.next()).fold(needed, Height::max);
        let mut labels = Vec::from_iter(self.shelf.next_up_to(due)?);
        while (1..self.at_once).contains(&labels.len())
            && let Some(label) = self.shelf.next_up_to(self.wanted.1)?
        {
            labels.push(label);
        }
        let (archive, has_any) = (self.archive, !labels.is_empty());
        let load = |label: Label| (label.last, archive.load(label));
        in_order(labels.into_iter(), self.at_once, load, |(last, loaded)| {
            let flaw = match loaded {
                Ok(mut stock) => {
                    let flaw = stock.flaw.take();
                    self.stocks.push(stock);
                    flaw
                }
                Err(error) if error.is_about_an_object() => Some(error),
                Err(error) => return Err(error),
            };
            self.refusal =
                self.refusal.take().filter(|(its, _)| *its >= needed).or(flaw.map(|its| (last, its)));
            Ok(())
        })?;
        Ok(has_any)
    }
}

impl Archive {
    /// Why the block at `height` cannot be had, where the `next` that any object claims is a later one.
    pub(crate) fn lack(
        &self,
        height: Height,
        next: Option<Height>,
        refusal: Option<ArchiveError>,
    ) -> ArchiveError {
        let tip = self.tip().height;
        if height > tip {
            return ArchiveError::Ends(tip);
        }
        let listed = self.index().and_then(|index| index.object_with(height)).ok().flatten();
        let damage = listed.and_then(|object| {
            let begins_later = Label::of(object.name.clone()).is_none_or(|label| label.first > height);
            let falsehood =
                begins_later.then(|| falsehood(&object.name, "it lacks blocks that the index says it has"));
            self.store.read::<Vec<Commit>>(&object).err().or(falsehood)
        });
        let gap = ArchiveError::Gap { after: Height(height.0 - 1), before: next.unwrap_or(tip.next()) };
        damage.or(refusal).unwrap_or(gap)
    }
}
