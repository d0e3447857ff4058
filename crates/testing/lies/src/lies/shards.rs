//! Lies about the shards in which a leader or an origin disperses its payloads. Relays that alter them are in `relay.rs`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::Dispersal;
use switchyard_engine::wire::{Abridger, Label, Lane, Message, Payload, Plan, RelayGroup, Shape, Shard};
use switchyard_types::{Batch, Proposal, ProposalContent, Round, Sequence, Timestamp, ValidatorId};

use super::{Lie, Metronome};
use crate::pen::{Envelope, Pen};

const SHARDS_KEPT: usize = 512;
const PAYLOADS_KEPT: u64 = 16;
const ECHOES_PER_TICK: usize = 4;
const PLAN_GAP: Duration = Duration::from_millis(100);

pub(super) fn hand_out<'a>(pen: &mut Pen, shards: impl Iterator<Item = (ValidatorId, &'a Bytes)>) {
    for (disperser, frame) in shards {
        pen.post(Duration::ZERO, Envelope { to: vec![disperser], lane: Lane::Shards, frame: frame.clone() });
    }
}

/// Plays true shards of any author and age back to everybody.
#[derive(Default)]
pub struct Echo(VecDeque<Message>);

impl Lie for Echo {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        if !matches!(message, Message::Shard(_)) || !pen.cast.honest.contains(from) {
            return;
        }
        // The oldest stay, so that they outlive their plan, their epoch and their author's process.
        if self.0.len() == SHARDS_KEPT {
            self.0.remove(SHARDS_KEPT / 2);
        }
        self.0.push_back(message.clone());
    }

    fn tick(&mut self, pen: &mut Pen) {
        for _ in 0..ECHOES_PER_TICK.min(self.0.len()) {
            let shard = &self.0[pen.dice.below(self.0.len())];
            pen.send(&pen.honest(), shard);
        }
    }
}

/// Asks everybody for all the shards of the newest payload, and blames every honest relay for their loss.
#[derive(Default)]
pub struct Beg(Option<Label>);

impl Lie for Beg {
    fn watch(&mut self, _: &Pen, _: ValidatorId, message: &Message) {
        if let Message::Shard(shard) = message {
            self.0 = Some(shard.label);
        }
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.blamed = pen.cast.honest;
        }
        pen.send(to, &message);
    }

    fn tick(&mut self, pen: &mut Pen) {
        if let Some(label) = self.0 {
            pen.send(&pen.honest(), &Message::AskCovers(label));
            pen.send(&pen.honest(), &Message::Lacking { label, held: Vec::new() });
        }
    }
}

/// Cuts an honest author's payload again, which gives flat shards that fit its signature. It hands each to its relay, and sends
/// its own to everybody.
#[derive(Default)]
pub struct Flatten {
    plans: BTreeMap<ValidatorId, Plan>,
    /// By author and serial, the shards that are the payload's own bytes.
    data: BTreeMap<(ValidatorId, u64), BTreeMap<u16, Bytes>>,
}

impl Flatten {
    fn take(&mut self, pen: &mut Pen, shard: &Shard) -> Option<()> {
        let (label, shape) = (shard.label, Shape::of_size(shard.size)?);
        let plan =
            self.plans.get(&label.author).filter(|plan| plan.number == label.plan && plan.carries())?;
        self.data
            .retain(|&(author, serial), _| author != label.author || serial + PAYLOADS_KEPT > label.serial);
        let data = self.data.entry((label.author, label.serial)).or_default();
        let is_new = usize::from(shard.index) < shape.needed
            && !shard.data.is_empty()
            && data.insert(shard.index, shard.data.clone()).is_none();
        (is_new && data.len() == shape.needed).then_some(())?;
        let contents = data.values().flatten().copied().take(shape.payload_bytes).collect();
        let frames = Shard::cut_to(&pen.network, &pen.key, label, shape, contents);
        for index in plan.flat_shards(&shape) {
            let Ok(Message::Shard(mut flat)) = Message::decode(&frames[index]) else { continue };
            flat.signature = shard.signature;
            let relay = plan.shard_relay(0, &label, index, &shape);
            let to = if relay == pen.cast.me { pen.honest() } else { vec![relay] };
            pen.send(&to, &Message::Shard(flat));
        }
        Some(())
    }
}

impl Lie for Flatten {
    fn watch(&mut self, _: &Pen, from: ValidatorId, message: &Message) {
        if let Message::Plan(plan) = message {
            self.plans.insert(from, (**plan).clone());
        }
    }

