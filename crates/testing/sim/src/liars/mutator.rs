//! Small changes to real messages, after ByzzFuzz. They pass the first checks, so they reach the deep ones.

use switchyard_engine::wire::{Heartbeat, Holdings, Message, Plan, Position, Request, Shard, WireNote};
use switchyard_types::{
    Attestation, Batch, BatchId, BatchRef, Claim, Digest, FaultModel, KINDS_MAX, Proposal, ProposalId,
    Quorum, Statement, Time, ValidatorId, encode,
};

use super::{Liar, Pen};
use crate::Dice;

/// Changes this share of its messages, differently for each recipient, and sometimes sends both versions.
pub fn mutator(percent: u32) -> Liar {
    Box::new(move |pen, _, truth| {
        if !pen.dice.percent(percent) {
            return vec![truth];
        }
        let lie = mutate(pen, truth.clone());
        match pen.dice.below(4) {
            0 => vec![lie, truth],
            1 => vec![truth, lie],
            _ => vec![lie],
        }
    })
}

pub fn mutate(pen: &mut Pen, mut message: Message) -> Message {
    if pen.dice.percent(10) {
        return Message::decode(&garble(pen.dice, encode(&message))).unwrap_or(message);
    }
    match &mut message {
        _ if pen.dice.percent(5) => return pen.overheard.any_message(pen.dice).unwrap_or(message),
        Message::Vote { epoch, .. } | Message::Note { epoch, .. } if pen.dice.percent(5) => {
            nudge(pen.dice, &mut epoch.0)
        }
        Message::Note { note, .. } if !note.proposals.is_empty() && pen.dice.percent(60) => {
            let before = note.proposals[0].id();
            mutate_proposal(pen, &mut note.proposals[0]);
            let after = note.proposals[0].clone();
            pen.restate(&mut message, |_, statement| follow(statement, before, &after));
        }
        Message::Note { note, .. } if note.votes.is_empty() || pen.dice.percent(50) => mutate_note(pen, note),
        Message::Vote { .. } | Message::Note { .. } => pen.restate(&mut message, mutate_statement),
        Message::Batch(batch, _) | Message::Fetched(batch, _) => {
            let mut bytes = batch.bytes().to_vec();
            mutate_bytes(pen.dice, &mut bytes);
            *batch = Batch::new(bytes.into()).unwrap_or(batch.clone());
        }
        Message::Bundle(bundle) => mutate_bytes(pen.dice, &mut bundle.0),
        Message::FetchedManifest { origin, .. } | Message::Request(Request::Manifest { origin, .. })
            if pen.dice.percent(50) =>
        {
            *origin = ValidatorId(pen.dice.pick(&[0, 1, 255, u16::MAX]))
        }
        Message::Manifest(batches) | Message::FetchedManifest { batches, .. } => {
            mutate_manifest(pen.dice, batches)
        }
        Message::Heartbeat(heartbeat) if !heartbeat.holdings.is_empty() && pen.dice.percent(50) => {
            mutate_holdings(pen.dice, &mut heartbeat.holdings)
        }
        Message::Heartbeat(heartbeat) => mutate_heartbeat(pen, heartbeat),
        Message::Shard(shard) => mutate_shard(pen.dice, shard),
        Message::Plan(plan) => mutate_plan(pen.dice, plan),
        Message::Lacking { label, .. } if pen.dice.percent(50) => nudge(pen.dice, &mut label.serial),
        Message::Lacking { held, .. } => held.resize(pen.dice.pick(&[0, 1, 5_000]), false),
        Message::Stored(bytes) | Message::ProxiedRequest(bytes) => mutate_bytes(pen.dice, bytes),
        Message::Report(report) => mutate_position(pen.dice, &mut report.position),
        Message::Attestation { attestation: Attestation { sealed: Some(height), .. }, .. }
        | Message::Sealed { height, .. } => nudge(pen.dice, &mut height.0),
        Message::Request(
            Request::Proposal { after, .. } | Request::Stretch { after, .. } | Request::History { after, .. },
        ) => {
            nudge(pen.dice, &mut after.0);
        }
        Message::Request(Request::Batches { sequence, .. } | Request::Bundle { sequence, .. }) => {
            nudge(pen.dice, &mut sequence.0)
        }
        Message::Proposals { certificate: Some(quorum), .. } if pen.dice.percent(50) => {
            mutate_quorum(pen, quorum)
        }
        Message::Proposals { proposals, .. } if !proposals.is_empty() => {
            let place = pen.dice.below(proposals.len());
            mutate_proposal(pen, &mut proposals[place]);
        }
        _ => return Message::Pruned,
    }
    message
}

