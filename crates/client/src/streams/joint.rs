//! Checks one proof for many submissions, and gives each its own receipt.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use switchyard_api::{Cause, JointAnswer, Refusal};
use switchyard_types::{Digest, Entry, Height, JointInclusion, Outcome, ProofError, Submission, ValidatorId};

use super::Answer;
use crate::Confirmation;
use crate::chain::Sealed;
use crate::setback::{Setback, undecodable};

/// How many submissions it answers.
pub fn count(answer: &JointAnswer) -> u64 {
    answer.runs.iter().map(|run| u64::from(run.count)).sum()
}

/// Their numbers on the stream. None may come twice, or a short lie could have a long submission decoded again and again.
pub fn numbers(answer: &JointAnswer) -> Result<impl Iterator<Item = u64>, Setback> {
    let ranges = answer.runs.iter().map(|run| run.number..run.number.saturating_add(run.count.into()));
    let mut sorted = Vec::from_iter(ranges.clone());
    sorted.sort_unstable_by_key(|range| range.start);
    let is_sound =
        sorted.is_sorted_by(|a, b| a.end <= b.start) && sorted.iter().all(|its| its.end < u64::MAX);
    is_sound.then(|| ranges.flatten()).ok_or_else(|| Setback::lie("it answers a submission twice"))
}

/// `sent` has the submission for each of the [`numbers`].
pub fn check<'a>(
    validator: ValidatorId,
    answer: &JointAnswer,
    sent: Vec<Option<Bytes>>,
    mut proved: impl Iterator<Item = &'a Arc<Sealed>>,
) -> Result<Vec<Answer>, Setback> {
    let height = Height(answer.height);
    let sealed = proved.find(|its| its.header().height == height).ok_or(ProofError::WrongBlock { height })?;
    if sent.iter().any(Option::is_none) {
        // When the others are sent again, each gets its own proof.
        let detail = "its proof covers a submission that this client has given up";
        return Ok(vec![Err(Refusal::new(Cause::OutcomeUnknown, height.0, detail).into()); sent.len()]);
    }
    let (mut joint, mut outcomes, mut sent) =
        (JointInclusion::default(), &answer.outcomes[..], sent.into_iter().flatten());
    for run in &answer.runs {
        let mut index = run.index;
        for (offset, bytes) in (0..run.count).zip(&mut sent) {
            let submission = Submission::read(&mut &bytes[..]).map_err(Setback::lie)?;
            let lines = submission.content.weight();
            let outcomes = (0..lines).map(|_| Outcome::deserialize(&mut outcomes));
            let outcomes = match outcomes.collect::<Result<_, _>>().map_err(undecodable) {
                // Each is then asked for in a call of its own, so only the one with that outcome fails.
                Err(Setback::Newer) => {
                    let refusal = "that one of several outcomes is in a newer format".into();
                    return Ok(vec![Err(Setback::Hearsay { refusal }); count(answer) as usize]);
                }
                outcomes => outcomes?,
            };
            joint.push(run.position.saturating_add(offset), Entry { submission, index, outcomes }, &bytes);
            index = index.saturating_add(lines as u32);
        }
    }
    let (path, rest) = answer.joint_path.as_chunks();
    if !(rest.is_empty() && outcomes.is_empty()) {
        return Err(Setback::lie("its joint answer has bytes to spare"));
    }
    let inclusions =
        joint.check(&sealed.finality, height, &Vec::from_iter(path.iter().copied().map(Digest)))?;
    Ok(inclusions
        .map(|its| Ok(Confirmation { validator, sealed: sealed.clone(), inclusion: its.into() }))
        .collect())
}
