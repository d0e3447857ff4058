//! Votes and certificates that must not count.

use switchyard_engine::wire::{BatchNumber, Message};
use switchyard_sim::liars::Pen;

use crate::fixture::*;

/// Machine 6 falls behind, and can then hear only machine 5, which doctors every certificate that it serves.
fn laggard_refuses(doctor: fn(&mut Pen, &mut Certificate)) {
    on_byzantine_protocols(7, |cluster| {
        let (rest, before) = (cluster.others(&[6]), cluster.height(6));
        let cut = cluster.isolate(&[6]);
        cluster.settle(0, &rest, SOON);
        cluster.run_for(seconds(2));
        let lies = lie_with(cluster, 5, move |pen, mut message| {
            let Message::Proposals { certificate: Some(certificate), .. } = &mut message else { return None };
            doctor(pen, certificate);
            Some(vec![message])
        });
        cluster.impose(Rule::between(&[6], &[0, 1, 2, 3, 4], Effect::Lose));
        cluster.lift(cut);
        cluster.run_for(SOON);
        assert!(lies.get() > 0);
        assert_eq!(cluster.height(6), before);

        cluster.heal_network();
        cluster.settle(6, &cluster.honest(), SOON);
    });
}

#[test]
fn a_certificate_with_a_repeated_signer_is_refused() {
    laggard_refuses(|_, certificate| certificate.signatures = vec![certificate.signatures[0]; 5]);
    laggard_refuses(|_, certificate| {
        certificate.signatures.truncate(4);
        certificate.signatures.push(certificate.signatures[3]);
    });
}

#[test]
fn a_certificate_with_a_changed_field_is_refused() {
    laggard_refuses(|_, certificate| certificate.statement.slot.round.0 += 1);
    laggard_refuses(|_, certificate| certificate.statement.slot.kind = 1);
    laggard_refuses(|_, certificate| {
        let Claim::Block { height, .. } = &mut certificate.statement.claim else { unreachable!() };
        height.0 += 1;
    });
}

#[test]
fn a_bare_majority_of_seals_is_refused_in_a_byzantine_epoch() {
    laggard_refuses(|_, certificate| certificate.signatures.truncate(4));
}

#[test]
fn a_certificate_with_a_signer_beyond_the_members_is_refused() {
    laggard_refuses(|_, certificate| certificate.signatures.last_mut().unwrap().0 = ValidatorId(7));
}

#[test]
fn a_vote_sent_twice_counts_once() {
    on_every_protocol(4, |cluster| {
        cluster.set_weather(Weather { duplicate_percent: 100, ..Weather::default() });
        all_settle(cluster, &[0, 1, 2, 3]);
        cluster.isolate(&[2, 3]);
        let payment = cluster.pay(0);
        cluster.run_for(SOON);
        assert!(!cluster.is_final(&payment));
    });
}

/// With machine 3 down, nothing commits unless the liar's good votes count.
#[test]
fn a_good_vote_counts_beside_forged_copies_of_it() {
    for forgery_first in [false, true] {
        on_byzantine_protocols(4, |cluster| {
            let lies = lie_with(cluster, 2, move |pen, good| {
                let mut forged = good.clone();
                let Message::Vote { statement, signature, .. } = &mut forged else { return None };
                if pen.dice.percent(50) {
                    signature.0[40] ^= 1
                } else {
                    statement.subject.0[0] ^= 1
                }
                Some(if forgery_first { vec![forged, good] } else { vec![good, forged] })
            });
            cluster.kill(3);
            all_settle(cluster, &[0, 1]);
            assert!(lies.get() > 0);
        });
    }
}

#[test]
fn commits_go_on_among_votes_for_other_blocks_and_other_networks() {
    on_byzantine_protocols(7, |cluster| {
        lie_with(cluster, 1, |pen, mut message| {
            pen.restate(&mut message, |_, statement| statement.subject.0[0] ^= 1);
            Some(vec![message])
        });
        let older = EpochChain::new(&Genesis { name: "an older network".into(), ..cluster.genesis.clone() });
        lie_with(cluster, 2, move |pen, mut message| {
            let Message::Vote { statement, signature, .. } = &mut message else { return None };
            *signature = older.current().sign(pen.me, pen.key, *statement).signature;
            Some(vec![message])
        });
        all_settle(cluster, &[0, 3, 4, 5, 6]);
    });
}

#[test]
fn a_committed_block_outlives_two_leaders_and_false_claims_of_higher_locks() {
    on_byzantine_protocols(7, |cluster| {
        cluster.impose(
            Rule::one_way(&cluster.everyone(), &cluster.others(&[6]), Effect::Lose).only(&[Topic::Seal]),
        );
        let payment = cluster.pay(1);
        assert!(cluster.run_until(SOON, |cluster| cluster.has_committed(6, &payment)));
        cluster.isolate(&[6]);
        let lies = lie_with(cluster, 5, |pen, truth| {
            let mut lie = truth.clone();
            pen.restate(&mut lie, |_, statement| {
                if let Claim::Lock { round, sequence } = &mut statement.claim {
                    (round.0, sequence.0) = (statement.slot.round.0.saturating_sub(1), sequence.0 + 1);
                    statement.subject = Digest::ZERO;
                }
            });
            (lie != truth).then(|| vec![lie])
        });
        let round = cluster.status(0).unwrap().round;
        cluster.pay(2);
        let moved_on =
            |cluster: &Cluster| cluster.status(0).unwrap().round.0 >= round.0 + 2 && lies.get() > 0;
        cluster.expect("two leaders are replaced", seconds(30), moved_on);

        cluster.heal_network();
        cluster.settle(3, &cluster.honest(), seconds(10));
    });
}

#[test]
fn a_batch_is_obtained_although_a_liar_answers_with_other_bytes() {
    on_byzantine_protocols(4, |cluster| {
        let other = batch_of(&cluster.payment(1));
        lie_with(cluster, 2, move |_, message| {
            matches!(message, Message::Fetched(..) | Message::Bundle(_))
                .then(|| vec![Message::Fetched(other.clone(), BatchNumber::default())])
        });
        cluster.impose(Rule::one_way(&[1], &[3], Effect::Lose).only(&[Topic::Batch]));
        cluster.impose(Rule::one_way(&[0], &[3], Effect::Delay(millis(150))).only(&[Topic::Batch]));
        for _ in 0..5 {
            cluster.settle(1, &[0, 1, 3], SOON);
        }
        assert!(cluster.status(3).unwrap().counters.batches_fetched > 0);
    });
}