/// Changes a frame with no regard for its fields.
pub fn garble(dice: &mut Dice, mut frame: Vec<u8>) -> Vec<u8> {
    let place = dice.below(frame.len());
    match dice.below(5) {
        0 => frame.truncate(place),
        1 => frame[place] ^= 1 << dice.below(8),
        2 => frame[place..].iter_mut().take(dice.pick(&[2, 4, 8])).for_each(|byte| *byte = u8::MAX),
        3 => frame.extend(dice.bytes::<9>()),
        _ => frame = [&[dice.below(16) as u8], &dice.bytes::<200>()[..place % 200]].concat(),
    }
    frame
}

/// Mostly off by one, and now and then at an extreme.
fn nudge(dice: &mut Dice, number: &mut u64) {
    *number = match dice.below(10) {
        0..4 => number.wrapping_add(1),
        4..7 => number.wrapping_sub(1),
        7 => 0,
        8 => number.wrapping_add(1_000_000),
        _ => u64::MAX,
    };
}

fn follow(statement: &mut Statement, before: ProposalId, after: &Proposal) {
    if statement.subject == before {
        statement.subject = after.id();
        statement.slot.sequence = after.sequence;
    }
}

fn mutate_statement(pen: &mut Pen, statement: &mut Statement) {
    match (pen.dice.below(6), &mut statement.claim) {
        (0, _) => nudge(pen.dice, &mut statement.slot.round.0),
        (1, _) => nudge(pen.dice, &mut statement.slot.sequence.0),
        (2, _) => statement.slot.kind = pen.dice.below(KINDS_MAX as usize + 1) as u8,
        (3, Claim::Lock { round, .. }) => nudge(pen.dice, &mut round.0),
        (4, Claim::Lock { sequence, .. }) => nudge(pen.dice, &mut sequence.0),
        (3, Claim::Block { hash, .. }) => *hash = Digest(pen.dice.bytes()),
        (4, Claim::Block { needs, .. }) => *needs = FaultModel::Crash,
        _ => {
            if let Some(earlier) = pen.overheard.any_proposal(pen.dice) {
                follow(statement, statement.subject, &earlier);
            }
        }
    }
}

fn mutate_proposal(pen: &mut Pen, proposal: &mut Proposal) {
    let mut content = (**proposal).clone();
    let earlier = pen.overheard.any_proposal(pen.dice).unwrap_or(proposal.clone());
    match pen.dice.below(10) {
        0 => nudge(pen.dice, &mut content.round.0),
        1 => nudge(pen.dice, &mut content.sequence.0),
        2 => nudge(pen.dice, &mut content.time.0),
        3 => content.proposer = ValidatorId(pen.dice.pick(&[0, 1, 255, u16::MAX])),
        4 => mutate_bytes(pen.dice, &mut content.memo),
        5 => content.batches.clear(),
        6 => content.batches.extend(&earlier.batches),
        7 => {
            let id = BatchId { digest: Digest(pen.dice.bytes()), bytes: pen.dice.pick(&[0, 200]) };
            content.batches.push(BatchRef { id, source: ValidatorId(pen.dice.pick(&[0, 1, u16::MAX])) });
        }
        8 => (content.parent, content.sequence) = (earlier.id(), earlier.sequence.next()),
        _ => content = (*earlier).clone(),
    }
    *proposal = Proposal::new(content);
}

fn mutate_note(pen: &mut Pen, note: &mut WireNote) {
    match pen.dice.below(7) {
        0 => drop(note.votes.pop()),
        1 => drop(note.quorums.pop()),
        2 => note.votes.iter_mut().rev().take(1).for_each(|vote| vote.signer = pen.me),
        3 if note.votes.len() > 1 => note.votes[1] = note.votes[0],
        4 if !note.quorums.is_empty() => mutate_quorum(pen, &mut note.quorums[0]),
        5 => note.quorums = pen.overheard.any_quorum(pen.dice).into_iter().collect(),
        _ => mutate_bytes(pen.dice, &mut note.body),
    }
}

fn mutate_quorum(pen: &mut Pen, quorum: &mut Quorum) {
    match (pen.dice.below(4), quorum.signatures.first().copied()) {
        (0, _) => drop(quorum.signatures.pop()),
        (1, Some(first)) => quorum.signatures.fill(first),
        (2, Some((_, signature))) => quorum.signatures.push((ValidatorId(u16::MAX), signature)),
        _ => mutate_statement(pen, &mut quorum.statement),
    }
}

