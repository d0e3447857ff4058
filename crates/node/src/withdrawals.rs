//! Keeps clients out whose certificates were withdrawn in blocks that this machine no longer has, as after a restored backup
//! or an accepted rollback. What it remembers only ever refuses, since a thief may have posted on a lost chain.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use switchyard_client::{Placement, write_file};
use switchyard_replica::{History, is_medium_error};
use switchyard_types::{
    Action, Digest, GenerationMark, GenerationPlace, Handoff, Handoffs, Height, MemberOrder, NetworkId,
    Outcome, Roster, ValidatorId,
};

use crate::NodeError;

/// It lies beside the mark, and so outlasts the data.
const FILE: &str = "withdrawn.json";
/// The oldest are forgotten beyond this.
const PER_MEMBER_MAX: usize = 256;
/// After a start, so many of the newest blocks are searched for posts. Far fewer come between two looks.
const LOOK_BACK_BLOCKS: u64 = 10_000;

/// How far this machine's chain has come.
pub(crate) struct Reach {
    pub network: NetworkId,
    pub handoffs: Handoffs,
    pub height: Height,
    /// The oldest block that it holds.
    pub oldest: Height,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Withdrawal {
    member: ValidatorId,
    certificate: Digest,
    generation: GenerationMark,
    height: Height,
    /// The last change of its member's list that this machine has seen since the withdrawal was undone.
    last_list: Option<(GenerationMark, Height, Vec<Digest>)>,
}

impl Withdrawal {
    /// Whether its member has listed the client again. That shows in the stored list, even if the machine was killed before
    /// it could look at the post.
    fn is_listed_again(&mut self, listed: &[Digest], reach: &Reach) -> bool {
        let generation = reach.handoffs.generation(&reach.network).mark();
        match self.last_list.as_ref().filter(|(its, ..)| *its == generation) {
            _ if self.undone_at(reach).is_none() => {}
            Some((_, height, last)) if last == listed || reach.height <= *height => {}
            Some(_) if listed.contains(&self.certificate) => return true,
            _ => self.last_list = Some((generation, reach.height, listed.to_vec())),
        }
        false
    }

    /// Whether that chain has kept its block. None if the chain has yet to come so far.
    fn is_kept_by(&self, reach: &Reach) -> Option<bool> {
        match reach.handoffs.place_of(&reach.network, self.generation) {
            GenerationPlace::Current => (self.height <= reach.height).then_some(true),
            GenerationPlace::Earlier { last } => Some(self.height < last.height),
            GenerationPlace::Superseded => Some(false),
            GenerationPlace::Unknown => None,
        }
    }

