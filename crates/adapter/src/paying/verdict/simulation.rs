//! A bank pays and asks at two adapters, whose steps and faults are drawn by seed. Nothing may settle that it was told is unpaid.
//!
//! The adapters here fetch what an [`Inquiry`] needs with any delay, and look at their index however far it has come.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::Digest;

use super::*;

type Key = u8;

const KEYS: Key = 12;
const SEEDS: u64 = 1_500;
const STEPS: usize = 1_500;

#[derive(Clone, Copy, PartialEq)]
enum Block {
    Raise { adapter: usize },
    Settled(Key),
    Rejected(Key),
}

/// A fact that the adapters make up, to show that its rule is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    NoOpenRequest,
    NoStray,
    FenceStands,
    IndexIsFresh,
    IndexCovers,
    IsSynced,
}

#[derive(Clone, Copy)]
struct Signing {
    key: Key,
    adapter: usize,
    /// Its generation, and the height of its fence's raise.
    tenure: (u8, usize),
    /// Its key has lost its accounts, so its own adapter's later raises pass it by.
    is_unfenced: bool,
}

struct Question {
    key: Key,
    matter: Matter,
    inquiry: Inquiry,
    /// The chain's generation and length when it came.
    asked: (u8, usize),
    has_claim: bool,
    look: Option<Look>,
}

#[derive(Default)]
struct Adapter {
    generation: u8,
    index: Vec<Block>,
    synced: usize,
    /// The index has dropped so many of its first blocks, and has yet to read them again.
    unread: usize,
    undone: BTreeSet<Key>,
    has_gap: bool,
    is_full: bool,
    raised: Option<(u8, usize)>,
    tenure: Option<(u8, usize)>,
    requests: Vec<Key>,
    /// They hold their keys' claims while their tenure lasts, and are strays afterwards.
    signings: Vec<Signing>,
    questions: Vec<Question>,
}

impl Adapter {
    fn has(&self, key: Key) -> bool {
        let is_its = |block: &Block| [Block::Settled(key), Block::Rejected(key)].contains(block);
        self.index.iter().skip(self.unread).any(is_its) || self.undone.contains(&key)
    }

    fn is_claimed(&self, key: Key) -> bool {
        self.signings.iter().any(|its| its.key == key && Some(its.tenure) == self.tenure)
            || self.questions.iter().any(|its| its.key == key && its.has_claim)
    }

    fn has_stray(&self, key: Key) -> bool {
        self.signings.iter().any(|its| its.key == key && Some(its.tenure) != self.tenure)
    }

    fn is_whole(&self) -> bool {
        self.unread == 0 && !self.has_gap
    }

    fn kill(&mut self) {
        (self.raised, self.tenure, self.requests, self.questions) = Default::default();
    }
}

struct World {
    random: ChaCha8Rng,
    lie: Option<Lie>,
    generation: u8,
    chain: Vec<Block>,
    wire: Vec<Signing>,
    adapters: [Adapter; 2],
    /// The bank never sends these again, unless they are `rejected`.
    unpaid: BTreeSet<Key>,
    rejected: BTreeSet<Key>,
    verdicts: Vec<Matter>,
}

fn generation(number: u8) -> Generation {
    Generation(Digest([number; 32]))
}

fn height(length: usize) -> Height {
    Height(length as u64)
}

impl World {
    fn run(seed: u64, lie: Option<Lie>) -> Result<Vec<Matter>, String> {
        let (chain, wire, adapters, unpaid, rejected, verdicts) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut world =
            Self { random, lie, generation: 0, chain, wire, adapters, unpaid, rejected, verdicts };
        for _ in 0..STEPS {
            world.step()?;
            if let Some(key) = world.unpaid.iter().find(|key| world.chain.contains(&Block::Settled(**key))) {
                return Err(format!("key {key} was called unpaid, and has settled"));
            }
        }
        Ok(world.verdicts)
    }

    fn step(&mut self) -> Result<(), String> {
        let (at, key) = (self.random.random_range(0..2), self.random.random_range(0..KEYS));
        match self.random.random_range(0..400) {
            0..20 => self.send(at, key),
            20..28 => self.ask(at, key),
            28..50 => self.sign(at),
            50..70 => self.include(),
            70..170 => self.follow(at),
            170..374 => return self.inquire(at),
            374..380 => self.promote(at),
            380..382 => self.adapters[at].kill(),
            382..384 => self.cut_power(at),
            384..386 => self.adapters[at].is_full = true,
            386..388 => self.adapters[at].unread = self.adapters[at].index.len(),
            388..390 => self.roll_back(),
            _ => self.mend(at),
        }
        Ok(())
    }

