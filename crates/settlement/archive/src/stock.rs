//! Proves an object of commits by itself, and tells the canonical part from what a recovery has undone.

use std::collections::BTreeMap;
use std::sync::Arc;

use switchyard_types::{
    Block, CanonicalBlock, Commit, Digest, Handoff, Header, Height, ProofError, Quorum, Step,
};

use crate::format::{End, unseal};
use crate::shelf::{Label, Reach, Shelf};
use crate::{Archive, ArchiveError};

/// What an object has proved to hold. Its commits follow each other.
pub(crate) struct Stock {
    pub label: Label,
    /// Any that come before the object's first block have unchecked certificates, since those name an earlier header.
    pub canonical: Vec<Commit>,
    /// The first commit whose certificate proves nothing any more, with the steps of the later ones that its epoch has
    /// signed. Its first steps may be canonical all the same, which only hashes can show.
    pub doubted: Option<Commit>,
    /// Why it ends early, if the rest is not even signed.
    pub flaw: Option<ArchiveError>,
}

/// The blocks that hashes lead to from a handoff's, by their heights. A lost chain may have certified their rivals.
pub(crate) type Ancestors = Arc<BTreeMap<Height, Digest>>;

pub(crate) fn falsehood(name: &str, flaw: impl std::fmt::Display) -> ArchiveError {
    ArchiveError::object(name, format!("is false: {flaw}"))
}

/// Whether its blocks are as their headers say.
fn is_true(step: &Step) -> bool {
    let is_true = |block: &Block| {
        block.header.sequence == step.proposal.sequence && block.tree().root() == block.header.entries_root
    };
    step.execution.proposal == step.proposal.id()
        && step.blocks_if_whole().is_some_and(|blocks| blocks.iter().all(is_true))
}

impl Archive {
    pub(crate) fn load(&self, label: Label) -> Result<Stock, ArchiveError> {
        let name = &label.name;
        let mut commits: Vec<Commit> = unseal(name, &self.store.require(name)?)?;
        let headers = Vec::from_iter(commits.iter().flat_map(Commit::headers));
        let claimed = headers.first().zip(headers.last()).map(|(first, last)| (first.height, last.height));
        if claimed.unwrap_or((label.first, label.first)) != (label.first, label.last) {
            return Err(falsehood(name, "it does not hold the blocks that its name says"));
        }
        let follows = |before: &Commit, commit: &Commit| {
            let end = End::after(None, before).map(|end| end.place());
            let (epoch, parent) =
                end.map_or((before.epoch, before.certificate.statement.subject), |end| (end.0.epoch, end.1));
            (commit.epoch, commit.steps[0].proposal.parent) == (epoch, parent)
        };
        if !commits.iter().all(Commit::is_chained)
            || !commits.is_sorted_by(follows)
            || !headers.is_sorted_by(|parent, next| parent.hash() == next.parent)
        {
            return Err(falsehood(name, "its commits do not follow each other"));
        }
        let (canonical, signed, flaw) = self.judge(name, &commits, &headers)?;
        commits.truncate(signed);
        if !commits.iter().flat_map(|commit| &commit.steps).all(is_true) {
            return Err(falsehood(name, "a block is not as its certified header says"));
        }
        let doubted = commits.split_off(canonical).into_iter().reduce(|mut first, later| {
            first.steps.extend(later.steps);
            first
        });
        Ok(Stock { label, canonical: commits, doubted, flaw })
    }

    /// How many of the `commits` are canonical, and how many either are or may hold blocks that do. All of those are signed.
    fn judge(
        &self,
        name: &str,
        commits: &[Commit],
        headers: &[&Header],
    ) -> Result<(usize, usize, Option<ArchiveError>), ArchiveError> {
        let ends = Vec::from_iter(commits.iter().scan(None, |newest, commit| {
            *newest = commit.headers().next_back().or(*newest);
            Some((commit, *newest))
        }));
        let mut canonical = 0;
        for (commit, newest) in &ends {
            let is_final = |newest| self.epochs.check_commit(commit.epoch, newest, &commit.certificate);
            match newest.map(|newest| (newest, is_final(newest))) {
                Some((_, Err(error @ ProofError::NewerFormat { .. }))) => {
                    return Err(ArchiveError::unproved(name, error));
                }
                Some((newest, verdict)) if verdict.is_err() || !self.may_stand(newest, headers)? => break,
                _ => canonical += 1,
            }
        }
        let Some((first, _)) = ends.get(canonical) else { return Ok((canonical, canonical, None)) };
        let signers =
            self.epochs.signers(first.epoch).map_err(|error| ArchiveError::unproved(name, error))?;
        let check = |(commit, newest): &(&Commit, Option<&Header>)| {
            let newest = newest.filter(|_| commit.epoch == first.epoch).ok_or(ProofError::BrokenChain)?;
            signers.check_certificate(newest, &commit.certificate)
        };
        if let Err(error) = check(&ends[canonical]) {
            return Ok((canonical, canonical, Some(ArchiveError::unproved(name, error))));
        }
        let is_early = |header: &Header| {
            self.recovery_after(header).is_some_and(|its| header.height < its.header.height)
                || self.epochs.rollback_listing(header).is_some()
        };
        if !first.headers().next().is_some_and(is_early) {
            return Ok((canonical, canonical, None));
        }
        Ok((
            canonical,
            canonical + ends[canonical..].iter().take_while(|end| check(end).is_ok()).count(),
            None,
        ))
    }

