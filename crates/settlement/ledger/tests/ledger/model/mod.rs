//! The rules of crates/settlement/ledger/README.md in the plainest form: whole values in lists, no hashes, copies to go back.

mod bank;

use std::collections::{HashMap, VecDeque};
use std::rc::Rc;

use switchyard_ledger::Capacity;
use switchyard_types::*;

pub use self::bank::Bank;
use crate::chain::{PROTOCOLS, WEAK_KEY, key};

const SECOND: u64 = 1_000_000;
const DAY: u64 = 24 * 3600 * SECOND;
/// A salt is a hash, so the model knows only whether a release has one.
const ANY_SALT: LineSalt = [1; 16];

/// An included submission.
pub struct Use {
    content: Content,
    height: Height,
}

fn is_rerun(used: &Use, content: &Content) -> bool {
    (&used.content.name, &used.content.action) == (&content.name, &content.action)
}

#[derive(Clone, Default)]
struct Ids {
    /// A turn takes a place too, and has no id.
    order: VecDeque<(u64, Option<(Scope, SubmissionId)>)>,
    uses: HashMap<(Scope, SubmissionId), Rc<Use>>,
}

impl Ids {
    fn forget(&mut self, now: u64) {
        for _ in 0..4_000 {
            let Some((_, id)) = self.order.pop_front_if(|(time, _)| *time + 65 * SECOND < now) else { break };
            id.and_then(|id| self.uses.remove(&id));
        }
    }
}

/// For each of an actor's lines that a name has counted, the submission that held it.
type Job = Vec<Rc<Use>>;

/// A use of the reserve of ids: the second, the member, the scope, and whether it was an order.
type Turn = (u64, ValidatorId, Scope, bool);

/// An actor, and the hold that it accepts or the deal that it joins.
type Try = (AccountId, Digest);

fn try_in(content: &Content) -> Option<Try> {
    let line = content.lines().find(|line| ["accept", "join"].contains(&line.detail.operation.name()))?;
    (content.weight() == 1).then_some((line.actor(), line.detail.operation.record_id()?))
}

#[derive(Clone)]
struct KeyChange {
    id: AccountId,
    old: PublicKey,
    new: PublicKey,
    is_return: bool,
    generation: Generation,
    time: u64,
}

