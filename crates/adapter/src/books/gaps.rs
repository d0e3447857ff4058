//! Blocks that the index has never read and cannot get. Any key may have been used in them, so the adapter pays nothing until
//! its operator has supplied them, or has accepted that very gap by its name.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use switchyard_client::{FileError, Holder};
use switchyard_types::{Digest, Height, encode};

use super::index::{Cursor, Index};
use super::rollbacks::Crossing;
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;

/// It lies beside `data`, so that a restore leaves it alone.
const ACCEPTED: &str = "accepted-gaps";
/// The gaps for which the adapter is waiting.
const OPEN: &str = "data/open-gaps";
const UNDONE: &str = "undone";

#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    first: Height,
    /// None for blocks that a rollback has undone, since nothing shows how far those went.
    last: Option<Height>,
    /// It stands for the network, the member and the chain, whose heights a rollback gives out again.
    chain: Digest,
}

impl Gap {
    /// Whether `name` is that of this gap, or of one that contains it. A name ends in a hash, so none can be made up.
    fn is_within(&self, name: &str) -> bool {
        let mut heights = name.split('-').map(|part| part.parse().ok().map(Height));
        let (Some(Some(first)), Some(last)) = (heights.next(), heights.next()) else { return false };
        let contains = first <= self.first && last.is_some() == self.last.is_some() && last >= self.last;
        contains && Self { first, last, chain: self.chain }.to_string() == name
    }

    fn explanation(&self) -> String {
        let first = self.first;
        match self.last {
            Some(last) => format!(
                "It has never read blocks {first} to {last}, and no source that answers has them. A key that was paid there \
                 would pay again. Restore a backup of its folder `data`, or start it with an --observer or an --archive that \
                 has those blocks."
            ),
            None => format!(
                "A rollback has undone blocks that it may not have read: those from {first} on, and any of a recovery that it has \
                 missed. A key that another adapter or a lost database has rejected there could pay now. If another adapter was \
                 the last to pay, copy its folder `data`."
            ),
        }
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let last = self.last.map_or(UNDONE.into(), |last| last.to_string());
        let hash = blake3::hash(&encode(&(self.first, self.last, self.chain))).to_hex();
        write!(out, "{}-{last}-{}", self.first, &hash[..8])
    }
}

fn read(path: &Path) -> io::Result<String> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
        read => read,
    }
}

/// Lets the adapter in `folder` pay without the gaps that have these `names`. It must have named each of them.
pub fn accept_gaps(folder: &Path, names: &[String]) -> Result<(), FileError> {
    let [path, open] = [ACCEPTED, OPEN].map(|file| folder.join(file));
    let [accepted, open] = [&path, &open].map(|file| read(file).map_err(|error| FileError::new(file, error)));
    let (accepted, open) = (accepted?, open?);
    let new = Vec::from_iter(names.iter().filter(|name| !accepted.lines().any(|its| its == *name)));
    if let Some(name) = new.iter().find(|name| !open.lines().any(|its| its == **name)) {
        let open = if open.is_empty() { "none".into() } else { Vec::from_iter(open.lines()).join(" and ") };
        return Err(FileError::new(folder, format!("its adapter has no gap {name}. It has named {open}")));
    }
    let append = || {
        let mut file = File::options().create(true).append(true).open(&path)?;
        let lead = if accepted.is_empty() || accepted.ends_with('\n') { "" } else { "\n" };
        file.write_all(new.iter().fold(lead.to_string(), |text, name| text + name + "\n").as_bytes())?;
        file.sync_all().and_then(|()| File::open(folder)?.sync_all())
    };
    append().map_err(|error| FileError::new(&path, error))
}

impl Adapter {
    fn gap(&self, first: Height, last: Option<Height>, recovery: Option<Digest>) -> Gap {
        let owner = (self.client.network_id(), self.options.member, recovery);
        Gap { first, last, chain: Digest(blake3::hash(&encode(&owner)).into()) }
    }

    /// The blocks of the canonical chain `after` one, up to the `last`.
    pub(super) fn pruned_gap(&self, after: Height, last: Height) -> Gap {
        let epochs = self.client.epochs();
        let recovery = epochs.handoffs().recoveries().rfind(|its| its.header.height <= last);
        self.gap(after.next(), Some(last), recovery.map(|its| its.header.hash()))
    }

    /// The open gap at which an index with this `tip` waits. It stays named between the tries to read on.
    pub(super) fn gap_after(&self, tip: Height) -> Option<Gap> {
        self.reported_gaps.lock().iter().find(|gap| gap.first == tip.next() && gap.last.is_some()).cloned()
    }

    /// Every rollback leaves one. Even an adapter that was paying cannot know that no other had taken over in the undone blocks.
    pub(super) fn undone_gaps(&self) -> Result<Vec<Gap>> {
        let gap_of = |(height, rollback): (Height, Digest)| {
            let whole = self.gap(height, None, Some(rollback));
            Ok(match self.index.crossing(rollback)? {
                // A rollback may give up several chains, so heights alone do not show which of two indexes has read more.
                Some(Crossing { tip, bookmark, .. }) if tip >= height && !self.is_accepted(&whole)? => self
                    .gap(tip.next(), None, Some(Digest(blake3::hash(&encode(&(rollback, bookmark))).into()))),
                _ => whole,
            })
        };
        self.rollbacks().into_iter().map(gap_of).collect()
    }