    fn is_asked(&self, key: Key) -> bool {
        self.adapters
            .iter()
            .flat_map(|its| &its.questions)
            .any(|its| its.key == key && its.matter == Matter::Sent)
    }

    fn send(&mut self, at: usize, key: Key) {
        if !self.is_asked(key) && (!self.unpaid.contains(&key) || self.rejected.contains(&key)) {
            self.adapters[at].requests.push(key);
        }
    }

    /// A rejection is heard of at once, as from a receipt. The bank hangs up at one adapter before it asks the other.
    fn ask(&mut self, at: usize, key: Key) {
        let matter = match self.chain.contains(&Block::Rejected(key)) {
            true => Matter::Rejected,
            false if self.random.random_bool(0.3) => Matter::Received,
            false => Matter::Sent,
        };
        self.adapters[1 - at].requests.retain(|its| *its != key);
        let (inquiry, asked) = (Inquiry::new(matter), (self.generation, self.chain.len()));
        self.adapters[at].questions.push(Question {
            key,
            matter,
            inquiry,
            asked,
            has_claim: false,
            look: None,
        });
    }

    fn sign(&mut self, at: usize) {
        let (is_unfenced, adapter) = (self.random.random_bool(0.3), &mut self.adapters[at]);
        let Some((&key, tenure)) = adapter.requests.first().zip(adapter.tenure) else { return };
        if adapter.is_whole() && !adapter.is_claimed(key) && !adapter.has_stray(key) {
            adapter.requests.remove(0);
            if !adapter.has(key) {
                let signing = Signing { key, adapter: at, tenure, is_unfenced };
                adapter.signings.push(signing);
                self.wire.push(signing);
            }
        }
    }

    fn is_shut_out(
        &self,
        Signing { adapter, tenure: (generation, raise), is_unfenced, .. }: Signing,
    ) -> bool {
        let shuts_out =
            |block: &Block| matches!(block, Block::Raise { adapter: by } if *by != adapter || !is_unfenced);
        generation != self.generation || self.chain[raise..].iter().any(shuts_out)
    }

    fn include(&mut self) {
        if !self.wire.is_empty() {
            let signing = self.wire.swap_remove(self.random.random_range(0..self.wire.len()));
            if !self.is_shut_out(signing) {
                let outcome = if self.random.random() { Block::Settled } else { Block::Rejected };
                self.chain.push(outcome(signing.key));
            }
        }
    }

    fn follow(&mut self, at: usize) {
        let adapter = &mut self.adapters[at];
        if adapter.is_full {
            return;
        }
        if adapter.generation != self.generation {
            let kept =
                adapter.index.iter().zip(&self.chain).take_while(|(own, canonical)| own == canonical).count();
            for block in adapter.index.split_off(kept) {
                adapter.undone.extend(if let Block::Rejected(key) = block { Some(key) } else { None });
            }
            (adapter.generation, adapter.synced, adapter.has_gap) = (self.generation, kept, true);
            (adapter.raised, adapter.tenure, adapter.unread) = (None, None, adapter.unread.min(kept));
        } else if let Some(&block) = self.chain.get(adapter.index.len()) {
            adapter.index.push(block);
            if let Block::Rejected(_) = block {
                adapter.synced = adapter.index.len();
            }
        }
        if adapter.is_whole() && adapter.raised.is_some_and(|(_, raise)| raise <= adapter.index.len()) {
            adapter.tenure = adapter.raised.take();
        }
        if adapter.index.len() == self.chain.len() {
            adapter
                .signings
                .retain(|own| self.wire.iter().any(|its| its.key == own.key && its.adapter == at));
        }
    }

    fn promote(&mut self, at: usize) {
        self.chain.push(Block::Raise { adapter: at });
        let adapter = &mut self.adapters[at];
        (adapter.raised, adapter.tenure) = (Some((self.generation, self.chain.len())), None);
    }

    fn cut_power(&mut self, at: usize) {
        let adapter = &mut self.adapters[at];
        adapter.kill();
        adapter.index.truncate(adapter.synced);
    }

    fn roll_back(&mut self) {
        self.chain.truncate(self.chain.len().saturating_sub(self.random.random_range(0..6)));
        self.generation += 1;
    }

    /// The operator accepts a rollback's gap with what both disks remember.
    fn mend(&mut self, at: usize) {
        (self.adapters[at].is_full, self.adapters[at].unread) = (false, 0);
        if self.adapters.iter().all(|its| its.generation == self.generation) {
            let others = self.adapters[1 - at].undone.clone();
            self.adapters[at].undone.extend(others);
            self.adapters[at].has_gap = false;
        }
    }