fn mutate_shard(dice: &mut Dice, shard: &mut Shard) {
    match dice.below(6) {
        0 => nudge(dice, &mut shard.label.serial),
        1 => nudge(dice, &mut shard.label.epoch.0),
        2 => shard.index = dice.pick(&[0, shard.index ^ 1, u16::MAX]),
        3 => shard.size = dice.pick(&[0, shard.size ^ 1, shard.size ^ 1 << 31, 2 << 20, u32::MAX]),
        4 => shard.path.resize(dice.below(70), Default::default()),
        _ => shard.data.truncate(dice.below(shard.data.len() + 1)),
    }
}

fn mutate_plan(dice: &mut Dice, plan: &mut Plan) {
    let place = dice.below(plan.groups.len() + 1);
    match (dice.below(6), plan.groups.get_mut(place)) {
        (0, Some(group)) => group.rest.append(&mut group.relays),
        (1, Some(group)) => group.relays.push(ValidatorId(dice.pick(&[0, 255, u16::MAX]))),
        (2, _) => plan.groups.truncate(place),
        (3, _) => nudge(dice, &mut plan.dispersed),
        (4, _) => nudge(dice, &mut plan.start),
        _ => nudge(dice, &mut plan.round.0),
    }
}

fn mutate_manifest(dice: &mut Dice, batches: &mut Vec<BatchId>) {
    match dice.below(4) {
        0 => batches.truncate(dice.below(batches.len() + 1)),
        1 => *batches = batches.iter().copied().cycle().take(dice.pick(&[400, 5_000])).collect(),
        2 => batches.iter_mut().take(1).for_each(|id| id.bytes = dice.pick(&[0, u32::MAX])),
        _ => batches.push(BatchId { digest: Digest(dice.bytes()), bytes: dice.pick(&[0, 200, u32::MAX]) }),
    }
}

fn mutate_holdings(dice: &mut Dice, all: &mut Vec<Holdings>) {
    let place = dice.below(all.len());
    let (holdings, len) = (&mut all[place], dice.pick(&[0, 1, 50, 5_000]));
    match dice.below(6) {
        0 => holdings.origin = ValidatorId(dice.pick(&[0, 1, 255, u16::MAX])),
        1 => holdings.manifest = Digest(dice.bytes()),
        2 => holdings.held.resize(len, u8::MAX),
        3 => holdings.available.resize(len, u8::MAX),
        4 => (holdings.held, holdings.available) = (vec![u8::MAX; len], vec![u8::MAX; len]),
        _ => all.push(all[place].clone()),
    }
}

fn mutate_heartbeat(pen: &mut Pen, heartbeat: &mut Heartbeat) {
    match pen.dice.below(9) {
        8 => nudge(pen.dice, &mut heartbeat.dispersed),
        0 => heartbeat.voting ^= true,
        1 => nudge(pen.dice, &mut heartbeat.wall_clock.0),
        2 => heartbeat.echo = Some(Time(pen.dice.pick(&[0, u64::MAX]))),
        3 => heartbeat
            .ping
            .iter_mut()
            .for_each(|ping| ping.distances.fill(pen.dice.pick(&[None, Some(0), Some(u16::MAX)]))),
        4 => nudge(pen.dice, &mut heartbeat.sent.0),
        5 => heartbeat.withholders = (0..=u8::MAX.into()).map(ValidatorId).collect(),
        6 => {
            let proposal = pen.overheard.any_proposal(pen.dice);
            let batches = proposal.iter().flat_map(|proposal| &proposal.batches);
            heartbeat
                .overdue
                .extend(batches.map(|&batch| switchyard_engine::wire::Overdue { batch, available: true }));
        }
        _ => mutate_position(pen.dice, &mut heartbeat.position),
    }
}

fn mutate_position(dice: &mut Dice, position: &mut Position) {
    let number = match dice.below(3) {
        0 => &mut position.epoch.0,
        1 => &mut position.sequence.0,
        _ => &mut position.height.0,
    };
    nudge(dice, number);
}

fn mutate_bytes(dice: &mut Dice, bytes: &mut Vec<u8>) {
    if bytes.is_empty() || dice.percent(10) {
        return bytes.push(dice.number() as u8);
    }
    let place = dice.below(bytes.len());
    bytes[place] = bytes[place].wrapping_add(dice.pick(&[1, 128, 255]));
}