    /// The heights and hashes of the blocks with which the chain has gone on after its rollbacks.
    pub(super) fn rollbacks(&self) -> Vec<(Height, Digest)> {
        let epochs = self.client.epochs();
        let rollbacks = epochs.handoffs().recoveries().filter(|its| its.rollback().is_some());
        rollbacks.map(|its| (its.header.height, its.header.hash())).collect()
    }

    /// As [`Self::read_fresh`], but an index that waits at a gap is read as far as it goes, if that much is canonical. It then also
    /// gives the gap, since the answer says nothing of later blocks.
    pub async fn read_up_to_gap<T>(
        &self,
        read: impl Fn(&Index) -> Result<T>,
    ) -> Result<(T, Option<Problem>)> {
        let gap = match self.read_fresh(&read).await {
            Err(gap) if gap.kind == Kind::HistoryMissing => gap,
            fresh => return fresh.map(|answer| (answer, None)),
        };
        let (generation, Cursor { height, bookmark }) = (self.client.generation(), self.index.span()?.tip);
        let feed =
            self.client.feed(Holder::Member(self.options.member), height.next(), None, bookmark).await?;
        if feed.confirm().await.is_err() || self.require_kept(height).await.is_err() {
            return Err(gap);
        }
        let answer = read(&self.index)?;
        let is_unchanged = self.client.generation() == generation && self.index.span()?.tip.height == height;
        if is_unchanged { Ok((answer, Some(gap))) } else { Err(gap) }
    }

    fn is_accepted(&self, gap: &Gap) -> Result<bool> {
        let path = self.config.path(ACCEPTED);
        let accepted = read(&path).map_err(|error| Kind::Database.because(FileError::new(&path, error)))?;
        Ok(accepted.lines().any(|name| gap.is_within(name.trim())))
    }

    /// Tells the operator of those `gaps` that are not accepted, and gives what callers get meanwhile.
    pub(super) fn report(&self, gaps: Vec<Gap>) -> Result<Option<Problem>> {
        let mut open = Vec::new();
        for gap in gaps {
            open.extend((!self.is_accepted(&gap)?).then_some(gap));
        }
        let names = Vec::from_iter(open.iter().map(Gap::to_string));
        let path = self.config.path(OPEN);
        let failed = |error| Kind::Database.because(FileError::new(&path, error));
        if read(&path).map_err(failed)? != names.join("\n") {
            fs::write(&path, names.join("\n")).map_err(failed)?;
        }
        let problem = (!open.is_empty()).then(|| {
            let folder = &self.options.folder;
            Kind::HistoryMissing.because(format!(
                "the adapter cannot tell which keys are used, so it pays nothing. {} If nobody will send such a key again, \
                 run `switchyard adapter accept-gap {} --dir {}`",
                Vec::from_iter(open.iter().map(Gap::explanation)).join(" "),
                names.join(" "),
                std::path::absolute(folder).as_ref().unwrap_or(folder).display()
            ))
        });
        if std::mem::replace(&mut *self.reported_gaps.lock(), open.clone()) != open {
            match &problem {
                Some(problem) => tracing::error!("{problem}"),
                None => tracing::info!("no gap is left open"),
            }
        }
        Ok(problem)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gap(first: u64, last: Option<u64>) -> Gap {
        Gap { first: Height(first), last: last.map(Height), chain: Digest::ZERO }
    }

    #[test]
    fn a_name_accepts_no_larger_gap_and_none_of_another_chain() {
        let ends = [None, Some(5), Some(6), Some(7)];
        let all = Vec::from_iter((1..4).flat_map(|first| ends.map(|last| gap(first, last))));
        let within =
            |named: Gap| Vec::from_iter(all.iter().filter(|its| its.is_within(&named.to_string())).cloned());
        assert_eq!(
            within(gap(2, Some(6))),
            [gap(2, Some(5)), gap(2, Some(6)), gap(3, Some(5)), gap(3, Some(6))]
        );
        assert_eq!(within(gap(2, None)), [gap(2, None), gap(3, None)]);
        assert_eq!(within(Gap { chain: Digest([1; 32]), ..gap(1, Some(7)) }), []);
        let widened = gap(1, Some(5)).to_string().replace("-5-", "-7-");
        for name in [&widened, "", "1", "1-7", "1-7-", "1-undone", "-", "1-99999999999999999999-0", "é-é-é"]
        {
            assert!(!all.iter().any(|its| its.is_within(name)), "{name}");
        }
    }

    #[test]
    fn only_a_gap_that_the_adapter_has_named_can_be_accepted() {
        let folder = tempfile::tempdir().unwrap();
        let accept = |names: &[&str]| {
            accept_gaps(folder.path(), &Vec::from_iter(names.iter().map(ToString::to_string)))
        };
        assert!(accept(&["a"]).unwrap_err().reason.contains("named none"));
        fs::create_dir(folder.path().join("data")).unwrap();
        fs::write(folder.path().join(OPEN), "a\nb").unwrap();
        assert!(accept(&["a", "c"]).unwrap_err().reason.contains("no gap c. It has named a and b"));
        assert!(!folder.path().join(ACCEPTED).exists());
        [&["a"][..], &["a", "b"], &["b"]].into_iter().for_each(|names| accept(names).unwrap());
        assert_eq!(read(&folder.path().join(ACCEPTED)).unwrap(), "a\nb\n");
    }
}
