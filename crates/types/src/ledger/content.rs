//! The signed part of a submission, in the bytes of version 3 and in those of earlier versions.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::limits::{
    ID_LATE_MAX, NAME_BYTES_MAX, OPENED_AT_ONCE_MAX, REFERENCE_BYTES_MAX, SUBMISSION_TRANSFERS_MAX,
};
use crate::optional::{flags_of, read_flags, read_if, write_if};
use crate::{
    Action, FormatVersion, Generation, GenerationMark, LineRef, Lookup, MemberOrder, NewerFormat, Scope,
    SubmissionError, SubmissionId, Timestamp,
};

const JOB: HashDomain = HashDomain::new("switchyard 1 job");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Content {
    pub id: SubmissionId,
    pub terms: Terms,
    pub name: Option<Name>,
    pub action: Action,
}

/// The conditions under which a block may include a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// No block of another generation includes it. The bytes of versions 1 and 2 have none, and no other term.
    pub generation: Option<GenerationMark>,
    pub after: Option<After>,
    /// No block with a later time includes it.
    pub not_after: Option<Timestamp>,
    /// No block includes it unless the fence of its key is this number.
    pub fence: Option<u64>,
}

impl Terms {
    /// Those of the submissions in stored blocks of versions 1 and 2.
    pub const VERSION_2: Self = Self { generation: None, after: None, not_after: None, fence: None };

    pub fn of(generation: Generation) -> Self {
        Self { generation: Some(generation.mark()), ..Self::VERSION_2 }
    }
}

/// A submission that must have been included first, whatever its outcomes were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct After {
    pub scope: Scope,
    pub id: SubmissionId,
}

/// A payer's own name for a job: its idempotency key. Under one name, each line of the job is included at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub label: String,
    /// Stands for the whole job's contents, so that a changed job conflicts even in its unchanged lines.
    pub job: [u8; 16],
    pub cut: Cut,
}

/// Where a submission lies within its job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// One for each of the submission's [actors](Action::actors).
    Offsets(Vec<Offset>),
    /// Versions 1 and 2 counted a payer's submissions, and not its lines.
    Part(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offset {
    /// How many of the actor's lines come before this submission's in the job.
    pub first: u32,
    /// How many lines the actor has in the whole job.
    pub total: u32,
}

impl Name {
    /// The name of a job that is all of `action`.
    pub fn of_job(label: impl Into<String>, action: &Action) -> Self {
        let job =
            *JOB.hash_value(&*action.without_deadlines()).0.first_chunk().expect("a digest has 32 bytes");
        let offsets = action.actors().into_iter().map(|(_, total)| Offset { first: 0, total }).collect();
        Self { label: label.into(), job, cut: Cut::Offsets(offsets) }
    }

    /// The name that versions 1 and 2 gave the same submission, if it begins its job.
    pub fn as_first_part(&self) -> Option<Self> {
        let begins =
            matches!(&self.cut, Cut::Offsets(offsets) if offsets.iter().all(|offset| offset.first == 0));
        begins.then(|| Self { label: self.label.clone(), job: self.job, cut: Cut::Part(0) })
    }
}

impl BorshSerialize for Name {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.cut {
            Cut::Offsets(offsets) => (&self.label, self.job, offsets).serialize(writer),
            Cut::Part(part) => (&self.label, part, self.job).serialize(writer),
        }
    }
}

impl BorshSerialize for Content {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (BeforeAction(self), &self.action).serialize(writer)
    }
}

/// All of a content's encoding that comes before its action.
struct BeforeAction<'a>(&'a Content);

impl BorshSerialize for BeforeAction<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Content { id, terms: Terms { generation, after, not_after, fence }, name, .. } = self.0;
        id.serialize(writer)?;
        write_if(&generation.map(|generation| (FormatVersion::V3, generation)), writer)?;
        flags_of([name.is_some(), after.is_some(), not_after.is_some(), fence.is_some()])
            .serialize(writer)?;
        write_if(name, writer)?;
        write_if(after, writer)?;
        write_if(not_after, writer)?;
        write_if(fence, writer)
    }
}

impl BorshDeserialize for Content {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_with(reader, Action::deserialize_reader)
    }
}

impl Content {
    #[inline]
    pub(crate) fn read_with<R: io::Read>(
        reader: &mut R,
        read_action: impl FnOnce(&mut R) -> io::Result<Action>,
    ) -> io::Result<Self> {
        let id = SubmissionId::deserialize_reader(reader)?;
        // Where version 3 has its number, the earlier versions say whether there is a name.
        let (terms, name) = match u8::deserialize_reader(reader)? {
            has_name @ (0 | 1) => {
                let name = |(label, part, job)| Name { label, job, cut: Cut::Part(part) };
                (Terms::VERSION_2, read_if(has_name == 1, reader)?.map(name))
            }
            2 => return Err(io::Error::other("version 2 does not announce itself")),
            3 => {
                let generation = Some(GenerationMark::deserialize_reader(reader)?);
                let [has_name, has_after, has_deadline, has_fence] = read_flags(reader)?;
                let name = |(label, job, offsets)| Name { label, job, cut: Cut::Offsets(offsets) };
                let name = read_if(has_name, reader)?.map(name);
                let (after, not_after) = (read_if(has_after, reader)?, read_if(has_deadline, reader)?);
                (Terms { generation, after, not_after, fence: read_if(has_fence, reader)? }, name)
            }
            _ => return Err(NewerFormat.into()),
        };
        Ok(Self { id, terms, name, action: read_action(reader)? })
    }