    fn present(&self, at: usize, key: Key) -> Present {
        let (adapter, lies) = (&self.adapters[at], |lie| self.lie == Some(lie));
        let has_synced =
            adapter.index[..adapter.synced].contains(&Block::Rejected(key)) || adapter.undone.contains(&key);
        Present {
            generation: generation(self.generation),
            tenure: adapter.tenure.map(|(_, raise)| height(raise)),
            unread: (adapter.is_whole() || lies(Lie::IndexCovers)).then_some(Timestamp(0)),
            has_stray: adapter.has_stray(key) && !lies(Lie::NoStray),
            is_synced: has_synced || lies(Lie::IsSynced),
        }
    }

    /// Takes the next step for one question.
    fn inquire(&mut self, at: usize) -> Result<(), String> {
        let count = self.adapters[at].questions.len();
        if count == 0 {
            return Ok(());
        }
        let mut question = self.adapters[at].questions.swap_remove(self.random.random_range(0..count));
        let (key, (generation, length)) = (question.key, question.asked);
        match question.inquiry.verdict(&self.present(at, key)) {
            Err(need) => {
                let goes_on = self.fetch(at, &mut question, need) && self.random.random_bool(0.98);
                self.adapters[at].questions.extend(goes_on.then_some(question));
                return Ok(());
            }
            Ok(_) if question.matter == Matter::Received => {
                if generation == self.generation && self.chain[..length].contains(&Block::Settled(key)) {
                    return Err(format!("a payee was told that key {key} never came"));
                }
            }
            Ok(_) => {
                self.unpaid.insert(key);
                self.rejected.extend((question.matter == Matter::Rejected).then_some(key));
            }
        }
        self.verdicts.push(question.matter);
        Ok(())
    }

    /// False once the payment has been found.
    fn fetch(&mut self, at: usize, question: &mut Question, need: Need) -> bool {
        let (adapter, key, lies) = (&mut self.adapters[at], question.key, |lie| self.lie == Some(lie));
        match need {
            Need::Proof => {
                (question.has_claim, question.look) = (false, None);
                let is_raise = |block: &Block| matches!(block, Block::Raise { .. });
                let stands = |(its, raise): &(u8, usize)| {
                    *its == self.generation
                        && (lies(Lie::FenceStands) || !self.chain[*raise..].iter().any(is_raise))
                };
                adapter.tenure = adapter.tenure.filter(stands);
                let tenure = adapter.tenure.map(|(_, raise)| height(raise));
                question.inquiry.proved(Proof {
                    generation: generation(self.generation),
                    height: height(self.chain.len()),
                    tenure,
                });
            }
            Need::Quiet => {
                let is_open = adapter.requests.contains(&key) && !lies(Lie::NoOpenRequest);
                if !is_open && !adapter.is_claimed(key) && (!adapter.has_stray(key) || lies(Lie::NoStray)) {
                    (question.has_claim, question.look) = (true, None);
                    question.inquiry.quieted();
                }
            }
            Need::Look(_) => match question.look.take() {
                None => {
                    let tip = if lies(Lie::IndexIsFresh) { self.chain.len() } else { adapter.index.len() };
                    let look = Look {
                        generation: generation(adapter.generation),
                        tip: height(tip),
                        unread: Timestamp(0),
                    };
                    question.look = Some(look);
                }
                Some(_) if adapter.has(key) => return false,
                Some(look) if adapter.is_whole() || lies(Lie::IndexCovers) => question.inquiry.looked(look),
                Some(_) => {}
            },
            Need::Sync => {}
        }
        true
    }
}

#[test]
fn nothing_settles_after_a_verdict_through_kills_power_cuts_full_disks_promotions_and_rollbacks() {
    let run = |seed| World::run(seed, None).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    let verdicts = Vec::from_iter((0..SEEDS).flat_map(run));
    for matter in [Matter::Sent, Matter::Received, Matter::Rejected] {
        let count = verdicts.iter().filter(|its| **its == matter).count();
        assert!(count as u64 > SEEDS / 2, "only {count} verdicts were about {matter:?}");
    }
}

#[test]
fn a_verdict_is_wrong_without_any_one_of_its_facts() {
    use Lie::*;

    for lie in [NoOpenRequest, NoStray, FenceStands, IndexIsFresh, IndexCovers, IsSynced] {
        assert!((0..SEEDS).any(|seed| World::run(seed, Some(lie)).is_err()), "no seed notices {lie:?}");
    }
}