    fn hear(&mut self, pen: &mut Pen, _: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Shard(shard) = &message
            && pen.cast.honest.contains(shard.label.author)
        {
            self.take(pen, shard);
        }
        Some(message)
    }
}

/// Keeps the honest dispersers' shards back, so that everybody blames those dispersers, and speaks of payloads that it has
/// never dispersed. It sends its proposals directly as well, and so keeps the lead.
pub struct ShortDeal;

impl Lie for ShortDeal {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.dispersed += pen.dice.pick(&[0, 0, 1]);
        }
        pen.send(to, &message);
    }

    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        let honest = pen.cast.honest;
        hand_out(pen, dispersal.sends().filter(|(disperser, _)| !honest.contains(*disperser)));
        dispersal
            .payload
            .messages(dispersal.label.epoch)
            .for_each(|message| pen.send(&pen.others(), &message));
        true
    }
}

/// Mixes the shards of its payload with those of a rival, or with noise, under one signature or two. What a validator
/// rebuilds then depends on which shards reach it first.
pub struct Misdeal;

impl Lie for Misdeal {
    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        let mut rival = dispersal.payload.clone();
        match &mut rival {
            Payload::Note(laden) => {
                let proposal = &mut laden.note.proposals[0];
                let time = Timestamp(proposal.time.0 + 1);
                *proposal = Proposal::new(ProposalContent { time, ..(**proposal).clone() });
            }
            Payload::Batch(batch, _) => {
                let mut bytes = batch.bytes().to_vec();
                bytes[0] ^= 1;
                *batch = Batch::new(bytes.into()).expect("it is as long as the true one");
            }
        }
        let shape = Shard::shape_in(&dispersal.shards[0]).expect("it has been cut");
        let mut contents = rival.contents(pen.now, &mut Abridger::default());
        contents.resize(shape.payload_bytes, 0);
        let rivals = Shard::cut_to(&pen.network, &pen.key, dispersal.label, shape, contents);
        let mix = |pair: (&Bytes, Bytes)| pen.dice.pick(&[pair.0.clone(), pair.1]);
        let mut shards: Vec<_> = dispersal.shards.iter().zip(rivals).map(mix).collect();
        if pen.dice.percent(70) {
            let mut data: Vec<_> = shards[..shape.shards]
                .iter()
                .map(|frame| frame.slice(frame.len() - shape.data_bytes..))
                .collect();
            if pen.dice.percent(30) {
                data[pen.dice.below(shape.shards)] = vec![pen.dice.number() as u8; shape.data_bytes].into();
            }
            shards = Shard::sign_all(&pen.network, &pen.key, dispersal.label, shape, data);
        }
        hand_out(pen, Dispersal { shards, ..dispersal.clone() }.sends());
        true
    }
}

/// Gives each validator another plan, or none, in which liars relay all that they can. Some are for the rounds of
/// its successors.
#[derive(Default)]
pub struct FalsePlan {
    metronome: Metronome,
    /// Its engine's newest.
    truth: Option<Plan>,
}

impl Lie for FalsePlan {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        if let Message::Plan(plan) = &message {
            self.truth = Some((**plan).clone());
        }
        pen.send(to, &message);
    }

    fn tick(&mut self, pen: &mut Pen) {
        if pen.leader != Some(pen.cast.me) || !self.metronome.beats(pen.now, PLAN_GAP) {
            return;
        }
        let (start, number) = self.truth.as_ref().map_or((0, 0), |truth| (truth.start, truth.number));
        // Those who are spared see no reason to withdraw a plan when their turn comes.
        let spared = crate::Dice::new(pen.cast.plot).sample(pen.honest(), pen.cast.committee.liars_max());
        for peer in pen.honest().into_iter().filter(|peer| !spared.contains(peer)) {
            let mut relays = pen.liars();
            let mut rest = pen.dice.sample(pen.honest(), usize::MAX);
            relays.extend(rest.drain(..pen.cast.committee.size().div_ceil(2) - relays.len()));
            let plan = Plan {
                start,
                epoch: pen.epoch.config.number,
                number: number + pen.dice.pick(&[0, 1]),
                dispersed: pen.dice.pick(&[0, 0, u64::MAX]),
                round: Round(pen.round.0.saturating_add(pen.dice.below(4) as u64)),
                after: Sequence(0),
                groups: vec![RelayGroup { relays, rest }],
            };
            pen.send(&[peer], &Message::Plan(Box::new(plan)));
        }
    }
}