    /// Whether a certified `header` can be of the canonical chain. The `others` are linked with it by hashes.
    pub(crate) fn may_stand(&self, header: &Header, others: &[&Header]) -> Result<bool, ArchiveError> {
        if self.undisputed.is_some_and(|last| header.height > last) {
            return Ok(false);
        }
        let Some(end) = self.epochs.handoffs().after(header.epoch).first() else { return Ok(true) };
        if let CanonicalBlock::Only(hash) = self.epochs.canonical_at(header.height) {
            return Ok(hash == header.hash());
        }
        let ancestors = self.ancestors_of(end)?;
        if let Some(hash) = ancestors.get(&header.height) {
            return Ok(*hash == header.hash());
        }
        let at =
            |height: Height| others.get(height.0.checked_sub(others.first()?.height.0)? as usize).copied();
        let (oldest, hash) = ancestors.first_key_value().expect("it has the handoff's parent");
        if header.height > *oldest || at(*oldest).is_none_or(|its| its.hash() == *hash) {
            return Ok(true);
        }
        // The chains have parted somewhere before. A header shows only what came before it, so a rival's serves too.
        let ancestry = end.header.ancestry_of(header.height, |height| at(height).cloned().ok_or(()));
        Ok(ancestry.ok().flatten().is_some_and(|its| end.header.descends_from(header, &its)))
    }

    /// The recovery that has ended the era of `header`, if one has.
    pub(crate) fn recovery_after(&self, header: &Header) -> Option<&Handoff> {
        self.epochs.handoffs().after(header.epoch).first().filter(|end| end.recovery().is_some())
    }

    /// The commit of a recovery holds all the blocks that nothing else has made final. Other handoffs need only their parents.
    fn ancestors_of(&self, end: &Handoff) -> Result<Ancestors, ArchiveError> {
        let recovery = &end.header;
        let mut ancestors = BTreeMap::from([(Height(recovery.height.0.saturating_sub(1)), recovery.parent)]);
        if end.recovery().is_none() {
            return Ok(ancestors.into());
        }
        let mut known = self.ancestors.lock();
        if let Some(ancestors) = known.get(&recovery.height) {
            return Ok(ancestors.clone());
        }
        let mut shelf = Shelf::new(&self.store, recovery.height, Reach::of(&self.store))?;
        while let Some(label) = shelf.next_up_to(recovery.height)? {
            let commits: Vec<Commit> = self.store.read_stray(&label.name)?.unwrap_or_default();
            for header in commits
                .iter()
                .filter(|its| its.headers().any(|its| its == recovery))
                .flat_map(|its| its.headers().rev())
            {
                if ancestors.get(&header.height) == Some(&header.hash()) {
                    ancestors.insert(Height(header.height.0.saturating_sub(1)), header.parent);
                }
            }
        }
        Ok(known.entry(recovery.height).or_insert(ancestors.into()).clone())
    }

    /// The steps of a `doubted` commit up to the last block that a recovery lists or has built on, if it has one. They come with a
    /// certificate that nobody has signed, since only the recovery's header proves them.
    pub(crate) fn up_to_base(&self, doubted: &Commit) -> Option<Commit> {
        let is_base = |header: &Header| {
            (self.recovery_after(header).is_some_and(|its| its.header.parent == header.hash())
                || self.epochs.rollback_listing(header).is_some())
                && self.undisputed.is_none_or(|last| header.height <= last)
        };
        let last =
            doubted.steps.iter().rposition(|step| step.execution.headers.last().is_some_and(is_base))?;
        let (proposal, mut statement) = (&doubted.steps[last].proposal, doubted.certificate.statement);
        (statement.subject, statement.slot.sequence) = (proposal.id(), proposal.sequence);
        let certificate = Quorum { statement, signatures: Vec::new() };
        Some(Commit { epoch: doubted.epoch, steps: doubted.steps[..=last].to_vec(), certificate })
    }

    /// The last block that stands in it.
    pub(crate) fn end_of(&self, stock: &Stock) -> Option<End> {
        let base = stock.doubted.as_ref().and_then(|doubted| self.up_to_base(doubted));
        stock.canonical.iter().chain(&base).rev().find_map(|commit| End::after(None, commit))
    }
}