#[derive(Clone)]
pub struct Model {
    pub bank: Bank,
    /// The open block while one is being made. Its hashes are zero.
    pub header: Header,
    pub epoch: EpochConfig,
    /// It is a hash, so the model is told of each new one.
    pub generation: Generation,
    /// The epoch has had its last block.
    pub ended: bool,
    began: u64,
    operators: Vec<PublicKey>,
    capacity: Capacity,
    ids: Ids,
    names: HashMap<(Scope, String), Job>,
    /// Each name that a payer has used: on which day, by whom, at which member, and whether it moved nothing.
    spent: Vec<(u64, Scope, ValidatorId, bool)>,
    /// Each spare name that has been used, with its day.
    spares: Vec<(u64, AccountId)>,
    rejoins: HashMap<ValidatorId, u128>,
    new_keys: HashMap<ValidatorId, PublicKey>,
    rests_until: HashMap<(ValidatorId, &'static str), u64>,
    unapproved: Vec<ValidatorId>,
    turns: Vec<Turn>,
    /// Joins and accepts that were refused for a passing cause, each with the time in its id.
    refused_tries: Vec<(Try, u64)>,
    /// Each name under which a supply has changed, and the issuer.
    issues: Vec<(String, AccountId)>,
    /// Each change of an account's key since version 5, with its generation and its time.
    key_changes: Vec<KeyChange>,
    /// What the proposal is to release.
    overdue: Vec<Release>,
    /// What is left of each ration, as the time that it took to earn, and when that was.
    credit: HashMap<(ValidatorId, &'static str), (u64, u64)>,
}

/// How many in a row, and the time that earns one more.
fn ration(of: &str) -> (u64, u64) {
    if of == "key" { (2, DAY) } else { (24, 600 * SECOND) }
}

fn credit_at<'a>(
    credit: &HashMap<(ValidatorId, &'a str), (u64, u64)>,
    request: (ValidatorId, &'a str),
    now: u64,
) -> u64 {
    let (burst, period) = ration(request.1);
    credit.get(&request).map_or(u64::MAX, |(left, since)| left + now - since).min(burst * period)
}

#[derive(Debug, Default, PartialEq)]
pub struct Expected {
    pub headers: Vec<Header>,
    pub fates: Vec<Fate>,
    pub outcomes: Vec<Outcome>,
    pub batches_used: u32,
    pub releases: Vec<Release>,
    pub starts: Vec<BatchStart>,
}

fn unhashed_epoch(epoch: EpochConfig) -> EpochConfig {
    EpochConfig { era: None, generation: None, extensions: Extensions::default(), ..epoch }
}

impl Expected {
    pub fn of(execution: &Execution) -> Self {
        let Execution { headers, fates, outcomes, batches_used, releases, starts, .. } = execution.clone();
        let zero = Digest::ZERO;
        let unhashed = |mut header: Header| {
            // This one holds the hashes of earlier headers.
            header.extensions.remove(2);
            let next_epoch = header.next_epoch.map(|next| Box::new(unhashed_epoch(*next)));
            Header {
                parent: zero,
                entries_root: zero,
                state_root: zero,
                generation: None,
                next_epoch,
                ..header
            }
        };
        Self {
            headers: headers.into_iter().map(unhashed).collect(),
            fates,
            outcomes,
            batches_used,
            releases: Vec::from_iter(
                releases.iter().map(|its| Release { salt: its.salt.and(Some(ANY_SALT)), ..*its }),
            ),
            starts,
        }
    }
}

impl Model {
    pub fn new(genesis: &Genesis, capacity: Capacity) -> Self {
        let (ids, names, spent, rejoins, new_keys, rests_until, unapproved) = Default::default();
        Self {
            bank: Bank::new(genesis, capacity),
            header: Header { parent: Digest::ZERO, ..genesis.header() },
            epoch: unhashed_epoch(*genesis.header().next_epoch.unwrap()),
            generation: Generation::first(&genesis.id()),
            ended: false,
            began: genesis.time.0,
            operators: genesis.members.iter().map(|member| member.operator_key).collect(),
            capacity,
            ids,
            names,
            spent,
            rejoins,
            new_keys,
            rests_until,
            unapproved,
            spares: Vec::new(),
            turns: Vec::new(),
            refused_tries: Vec::new(),
            issues: Vec::new(),
            key_changes: Vec::new(),
            overdue: Vec::new(),
            credit: HashMap::new(),
        }
    }

    pub fn find(&self, scope: Scope, id: SubmissionId) -> Option<Height> {
        self.ids.uses.get(&(scope, id)).map(|used| used.height)
    }

    pub fn job(&self, scope: Scope, label: &str) -> &[Rc<Use>] {
        self.names.get(&(scope, label.into())).map_or(&[], Vec::as_slice)
    }

    /// Nobody can sign with the key of a retired account.
    pub fn key_of(&self, account: AccountId) -> PublicKey {
        self.bank
            .accounts
            .get(account.0 as usize)
            .filter(|its| **its != Account::RETIRED)
            .map_or(key(0), |account| account.key)
    }

    pub fn execute(&mut self, proposal: &Proposal, batches: &[Batch]) -> Expected {
        let (mut expected, now) = (Expected::default(), self.header.time.max(proposal.time));
        let waiting = self.header.pending_switch.is_some()
            || self.header.epoch_ending
            || self.bank.open_records().any(|open| open.until < now)
            || proposal.round.is_decided();
        if self.ended || (batches.is_empty() && !waiting) {
            return expected;
        }
        self.unapproved.clear();
        self.open(proposal, 0);
        self.overdue = self.bank.clone().expire();
        for batch in batches {
            let entries = expected.fates.iter().filter(|fate| **fate == Fate::Included).count() as u32;
            let (fates, outcomes) = (expected.fates.len() as u32, expected.outcomes.len() as u32);
            expected.starts.push(BatchStart { fates, entries, outcomes, may_have_orders: false });
            for (submission, _) in batch.submissions() {
                expected.starts.last_mut().unwrap().may_have_orders |=
                    submission.content.lines().next().is_none();
                let verdict = self.judge(&submission);
                if let Ok(member) = verdict {
                    let takes_turn = self.is_crowded();
                    if self.header.transfers as usize + submission.content.weight() > 2_000 {
                        expected.headers.push(self.close(proposal, false));
                        if self.ended {
                            return expected;
                        }
                        self.open(proposal, self.header.part + 1);
                    }
                    let outcomes = self.include(&submission.content, member);
                    self.remember(&submission.content, &outcomes);
                    if takes_turn {
                        self.turns.push(self.turn(&submission.content, member));
                        self.ids.order.push_back((now.0, None));
                    }
                    expected.outcomes.extend(outcomes);
                }
                expected.fates.push(verdict.err().unwrap_or(Fate::Included));
            }
            expected.batches_used += 1;
        }
        match proposal.rollback() {
            Some(rollback) => {
                if self.epoch.version >= FormatVersion::V5 {
                    self.bank.suspended = self.epoch.committee().validators().collect();
                }
                if self.epoch.version >= FormatVersion::V4 {
                    self.bank.stale = self.bank.records.values().copied().collect();
                }
                self.bank
                    .accounts
                    .resize(self.bank.accounts.len().max(rollback.next_account as usize), Account::RETIRED);
                self.bank
                    .currencies
                    .iter_mut()
                    .for_each(|currency| currency.paused |= currency.issuer.is_some());
            }
            None => expected.releases = self.bank.expire(),
        }
        self.header.entries += expected.releases.len() as u32;
        self.header.transfers += expected.releases.len() as u32;
        assert!(
            self.header.transfers <= 2_000,
            "the model cuts no block among releases: see holds.rs for that"
        );
        expected.headers.push(self.close(proposal, true));
        expected
    }

    fn open(&mut self, proposal: &Proposal, part: u32) {
        let header = &mut self.header;
        let rises = part == 0 && self.epoch.version >= FormatVersion::V4 && !proposal.round.is_decided();
        header.height = header.height.next();
        header.time = Timestamp(header.time.0 + u64::from(rises)).max(proposal.time);
        (header.epoch, header.sequence, header.part) = (self.epoch.number, proposal.sequence, part);
        (header.entries, header.transfers, header.next_epoch) = (0, 0, None);
        header.protocol = Some(self.epoch.protocol.clone());
        self.ids.forget(header.time.0);
        self.bank.version = self.epoch.version;
        self.bank.open_block(header.height, header.time.0);
    }

    fn close(&mut self, proposal: &Proposal, last: bool) -> Header {
        let (now, header) = (self.header.time.0, &mut self.header);
        header.epoch_ending = !self.rejoins.is_empty() || !self.new_keys.is_empty();
        let switch = header.pending_switch.take_if(|switch| switch.height.0 == header.height.0 + 1);
        header.extensions = Extensions::default();
        header.set_suspended(&self.bank.suspended);
        self.bank.open_records().map(|open| open.until).min().inspect(|due| header.set_due(*due));
        self.ended = switch.is_some()
            || proposal.round.is_decided()
            || (last && header.epoch_ending && now >= self.began + 3 * SECOND);
        if let Some(switch) = switch {
            (self.epoch.protocol, self.epoch.model) = (switch.protocol, switch.model);
            header.motions += 1;
        }
        if self.ended {
            let granted =
                self.rejoins.keys().map(|v| (*v, "rejoin")).chain(self.new_keys.keys().map(|v| (*v, "key")));
            for request in granted.collect::<Vec<_>>() {
                self.rests_until.insert(request, now + 5 * SECOND);
                let left = credit_at(&self.credit, request, now) - ration(request.1).1;
                self.credit.insert(request, (left, now));
            }
            self.credit.retain(|(member, of), _| *of == "key" || !self.new_keys.contains_key(member));
            self.epoch.rejoined =
                self.rejoins.drain().map(|(validator, nonce)| Rejoin { validator, nonce }).collect();
            self.epoch.rejoined.sort_by_key(|rejoin| rejoin.validator);
            self.new_keys.drain().for_each(|(member, key)| self.epoch.validators[member.index()] = key);
            (self.epoch.number, self.epoch.first_leader) = (self.epoch.number.next(), proposal.proposer);
            (self.began, header.epoch_ending) = (now, false);
            header.next_epoch = Some(Box::new(self.epoch.clone()));
        }
        header.clone()
    }

    fn owner(&self, submission: &Submission) -> Result<ValidatorId, Fate> {
        let (member, keys) = match &submission.content.action {
            Action::Member { member, .. } => (*member, &self.operators),
            Action::Rejoin(rejoin) => (rejoin.validator, &self.epoch.validators),
            Action::Upgrade { validator, .. } | Action::Import { member: validator, .. } => {
                (*validator, &self.epoch.validators)
            }
            action => {
                for (actor, _) in action.actors() {
                    if self.account(actor).ok_or(Fate::UnknownPayer)?.key != submission.key {
                        return Err(Fate::Unauthorised);
                    }
                }
                return Ok(self.account(action.scope()).unwrap().member);
            }
        };
        if keys.get(member.index()) == Some(&submission.key) { Ok(member) } else { Err(Fate::Unauthorised) }
    }

    fn account(&self, scope: Scope) -> Option<&Account> {
        if let Scope::Account(id) = scope { self.bank.accounts.get(id.0 as usize) } else { None }
    }

    /// All of the workload's jobs have the same totals.
    fn fate_by_name(&self, content: &Content) -> Option<Fate> {
        let Name { label, job, cut: Cut::Offsets(offsets) } = content.name.as_ref()? else { unreachable!() };
        let (mut conflict, mut gap) = (None, None);
        for ((actor, _), offset) in content.action.actors().into_iter().zip(offsets) {
            let done = self.job(actor, label);
            match (done.first(), done.get(offset.first as usize)) {
                (Some(head), _) if head.content.name.as_ref().unwrap().job != *job => {
                    conflict = conflict.or(Some(Fate::Conflict { first: head.height }));
                }
                (_, Some(used)) if is_rerun(used, content) => {
                    return Some(Fate::Duplicate { first: used.height });
                }
                (_, Some(_)) => return Some(Fate::Overtaken),
                _ if done.len() < offset.first as usize => gap = Some(Fate::OutOfOrder),
                _ => {}
            }
        }
        conflict.or(gap)
    }

    fn judge(&self, submission: &Submission) -> Result<ValidatorId, Fate> {
        let (content, now) = (&submission.content, self.header.time.0);
        let (scope, born, terms) = (content.scope(), content.id.time().0, content.terms);
        let last = (born + 60 * SECOND).min(terms.not_after.map_or(u64::MAX, |time| time.0));
        let clash = match (self.ids.uses.get(&(scope, content.id)), self.fate_by_name(content)) {
            (Some(used), _) if is_rerun(used, content) => Some(Fate::Duplicate { first: used.height }),
            (None, by_name) | (_, by_name @ Some(Fate::Duplicate { .. } | Fate::Overtaken)) => by_name,
            (Some(used), _) => Some(Fate::Conflict { first: used.height }),
        };
        match clash {
            _ if terms.generation != Some(self.generation.mark()) => return Err(Fate::OtherGeneration),
            Some(duplicate @ Fate::Duplicate { .. }) => return Err(duplicate),
            _ if now > last => return Err(Fate::Late),
            _ if now + 5 * SECOND < born => return Err(Fate::Early),
            _ => {}
        }
        let member = self.owner(submission)?;
        let fence = terms.fence.zip(self.account(scope)).map(|(signed, actor)| signed.cmp(&actor.fence));
        let lacks_names = |(actor, _)| !self.has_names(actor, self.account(actor).unwrap().member);
        match clash {
            _ if fence.is_some_and(|signed| signed.is_lt()) => Err(Fate::Fenced),
            _ if fence.is_some_and(|signed| signed.is_gt()) => Err(Fate::Unauthorised),
            _ if self.predates_its_key(submission) => Err(Fate::Fenced),
            Some(fate) if self.epoch.version < FormatVersion::V5 => Err(fate),
            _ if content.lines().any(|line| self.was_issued_by_another(content, line)) => {
                Err(Fate::Overtaken)
            }
            Some(fate) => Err(fate),
            _ if self.refused_tries(content).any(|later| later > born) => Err(Fate::Late),
            _ if terms.after.is_some_and(|after| self.find(after.scope, after.id).is_none()) => {
                Err(Fate::OutOfOrder)
            }
            _ if content.name.is_some() && content.action.actors().into_iter().any(lacks_names) => {
                Err(if last / DAY == now / DAY { Fate::OutOfNames } else { Fate::Full })
            }
            _ if content.name.is_some() && content.lines().any(|line| self.is_paused(line)) => {
                Err(Fate::Paused)
            }
            _ if content.name.is_some() && content.lines().any(|line| self.is_suspended(line)) => {
                Err(Fate::Paused)
            }
            _ if content.name.is_some()
                && matches!(content.action, Action::Account { account, .. } if self.bank.is_suspended(account)) =>
            {
                Err(Fate::Paused)
            }
            _ if self.is_crowded() && !self.has_turn(content, member) => Err(Fate::Full),
            _ if self.overdue.iter().any(|release| self.awaits_release(content, release.payer)) => {
                Err(Fate::Full)
            }
            _ => Ok(member),
        }
    }

    fn predates_its_key(&self, Submission { key, content, .. }: &Submission) -> bool {
        let (born, actors) = (content.id.time().0, content.action.actors());
        let is_own =
            |change: &&KeyChange| actors.iter().any(|(actor, _)| *actor == Scope::Account(change.id));
        let own = Vec::from_iter(self.key_changes.iter().filter(is_own));
        let was_lost = |back: &KeyChange| {
            let last = own.iter().rfind(|its| (its.id, its.old) == (back.id, *key));
            last.is_some_and(|its| its.time <= back.time && born <= its.time + 5 * SECOND)
        };
        own.iter().any(|its| its.is_return && its.new == *key && (born < its.time || was_lost(its)))
    }

    fn is_spent(&self, key: PublicKey) -> bool {
        self.epoch.version >= FormatVersion::V5
            && self.bank.fence_of(key) > 0
            && self.bank.accounts.iter().all(|account| account.key != key)
    }

    fn rekey(&mut self, member: ValidatorId, id: AccountId, key: PublicKey) -> Result<(), Outcome> {
        let (before, generation, time) = (*self.held(member, id)?, self.generation, self.header.time.0);
        let has_lost = |its: &KeyChange| (its.id, its.old, its.generation) == (id, key, generation);
        let is_return = key != before.key && self.key_changes.iter().any(has_lost);
        if self.is_spent(key) || is_return && self.bank.fence_of(key) > 0 {
            return Err(Outcome::WeakKey);
        }
        *self.bank.account(id) = Account { key, fence: self.bank.fence_of(key), ..before };
        if self.epoch.version >= FormatVersion::V5 && key != before.key {
            self.key_changes.push(KeyChange { id, old: before.key, new: key, is_return, generation, time });
            self.ids.order.extend(std::iter::repeat_n((time, None), 1 + usize::from(is_return)));
        }
        Ok(())
    }

    fn was_issued_by_another(&self, content: &Content, line: LineRef) -> bool {
        let currency = |id: AccountId| self.bank.accounts[id.0 as usize].currency;
        line.changes_supply()
            && self.issues.iter().any(|(label, issuer)| {
                *label == content.name.as_ref().unwrap().label
                    && *issuer != line.actor()
                    && currency(*issuer) == currency(line.actor())
            })
    }

    fn refused_tries(&self, content: &Content) -> impl Iterator<Item = u64> {
        let own = try_in(content);
        self.refused_tries.iter().filter(move |(its, _)| Some(*its) == own).map(|(_, born)| *born)
    }

    fn awaits_release(&self, content: &Content, payer: AccountId) -> bool {
        let due: u64 = self.overdue.iter().filter(|its| its.payer == payer).map(|its| its.amount).sum();
        let mut left = self.bank.accounts[payer.0 as usize].balance;
        for line in content.lines().filter(|line| line.transfer.from == payer) {
            match line.transfer.amount {
                _ if !["pay", "hold", "join", "redeem"].contains(&line.detail.operation.name()) => {}
                amount if amount <= left => left -= amount,
                amount if amount <= left + due => return true,
                _ => {}
            }
        }
        false
    }

    fn is_paused(&self, line: LineRef) -> bool {
        let counts =
            |id: &_| *id == line.transfer.from || !["pay", "hold"].contains(&line.detail.operation.name());
        let mut named = line.accounts().filter(counts).filter_map(|id| self.account(Scope::Account(id)));
        ["pay", "hold", "accept", "join"].contains(&line.detail.operation.name())
            && named.any(|account| self.bank.currencies[usize::from(account.currency.0)].paused)
    }

    fn is_suspended(&self, line: LineRef) -> bool {
        match line.detail.operation.name() {
            "issue" | "redeem" => self.bank.must_wait_as_issuer(line.actor()),
            "accept" | "join" => line.accounts().any(|id| self.bank.is_suspended(id)),
            _ => self.bank.is_suspended(line.actor()),
        }
    }

    fn is_crowded(&self) -> bool {
        self.ids.order.len() as u64 >= self.capacity.ids
    }

    fn turn(&self, content: &Content, member: ValidatorId) -> Turn {
        (
            self.header.time.0 / SECOND,
            member,
            content.scope(),
            matches!(content.action, Action::Member { .. }),
        )
    }

    fn has_turn(&self, content: &Content, member: ValidatorId) -> bool {
        let turn = self.turn(content, member);
        let drawn = self
            .turns
            .iter()
            .filter(|its| matches!(its, (_, _, Scope::Account(_), _)) && (its.0, its.1) == (turn.0, member));
        let reserve = self.capacity.ids_reserved_per_second as usize / self.operators.len();
        !self.turns.contains(&turn)
            && match turn.2 {
                Scope::Account(payer) => {
                    !self.bank.accounts[payer.0 as usize].frozen && drawn.count() < reserve
                }
                Scope::Member(_) => true,
            }
    }

    fn has_names(&self, payer: Scope, member: ValidatorId) -> bool {
        let (limits, own) = (self.capacity.names, u32::from(self.capacity.names.own));
        let (mut used, mut drawn, mut idle) = (HashMap::<_, u32>::new(), HashMap::<_, u32>::new(), 0);
        for (_, scope, member, is_idle) in self.spent.iter().filter(|its| its.0 == self.header.time.0 / DAY) {
            let count = used.entry(*scope).or_default();
            *count += 1;
            *drawn.entry(*member).or_default() += u32::from(*count > own);
            idle += u32::from(*is_idle && *scope == payer);
        }
        let pooled: u32 = drawn.values().map(|drawn| drawn.saturating_sub(limits.member_share)).sum();
        let (used, drawn) = (*used.entry(payer).or_default(), *drawn.entry(member).or_default());
        used < own
            || used < limits.account_max
                && idle < own
                && (drawn < limits.member_share || pooled < limits.pool)
    }

    fn remember(&mut self, content: &Content, outcomes: &[Outcome]) {
        let (used, now) =
            (Rc::new(Use { content: content.clone(), height: self.header.height }), self.header.time.0);
        self.ids.order.push_back((now, Some((content.scope(), content.id))));
        self.ids.uses.insert((content.scope(), content.id), used.clone());
        let born = content.id.time().0;
        let passing = [
            "insufficient_funds",
            "frozen",
            "paused",
            "too_many_holds",
            "unknown_account",
            "deadline_too_far",
        ];
        if let Some(own) = try_in(content).filter(|_| passing.contains(&outcomes[0].name()))
            && !self.refused_tries(content).any(|other| other == born)
        {
            self.refused_tries.push((own, born));
            self.ids.order.push_back((now, None));
        }
        let Some(name) = &content.name else { return };
        let issues =
            content.lines().zip(outcomes).filter(|(line, its)| line.changes_supply() && its.is_success());
        self.issues.extend(issues.map(|(line, _)| (name.label.clone(), line.actor())));
        for (actor, _) in content.action.actors() {
            let own = content.lines().zip(outcomes).filter(|(line, _)| Scope::Account(line.actor()) == actor);
            self.names
                .entry((actor, name.label.clone()))
                .or_default()
                .extend(own.clone().map(|_| used.clone()));
            let member = self.account(actor).unwrap().member;
            let idle = own.clone().all(|(_, its)| [Outcome::ZeroAmount, Outcome::Frozen].contains(its));
            self.spent.push((now / DAY, actor, member, idle));
            let kept = own.filter(|(line, its)| {
                ["hold", "join", "cancel"].contains(&line.detail.operation.name()) && its.is_success()
            });
            self.spent.extend(kept.map(|_| (now / DAY, actor, member, false)));
        }
    }

    fn include(&mut self, content: &Content, member: ValidatorId) -> Vec<Outcome> {
        self.header.entries += 1;
        self.header.transfers += content.weight() as u32;
        match &content.action {
            Action::Transfers(_) | Action::Lines(_) => self.run_lines(content),
            Action::Account { account, order } => {
                vec![self.bank.obey(*account, *order).unwrap_or_else(|cause| cause)]
            }
            Action::Member { order, .. } => vec![self.obey(member, order).err().unwrap_or(Outcome::Settled)],
            Action::Upgrade { .. } | Action::Import { .. } => vec![Outcome::Lapsed],
            Action::Rejoin(_) if self.is_resting(member, "rejoin") => vec![Outcome::TooSoon],
            Action::Rejoin(rejoin) => {
                self.rejoins.insert(member, rejoin.nonce);
                vec![Outcome::Settled]
            }
        }
    }

    fn run_lines(&mut self, content: &Content) -> Vec<Outcome> {
        let (mut known, day) = (Vec::from_iter(self.bank.records.keys().copied()), self.header.time.0 / DAY);
        let is_charged = content.name.is_none() && self.epoch.version >= FormatVersion::V5;
        let has_no_name = |party: &AccountId| {
            !self.has_names(Scope::Account(*party), self.bank.accounts[party.0 as usize].member)
                && self.spares.iter().filter(|its| **its == (day, *party)).count()
                    >= self.capacity.names.spare.into()
        };
        self.bank.nameless =
            content.lines().map(LineRef::actor).filter(|its| is_charged && has_no_name(its)).collect();
        let outcomes = self.bank.execute(content);
        for (line, _) in content.lines().zip(&outcomes).filter(|(_, its)| is_charged && its.is_success()) {
            let (Operation::Join(deal) | Operation::Cancel(deal)) = &line.detail.operation else { continue };
            let (party, Account { member, frozen, .. }) =
                (Scope::Account(line.actor()), *self.bank.account(line.actor()));
            match () {
                _ if known.contains(&deal.id()) => {}
                _ if self.has_names(party, member) => self.spent.push((day, party, member, frozen)),
                _ => self.spares.push((day, line.actor())),
            }
            known.push(deal.id());
        }
        outcomes
    }

    fn is_resting(&self, member: ValidatorId, from: &'static str) -> bool {
        self.rests_until.get(&(member, from)).is_some_and(|until| self.header.time.0 < *until)
            || credit_at(&self.credit, (member, from), self.header.time.0) < ration(from).1
    }

    fn held(&mut self, member: ValidatorId, account: AccountId) -> Result<&mut Account, Outcome> {
        let account = self.bank.accounts.get_mut(account.0 as usize).ok_or(Outcome::UnknownAccount)?;
        if account.member == member { Ok(account) } else { Err(Outcome::NotHeld) }
    }

    /// Any outcome but `Settled` is an `Err`.
    fn obey(&mut self, member: ValidatorId, order: &MemberOrder) -> Result<(), Outcome> {
        use MemberOrder::*;
        match *order {
            OpenAccount { key }
            | OpenAccounts { key, .. }
            | RekeyAccount { key, .. }
            | RekeyValidator { key, .. }
                if key == WEAK_KEY =>
            {
                return Err(Outcome::WeakKey);
            }
            OpenAccount { key } | OpenAccounts { key, .. } if self.is_spent(key) => {
                return Err(Outcome::WeakKey);
            }
            OpenAccounts { currency, .. } if usize::from(currency.0) >= self.bank.currencies.len() => {
                return Err(Outcome::UnknownCurrency);
            }
            OpenAccount { key } => return Err(self.bank.open(member, key, CurrencyId(0), 1)),
            OpenAccounts { key, currency, count } => {
                return Err(self.bank.open(member, key, currency, count));
            }
            ImportNames(_) => return Err(Outcome::Lapsed),
            Registry(_) => unreachable!("the workload names no overseer"),
            Activate(_) => unreachable!("the workload activates no version"),
            ChangeMembers(_) | PostContact(_) => unreachable!("the workload keeps its members"),
            SetCurrency(ref approved) => return Err(self.set_currency(member, approved)?),
            _ if *order == MemberOrder::RESUME && self.bank.suspended.contains(member) => {
                self.bank.suspended.remove(member)
            }
            _ if *order == MemberOrder::RESUME => return Err(Outcome::Lapsed),
            FreezeAccount { account, frozen } => self.held(member, account)?.frozen = frozen,
            RekeyAccount { account, key } => self.rekey(member, account, key)?,
            RekeyValidator { key, .. }
                if self.epoch.validators.iter().chain(self.new_keys.values()).any(|k| *k == key) =>
            {
                return Err(Outcome::WeakKey);
            }
            RekeyValidator { .. } if self.is_resting(member, "key") => return Err(Outcome::TooSoon),
            RekeyValidator { key, .. } => drop(self.new_keys.insert(member, key)),
            Switch(ref approved) => self.consider(member, approved)?,
            ChangeOperator(_) | RekeyValidatorAlone { .. } => unreachable!("the workload has no such order"),
        }
        Ok(())
    }

    /// The workload's approvals are all genuine, so it is enough to count them.
    fn count_approvals(&mut self, sender: ValidatorId, approvals: usize) -> Result<(), Outcome> {
        if self.unapproved.contains(&sender) {
            return Err(Outcome::TooSoon);
        }
        if approvals < 3 {
            self.unapproved.push(sender);
            return Err(Outcome::NotApproved);
        }
        self.header.motions += 1;
        Ok(())
    }

    fn set_currency(
        &mut self,
        sender: ValidatorId,
        approved: &Approved<CurrencyMotion>,
    ) -> Result<Outcome, Outcome> {
        let CurrencyMotion { number, currency, ref code, exponent, issuer, key } = approved.motion;
        let (place, known) = (usize::from(currency.0), &self.bank.currencies);
        let clashes = |(its, other): (usize, &Currency)| {
            !other.code.is_empty() && (its == place) != (other.code == *code)
        };
        match () {
            _ if number != self.header.motions => return Err(Outcome::Lapsed),
            _ if place > known.len() => return Err(Outcome::UnknownCurrency),
            _ if known.iter().enumerate().any(clashes) || *code != code.to_uppercase() => {
                return Err(Outcome::WrongCurrency);
            }
            _ if issuer.index() >= self.operators.len() => return Err(Outcome::NotIssuer),
            _ if key == WEAK_KEY => return Err(Outcome::WeakKey),
            _ => self.count_approvals(sender, approved.approvals.len())?,
        }
        let (account, currencies) = (AccountId(self.bank.accounts.len() as u32), &mut self.bank.currencies);
        currencies.resize(currencies.len().max(place + 1), Currency::default());
        currencies[place] =
            Currency { code: code.clone(), exponent, issuer: Some(account), ..currencies[place] };
        Ok(self.bank.open(issuer, key, currency, 1))
    }

    fn consider(&mut self, member: ValidatorId, approved: &ApprovedMotion) -> Result<(), Outcome> {
        let Motion { number, switch, cancel } = &approved.motion;
        let header = &self.header;
        let usable =
            PROTOCOLS.contains(&(&switch.protocol, switch.model)) && switch.protocol != self.epoch.protocol;
        match () {
            _ if *number != header.motions => Err(Outcome::Lapsed),
            _ if *cancel && header.pending_switch.as_ref() != Some(switch) => Err(Outcome::NoSuchSwitch),
            _ if !cancel && header.pending_switch.is_some() => Err(Outcome::SwitchPending),
            _ if !cancel && !usable => Err(Outcome::UnsuitableProtocol),
            _ if !cancel && switch.height <= header.height => Err(Outcome::HeightPassed),
            _ => {
                self.count_approvals(member, approved.approvals.len())?;
                self.header.pending_switch = (!cancel).then(|| switch.clone());
                Ok(())
            }
        }
    }
}