    pub fn check_limits(&self) -> Result<(), SubmissionError> {
        if let Some(name) = &self.name
            && !(1..=NAME_BYTES_MAX).contains(&name.label.len())
        {
            return Err(SubmissionError::NameLength { bytes: name.label.len() });
        }
        if !(1..=SUBMISSION_TRANSFERS_MAX).contains(&self.weight()) {
            return Err(SubmissionError::TransferCount { count: self.weight() });
        }
        let mut references = self.lines().map(|line| line.transfer.reference.len());
        if let Some(bytes) = references.find(|bytes| *bytes > REFERENCE_BYTES_MAX) {
            return Err(SubmissionError::ReferenceLength { bytes });
        }
        self.flaw().map_or(Ok(()), |reason| Err(SubmissionError::Inconsistent { reason }))
    }

    fn flaw(&self) -> Option<&'static str> {
        let cut = self.name.as_ref().map(|name| &name.cut);
        if self.terms.generation.is_none() {
            let is_old = self.terms == Terms::VERSION_2 && !matches!(cut, Some(Cut::Offsets(_)));
            return (!is_old || !self.action.is_of_version_2())
                .then_some("the submission must sign a generation");
        }
        match cut {
            Some(Cut::Part(_)) => {
                return Some("a name gives the offsets of its lines, and not the number of a part");
            }
            Some(Cut::Offsets(offsets)) if !self.fits(offsets) => {
                return Some("a name needs one offset for each account that acts, with room for its lines");
            }
            _ => {}
        }
        match &self.action {
            Action::Lines(lines) if lines.last().is_some_and(|last| last.detail.linked) => {
                Some("the submission ends inside a linked group")
            }
            Action::Lines(_) => self.lines().find_map(|line| line.flaw(self.name.is_some())),
            Action::Member { order: MemberOrder::OpenAccounts { count, .. }, .. } => {
                (!(1..=OPENED_AT_ONCE_MAX).contains(count)).then_some("one order opens 1 to 65,536 accounts")
            }
            Action::Member { order: MemberOrder::ChangeMembers(approved), .. } => {
                approved.motion.application()?.flaw()
            }
            Action::Member { order: MemberOrder::PostContact(contact), .. } => contact.flaw(),
            Action::Member { order: MemberOrder::Registry(order), .. } => order.flaw(),
            _ => None,
        }
    }

    fn fits(&self, offsets: &[Offset]) -> bool {
        let actors = self.action.actors();
        let has_room = |(offset, (_, lines)): (&Offset, &(Scope, u32))| {
            offset.first.checked_add(*lines).is_some_and(|end| end <= offset.total)
        };
        actors.len() == offsets.len() && offsets.iter().zip(&actors).all(has_room)
    }

    /// Panics on a content that fails [`Self::check_limits`].
    pub fn scope(&self) -> Scope {
        self.action.scope()
    }

    /// Adds to `bytes` what [`contents_mark`] hashes. Its own `encoding` spares encoding the action again.
    pub fn copy_name_and_action(&self, encoding: &[u8], bytes: &mut Vec<u8>) {
        self.name.serialize(bytes).expect("writing to memory cannot fail");
        bytes.extend_from_slice(&encoding[self.action_offset()..]);
    }

    /// Where the action starts in its encoding.
    pub(crate) fn action_offset(&self) -> usize {
        borsh::object_length(&BeforeAction(self)).expect("counting bytes cannot fail")
    }

    /// Whether a look-up in `scope` may be answered with this submission.
    pub fn is_found_by(&self, scope: Scope, lookup: &Lookup) -> bool {
        let label = match lookup {
            Lookup::Id(id) => return (self.scope(), self.id) == (scope, *id),
            Lookup::Name { label, .. } | Lookup::Line { label, .. } => label,
        };
        let Some(name) = self.name.as_ref().filter(|name| name.label == *label) else { return false };
        let actors = self.action.actors();
        let Some(place) = actors.iter().position(|(actor, _)| *actor == scope) else { return false };
        let holds = |offsets: &[Offset], line: u32| {
            offsets
                .get(place)
                .and_then(|offset| line.checked_sub(offset.first))
                .is_some_and(|nth| nth < actors[place].1)
        };
        match (&name.cut, lookup) {
            (Cut::Offsets(offsets), Lookup::Line { line, .. }) => holds(offsets, *line),
            (Cut::Offsets(offsets), Lookup::Name { part: 0, .. }) => holds(offsets, 0),
            // A payer that did not lead a submission could have its first line in any part.
            (Cut::Part(its), Lookup::Name { part: 0, .. } | Lookup::Line { line: 0, .. }) => {
                *its == 0 || place > 0
            }
            (Cut::Part(its), Lookup::Name { part, .. }) => its == part,
            _ => false,
        }
    }

    /// Whether it asks for just what `first` did, so that the receipt of that one answers it. Ids and terms play no part.
    pub fn repeats(&self, first: &Self) -> bool {
        let is_same_name = self.name == first.name
            || first.name.is_some() && self.name.as_ref().and_then(Name::as_first_part) == first.name;
        is_same_name && self.action == first.action
    }

    /// The latest time of a block that can include it.
    pub fn last_time(&self) -> Timestamp {
        (self.id.time() + ID_LATE_MAX).min(self.terms.not_after.unwrap_or(Timestamp(u64::MAX)))
    }

    pub fn weight(&self) -> usize {
        self.action.weight()
    }

    pub fn lines(&self) -> impl DoubleEndedIterator<Item = LineRef<'_>> + Clone {
        self.action.lines()
    }
}
