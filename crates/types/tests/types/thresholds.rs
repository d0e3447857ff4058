//! Tries every set of sealers, liars and witnesses, on small networks that change their members and their fault model.

use switchyard_types::FaultModel::{Byzantine, Crash};
use switchyard_types::*;

use crate::history::History;

/// One bit for each member.
type Set = u32;

fn set_of(members: impl Iterator<Item = ValidatorId>) -> Set {
    members.map(|member| 1 << member.0).sum()
}

fn subsets(all: Set) -> impl Iterator<Item = Set> + Clone {
    (0..=all).filter(move |set| set & !all == 0)
}

fn liars_in(epoch: &Epoch, model: FaultModel) -> u32 {
    if model == Crash { 0 } else { epoch.committee().liars_max() as u32 }
}

/// Each holds a network of up to five founders at its start, and after each of up to three changes.
fn every_course() -> Vec<Vec<History>> {
    let founded = |size| [Crash, Byzantine].map(|model| vec![History::new(size, model)]);
    let mut courses = Vec::from_iter((1..=5).flat_map(founded));
    for place in 0.. {
        let Some(course) = courses.get(place).filter(|its| its.len() <= 3).cloned() else { break };
        let last = course.last().unwrap();
        let (members, model) = (last.epochs.current().committee(), last.epochs.current().model);
        let switched = last.changed(|next| next.model = if model == Crash { Byzantine } else { Crash });
        let shrunk = (members.size() > 1).then(|| last.changed(|next| next.retire(members.in_turn(0))));
        let longer = [switched, last.with_newcomer()].into_iter().chain(shrunk);
        courses.extend(longer.map(|next| [&course[..], &[next]].concat()));
    }
    courses
}

/// Every smallest set whose seals a checker takes for the newest block.
fn certifiers(chain: &History, round: Round) -> Vec<Set> {
    let (mut certificate, signers) =
        (chain.certificate(round), chain.epochs.signers(chain.tip().epoch).unwrap());
    while signers.check_certificate(chain.tip(), &certificate).is_ok() {
        certificate.signatures.pop();
    }
    let is_least = |set: &Set| set.count_ones() as usize == certificate.signatures.len() + 1;
    subsets(set_of(signers.committee().validators())).filter(is_least).collect()
}

fn least_overlap(these: &[Set], those: &[Set]) -> u32 {
    these.iter().flat_map(|one| those.iter().map(move |other| (one & other).count_ones())).min().unwrap()
}

#[test]
fn no_epoch_goes_on_beside_its_handoff_even_with_the_liars_of_the_next() {
    for course in every_course() {
        let [.., before, after] = &course[..] else { continue };
        let (ended, next) = (before.epochs.current(), after.epochs.current());
        let overlap = least_overlap(&certifiers(after, Round(0)), &certifiers(&before.paid(1), Round(0)));
        assert!(overlap > liars_in(ended, ended.model.max(next.model)), "{ended:?} before {next:?}");
    }
}

#[test]
fn witnesses_that_are_taken_to_know_of_every_recovery_hold_a_sealer_of_each() {
    for course in every_course() {
        let newest = &course.last().unwrap().epochs;
        let numbers = || (0..newest.current().committee().numbers() as u16).map(ValidatorId);
        for kept in &course {
            let decision = kept.rollback_of(kept);
            let sealers = certifiers(&kept.recovered(&decision), decision.round());
            for model in [Crash, Byzantine] {
                let suffice = |set: &Set| {
                    newest.has_every_recovery_met(
                        numbers().filter(|its| set >> its.0 & 1 == 1).collect(),
                        model,
                    )
                };
                let witnesses = Vec::from_iter(subsets(set_of(numbers())).filter(suffice));
                assert!(
                    least_overlap(&witnesses, &sealers) > liars_in(kept.epochs.current(), model),
                    "{newest:?}"
                );
            }
        }
    }
}

#[test]
fn no_crash_epoch_goes_on_beside_the_rollback_that_leaves_it() {
    for size in 1..=10 {
        let kept = History::new(size, Byzantine);
        let (lost, mut decision) = (kept.changed(|next| next.model = Crash), kept.rollback_of(&kept));
        decision.undone.crash_epoch = lost.epochs.is_in_a_crash_epoch_beyond(&kept.epochs, &decision.base);
        let sealers = certifiers(&kept.recovered(&decision), decision.round());
        let overlap = least_overlap(&sealers, &certifiers(&lost.paid(1), Round(0)));
        assert!(overlap > liars_in(kept.epochs.current(), Byzantine), "among {size}");
    }
}

#[test]
fn every_quorum_of_an_undone_set_of_members_holds_an_honest_approver_of_the_rollback() {
    for course in every_course() {
        let [kept, .., lost] = &course[..] else { continue };
        let (mut decision, undone) = (kept.rollback_of(lost), lost.epochs.current());
        decision.undone.member_sets = lost.epochs.member_sets_beyond(&kept.epochs, &decision.base);
        let electorate = decision.electorate(&kept.epochs.electorate());
        let numbers = || (0..undone.committee().numbers() as u16).map(ValidatorId);
        let carries = |set: &Set| {
            let (found, needed) = electorate.count(numbers().filter(|its| set >> its.0 & 1 == 1));
            found >= needed
        };
        let approvers = Vec::from_iter(subsets(set_of(numbers())).filter(carries));
        let overlap = least_overlap(&approvers, &certifiers(&lost.paid(1), Round(0)));
        assert!(overlap > liars_in(undone, undone.model), "{undone:?}");
    }
}