    /// The block of the recovery by which that chain has undone it.
    fn undone_at(&self, reach: &Reach) -> Option<Height> {
        if let GenerationPlace::Earlier { last } = reach.handoffs.place_of(&reach.network, self.generation) {
            return (self.height >= last.height).then_some(last.height);
        }
        let supersedes = |its: &&Handoff| {
            its.rollback().is_some_and(|rollback| rollback.supersedes.contains(&self.generation))
        };
        reach.handoffs.iter().find(supersedes).map(|its| its.header.height)
    }
}

/// The block at this height has changed this member's record, by a post that names this client.
type Post = (Height, ValidatorId, Digest);

/// The posts after the first of these `blocks`. None if the log lacks some, as after a download of a snapshot.
pub(crate) fn posts_in(history: &History, blocks: RangeInclusive<Height>) -> Option<Vec<Post>> {
    let (mut posts, mut height, mut roster) = (Vec::new(), *blocks.start(), None);
    while height <= *blocks.end() {
        let first = height;
        for header in history.finality(first).ok()?.headers.iter().filter(|its| its.height >= first) {
            height = header.height.next();
            if roster.replace(header.roster()).is_none_or(|before| before == header.roster()) {
                continue;
            }
            let step = history.step(header.height).ok()?.0;
            let block = step.blocks().into_iter().find(|its| its.header.height == header.height)?;
            for entry in block.entries.iter().filter(|its| its.outcomes == [Outcome::Settled]) {
                if let Action::Member { member, order: MemberOrder::PostContact(contact) } =
                    &entry.submission.content.action
                {
                    posts.extend(
                        contact
                            .client_certificates
                            .iter()
                            .flatten()
                            .map(|its| (header.height, *member, *its)),
                    );
                }
            }
        }
        (height > first).then_some(())?;
    }
    Some(posts)
}

#[derive(Default)]
pub(crate) struct Withdrawals {
    path: PathBuf,
    all: Vec<Withdrawal>,
    saved: Vec<Withdrawal>,
    is_failing: bool,
    last_look: Option<(Arc<Roster>, Reach)>,
}

fn clients_of(roster: &Roster, member: ValidatorId) -> &[Digest] {
    roster.contacts.get(&member).and_then(|its| its.client_certificates.as_deref()).unwrap_or_default()
}

impl Withdrawals {
    /// A damaged file counts as none. Any other failure to read it may pass, so the file must not be written anew for that.
    pub fn open(mark_folder: &Path) -> Result<Self, NodeError> {
        let path = mark_folder.join(FILE);
        let read = match std::fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(Into::into),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) if is_medium_error(&error) => Err(error),
            Err(error) => return Err(NodeError::file("read the withdrawn certificates", &path)(error)),
        };
        let warn = |error: &std::io::Error| tracing::error!(%error, "{FILE} is damaged, and counts as empty");
        let all = read.inspect_err(warn).unwrap_or_default();
        Ok(Self { path, saved: all.clone(), all, ..Self::default() })
    }

    /// Takes the chain's `roster`, and gives it without the certificates that missing blocks have withdrawn.
    pub fn heed(
        &mut self,
        roster: Arc<Roster>,
        reach: Reach,
        posts_in: impl FnOnce(RangeInclusive<Height>) -> Option<Vec<Post>>,
    ) -> Arc<Roster> {
        match &self.last_look {
            Some((_, then)) => self.forget_reposted(then.height, &reach, posts_in),
            // It may have been killed before it could look at its newest blocks.
            None => {
                let seen = Height(reach.height.0.saturating_sub(LOOK_BACK_BLOCKS)).max(reach.oldest);
                self.forget_reposted(seen, &reach, |blocks| posts_in(blocks).or(Some(Vec::new())));
            }
        }
        if let Some((earlier, then)) = self.last_look.take() {
            // A retirement empties the list too, but withdraws nothing that its undoing should not bring back.
            let has_posted = |member: &&ValidatorId| {
                roster.keeper(**member) == Some(**member)
                    && clients_of(&earlier, **member) != clients_of(&roster, **member)
            };
            for &member in earlier.contacts.keys().filter(has_posted) {
                let listed = clients_of(&roster, member);
                // A list that is posted after a withdrawal is the member's newer word.
                self.all.retain(|its| {
                    its.member != member
                        || !listed.contains(&its.certificate)
                        || its.is_kept_by(&then).is_none()
                });
                let gone = clients_of(&earlier, member).iter().filter(|its| !listed.contains(its));
                gone.for_each(|certificate| self.note(member, *certificate, &reach));
            }
        }
        self.all.retain_mut(|its| !its.is_listed_again(clients_of(&roster, its.member), &reach));
        self.save();
        let mut heeded = roster.clone();
        for missed in self.all.iter().filter(|its| its.is_kept_by(&reach) != Some(true)) {
            let contact = Arc::make_mut(&mut heeded).contacts.get_mut(&missed.member);
            if let Some(listed) = contact.and_then(|its| its.client_certificates.as_mut()) {
                listed.retain(|its| *its != missed.certificate);
            }
        }
        self.last_look = Some((roster, reach));
        heeded
    }

    /// A machine that catches up passes many lists between two looks, so it reads the blocks after the one that it has
    /// `seen`. Without those blocks it knows no more than a new machine, and goes by the chain.
    fn forget_reposted(
        &mut self,
        seen: Height,
        reach: &Reach,
        posts_in: impl FnOnce(RangeInclusive<Height>) -> Option<Vec<Post>>,
    ) {
        let first =
            self.all.iter().filter_map(|its| its.undone_at(reach)).min().map(|undone| undone.max(seen));
        let Some(first) = first.filter(|first| *first < reach.height) else { return };
        let posts = posts_in(first..=reach.height);
        self.all.retain(|its| {
            let Some(undone) = its.undone_at(reach) else { return true };
            let names_it = |&(height, member, client): &Post| {
                height > undone && (member, client) == (its.member, its.certificate)
            };
            posts.as_ref().is_some_and(|posts| !posts.iter().any(names_it))
        });
    }

    fn note(&mut self, member: ValidatorId, certificate: Digest, reach: &Reach) {
        let generation = reach.handoffs.generation(&reach.network).mark();
        self.all.push(Withdrawal { member, certificate, generation, height: reach.height, last_list: None });
        let count = self.all.iter().filter(|its| its.member == member).count();
        self.all
            .extract_if(.., |its| its.member == member)
            .take(count.saturating_sub(PER_MEMBER_MAX))
            .for_each(drop);
    }

    fn save(&mut self) {
        if self.all != self.saved {
            let text = serde_json::to_string(&self.all).expect("they are plain data");
            // The next look tries again.
            let failure = write_file(&self.path, text, Placement::Replace).err();
            let has_failed = std::mem::replace(&mut self.is_failing, failure.is_some());
            match failure {
                None => self.saved = self.all.clone(),
                Some(_) if has_failed => {}
                Some(error) => {
                    tracing::error!(%error, "cannot save which client certificates were withdrawn")
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{
        Committee, Contact, Departure, FaultModel, Header, Recovery, TestNetwork, Timestamp,
    };

    use super::*;

    /// The certificates that are admitted, if the chain lists these at `height`.
    fn admitted(withdrawals: &mut Withdrawals, height: u64, listed: &[u8]) -> Vec<u8> {
        admitted_after(withdrawals, Handoffs::default(), height, listed)
    }

    fn admitted_after(
        withdrawals: &mut Withdrawals,
        handoffs: Handoffs,
        height: u64,
        listed: &[u8],
    ) -> Vec<u8> {
        admitted_with_posts(withdrawals, handoffs, (height, listed), None)
    }

    fn admitted_with_posts(
        withdrawals: &mut Withdrawals,
        handoffs: Handoffs,
        (height, listed): (u64, &[u8]),
        posts: Option<Vec<Post>>,
    ) -> Vec<u8> {
        let client_certificates = Some(listed.iter().map(|its| Digest([*its; 32])).collect());
        let contacts = [(ValidatorId(0), Contact { client_certificates, ..Contact::default() })].into();
        let reach = Reach { network: Digest::ZERO, handoffs, height: Height(height), oldest: Height(1) };
        let heeded = withdrawals.heed(Roster { contacts, ..Roster::default() }.into(), reach, |_| posts);
        clients_of(&heeded, ValidatorId(0)).iter().map(|its| its.0[0]).collect()
    }

    #[test]
    fn a_failed_write_is_noted_and_tried_again_and_a_failed_read_is_not_an_empty_file() {
        let folder = tempfile::tempdir().unwrap();
        let (open, file) = (|| Withdrawals::open(folder.path()), folder.path().join(FILE));
        let first = &mut open().unwrap();
        std::fs::create_dir(&file).unwrap();
        assert_eq!([admitted(first, 1, &[1, 2]), admitted(first, 5, &[2])], [vec![1, 2], vec![2]]);
        assert!(first.is_failing && open().is_err());
        std::fs::remove_dir(&file).unwrap();
        admitted(first, 6, &[2]);
        assert_eq!((first.is_failing, admitted(&mut open().unwrap(), 1, &[1, 2])), (false, vec![2]));
    }

    /// The withdrawal was in block 5 of a chain that a recovery has ended with block 3.
    fn undone_withdrawal() -> (tempfile::TempDir, Handoffs) {
        let folder = tempfile::tempdir().unwrap();
        let first = &mut Withdrawals::open(folder.path()).unwrap();
        assert_eq!([admitted(first, 1, &[1, 2]), admitted(first, 5, &[2])], [vec![1, 2], vec![2]]);
        let keys = TestNetwork::new(1, 1, 0);
        let mut header =
            keys.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0)).header();
        let next = header.next_epoch.as_mut().unwrap();
        next.follow_by(&next.clone(), &Digest::ZERO, Some(Recovery::default()));
        let certificate = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let mut handoffs = Handoffs::default();
        handoffs.extend([Handoff { header: Header { height: Height(3), ..header }, certificate }]);
        (folder, handoffs)
    }

    #[test]
    fn a_post_that_leaves_the_list_as_it_was_admits_the_client_again_after_a_kill() {
        let (folder, handoffs) = undone_withdrawal();
        let look = |post: u64| {
            let (started, posts) = (
                &mut Withdrawals::open(folder.path()).unwrap(),
                vec![(Height(post), ValidatorId(0), Digest([1; 32]))],
            );
            admitted_with_posts(started, handoffs.clone(), (6, &[1, 2]), Some(posts))
        };
        assert_eq!([2, 6].map(look), [vec![2], vec![1, 2]]);
    }

    /// The machine is killed between any two looks.
    #[test]
    fn a_post_that_comes_just_before_a_kill_admits_the_client_again() {
        let (folder, handoffs) = undone_withdrawal();
        let look = |(height, listed): (u64, &[u8])| {
            admitted_after(&mut Withdrawals::open(folder.path()).unwrap(), handoffs.clone(), height, listed)
        };
        let looks = [(3, &[1, 2][..]), (6, &[1, 2]), (7, &[1, 2, 3])];
        assert_eq!(looks.map(look), [vec![2], vec![2], vec![1, 2, 3]]);
    }

    #[test]
    fn a_retirement_withdraws_nothing() {
        let (folder, member, height) = (tempfile::tempdir().unwrap(), ValidatorId(0), Height(5));
        let first = &mut Withdrawals::open(folder.path()).unwrap();
        admitted(first, 1, &[1]);
        let departures = vec![Departure { height, member, successor: None }];
        let left =
            Roster { contacts: [(member, Contact::default())].into(), departures, ..Roster::default() };
        first.heed(
            left.into(),
            Reach { network: Digest::ZERO, handoffs: Handoffs::default(), height, oldest: Height(1) },
            |_| None,
        );
        assert_eq!(admitted(&mut Withdrawals::open(folder.path()).unwrap(), 1, &[1]), [1]);
    }

    #[test]
    fn a_withdrawal_outlasts_the_data_until_the_member_lists_the_certificate_again() {
        let folder = tempfile::tempdir().unwrap();
        let first = &mut Withdrawals::open(folder.path()).unwrap();
        assert_eq!([admitted(first, 1, &[1, 2]), admitted(first, 5, &[2])], [vec![1, 2], vec![2]]);
        let wiped = &mut Withdrawals::open(folder.path()).unwrap();
        assert_eq!([admitted(wiped, 0, &[]), admitted(wiped, 1, &[1, 2])], [vec![], vec![2]]);
        assert_eq!([admitted(wiped, 5, &[2]), admitted(wiped, 7, &[1, 2])], [vec![2], vec![1, 2]]);
        assert_eq!(admitted(&mut Withdrawals::open(folder.path()).unwrap(), 1, &[1, 2]), [1, 2]);
    }
}
