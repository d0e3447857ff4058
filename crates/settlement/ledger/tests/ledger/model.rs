//! The rules of docs/ledger.md in the plainest form: whole values in lists, no hashes, copies to go back.

use std::collections::{HashMap, VecDeque};
use std::rc::Rc;

use switchyard_ledger::Capacity;
use switchyard_types::*;

use crate::chain::{PROTOCOLS, WEAK_KEY};

const SECOND: u64 = 1_000_000;
const DAY: u64 = 24 * 3600 * SECOND;

#[derive(Clone)]
struct Use {
    key: (Scope, Lookup),
    content: Content,
    height: Height,
    time: u64,
}

#[derive(Clone, Default)]
struct Memory {
    order: VecDeque<Rc<Use>>,
    newest: HashMap<(Scope, Lookup), Rc<Use>>,
}

impl Memory {
    fn add(&mut self, used: Use) {
        let used = Rc::new(used);
        self.newest.insert(used.key.clone(), used.clone());
        self.order.push_back(used);
    }

    fn forget(&mut self, now: u64, lifetime: u64) {
        for _ in 0..4_000 {
            let Some(old) = self.order.pop_front_if(|used| used.time + lifetime < now) else { break };
            if Rc::ptr_eq(&self.newest[&old.key], &old) {
                self.newest.remove(&old.key);
            }
        }
    }
}

/// A use of the reserve of ids: the second, the member, the scope, and whether it was an order.
type Turn = (u64, ValidatorId, Scope, bool);

#[derive(Clone)]
pub struct Model {
    pub accounts: Vec<Account>,
    /// The open block while one is being made. Its hashes are zero.
    pub header: Header,
    pub epoch: EpochConfig,
    /// The epoch has had its last block.
    pub ended: bool,
    began: u64,
    operators: Vec<PublicKey>,
    capacity: Capacity,
    ids: Memory,
    names: Memory,
    /// Each name that a payer has used: on which day, by whom, at which member, and whether it moved nothing.
    spent: Vec<(u64, Scope, ValidatorId, bool)>,
    rejoins: HashMap<ValidatorId, u128>,
    new_keys: HashMap<ValidatorId, PublicKey>,
    rests_until: HashMap<(ValidatorId, &'static str), u64>,
    unapproved: Vec<ValidatorId>,
    turns: Vec<Turn>,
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

/// Those that spend a name on it: the first, and then the others by number.
fn named_payers(content: &Content) -> Vec<AccountId> {
    let mut payers: Vec<_> =
        content.name.iter().flat_map(|_| content.transfers()).map(|its| its.from).collect();
    let first = payers.first().copied();
    payers.sort_by_key(|payer| (Some(*payer) != first, *payer));
    payers.dedup();
    payers
}

#[derive(Debug, Default, PartialEq)]
pub struct Expected {
    pub headers: Vec<Header>,
    pub fates: Vec<Fate>,
    pub outcomes: Vec<Outcome>,
    pub batches_used: u32,
    pub starts: Vec<BatchStart>,
}

impl Expected {
    pub fn of(execution: &Execution) -> Self {
        let Execution { headers, fates, outcomes, batches_used, starts, .. } = execution.clone();
        let zero = Digest::ZERO;
        let unhashed = |header: Header| {
            let next_epoch = header.next_epoch.map(|next| Box::new(EpochConfig { era: None, ..*next }));
            Header { parent: zero, entries_root: zero, state_root: zero, next_epoch, ..header }
        };
        Self { headers: headers.into_iter().map(unhashed).collect(), fates, outcomes, batches_used, starts }
    }
}

impl Model {
    pub fn new(genesis: &Genesis, capacity: Capacity) -> Self {
        let (ids, names, spent, rejoins, new_keys, rests_until, unapproved) = Default::default();
        Self {
            accounts: genesis.accounts.clone(),
            header: Header { parent: Digest::ZERO, ..genesis.header() },
            epoch: EpochConfig { era: None, ..*genesis.header().next_epoch.unwrap() },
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
            turns: Vec::new(),
            credit: HashMap::new(),
        }
    }

    pub fn find(&self, scope: Scope, lookup: &Lookup) -> Option<Height> {
        let key = (scope, lookup.clone());
        self.ids.newest.get(&key).or(self.names.newest.get(&key)).map(|used| used.height)
    }

    pub fn execute(&mut self, proposal: &Proposal, batches: &[Batch]) -> Expected {
        let mut expected = Expected::default();
        let waiting = self.header.pending_switch.is_some() || self.header.epoch_ending;
        if self.ended || (batches.is_empty() && !waiting) {
            return expected;
        }
        self.unapproved.clear();
        self.open(proposal, 0);
        for batch in batches {
            let entries = expected.fates.iter().filter(|fate| **fate == Fate::Included).count() as u32;
            let (fates, outcomes) = (expected.fates.len() as u32, expected.outcomes.len() as u32);
            expected.starts.push(BatchStart { fates, entries, outcomes });
            for (submission, _) in batch.submissions() {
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
                    let payers = named_payers(&submission.content);
                    let outcomes = self.include(&submission.content, member);
                    if takes_turn {
                        self.turns.push(self.turn(&submission.content, member));
                        let mut room = Use::clone(self.ids.order.back().unwrap());
                        room.key.1 = Lookup::Name { label: String::new(), part: self.turns.len() as u32 };
                        self.ids.add(room);
                    }
                    for payer in payers {
                        let transfers = submission.content.transfers().iter().zip(&outcomes);
                        let idle = transfers
                            .filter(|(transfer, _)| transfer.from == payer)
                            .all(|(_, its)| [Outcome::ZeroAmount, Outcome::Frozen].contains(its));
                        let member = self.accounts[payer.0 as usize].member;
                        self.spent.push((self.header.time.0 / DAY, Scope::Account(payer), member, idle));
                    }
                    expected.outcomes.extend(outcomes);
                }
                expected.fates.push(verdict.err().unwrap_or(Fate::Included));
            }
            expected.batches_used += 1;
        }
        expected.headers.push(self.close(proposal, true));
        expected
    }

    fn open(&mut self, proposal: &Proposal, part: u32) {
        let header = &mut self.header;
        (header.height, header.time) = (header.height.next(), header.time.max(proposal.time));
        (header.epoch, header.sequence, header.part) = (self.epoch.number, proposal.sequence, part);
        (header.entries, header.transfers, header.next_epoch) = (0, 0, None);
        header.protocol = Some(self.epoch.protocol.clone());
        self.ids.forget(header.time.0, 65 * SECOND);
    }

    fn close(&mut self, proposal: &Proposal, last: bool) -> Header {
        let (now, header) = (self.header.time.0, &mut self.header);
        header.epoch_ending = !self.rejoins.is_empty() || !self.new_keys.is_empty();
        let switch = header.pending_switch.take_if(|switch| switch.height.0 == header.height.0 + 1);
        self.ended = switch.is_some() || (last && header.epoch_ending && now >= self.began + 3 * SECOND);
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
        for transfer in submission.content.transfers() {
            if self.accounts.get(transfer.from.0 as usize).ok_or(Fate::UnknownPayer)?.key != submission.key {
                return Err(Fate::Unauthorised);
            }
        }
        let (member, keys) = match &submission.content.action {
            Action::Lines(_) | Action::Account { .. } => unreachable!(),
            Action::Transfers(transfers) => return Ok(self.accounts[transfers[0].from.0 as usize].member),
            Action::Member { member, .. } => (*member, &self.operators),
            Action::Rejoin(rejoin) => (rejoin.validator, &self.epoch.validators),
            Action::Upgrade { validator, .. } => (*validator, &self.epoch.validators),
        };
        if keys.get(member.index()) == Some(&submission.key) { Ok(member) } else { Err(Fate::Unauthorised) }
    }

    fn judge(&self, submission: &Submission) -> Result<ValidatorId, Fate> {
        let (content, now) = (&submission.content, self.header.time.0);
        let (scope, born) = (content.scope(), content.id.time().0);
        let part = |back: u32| {
            let name = content.name.as_ref()?;
            let lookup = Lookup::Name { label: name.label.clone(), part: name.part().checked_sub(back)? };
            self.names.newest.get(&(scope, lookup))
        };
        let earlier = self.ids.newest.get(&(scope, Lookup::Id(content.id))).or(part(0));
        match earlier {
            Some(used) if used.content.name == content.name && used.content.action == content.action => {
                return Err(Fate::Duplicate { first: used.height });
            }
            _ if now > born + 60 * SECOND => return Err(Fate::Late),
            _ if now + 5 * SECOND < born => return Err(Fate::Early),
            _ => {}
        }
        let member = self.owner(submission)?;
        let job = |content: &Content| content.name.as_ref().map(|name| name.job);
        let payers = named_payers(content);
        let taken = payers.iter().skip(1).find_map(|payer| {
            let Name { label, cut: Cut::Part(part), .. } = content.name.clone()? else { return None };
            let used = |part| {
                self.names.newest.get(&(Scope::Account(*payer), Lookup::Name { label: label.clone(), part }))
            };
            used(0).filter(|used| job(&used.content) != job(content)).or(used(part))
        });
        if let Some(used) = earlier.or(taken).or(part(1).filter(|used| job(&used.content) != job(content))) {
            return Err(Fate::Conflict { first: used.height });
        }
        if content.name.as_ref().is_some_and(|name| name.part() > 0) && part(1).is_none() {
            return Err(Fate::OutOfOrder);
        }
        if !payers
            .iter()
            .all(|payer| self.has_names(Scope::Account(*payer), self.accounts[payer.0 as usize].member))
        {
            return Err(if (born + 60 * SECOND) / DAY == now / DAY { Fate::OutOfNames } else { Fate::Full });
        }
        if self.is_crowded() && !self.has_turn(content, member) { Err(Fate::Full) } else { Ok(member) }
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
                Scope::Account(payer) => !self.accounts[payer.0 as usize].frozen && drawn.count() < reserve,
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

    fn include(&mut self, content: &Content, member: ValidatorId) -> Vec<Outcome> {
        let (height, time) = (self.header.height, self.header.time.0);
        let used = |lookup| Use { key: (content.scope(), lookup), content: content.clone(), height, time };
        self.ids.add(used(Lookup::Id(content.id)));
        if let Some(Name { label, cut: Cut::Part(part), .. }) = content.name.clone() {
            self.names.add(used(Lookup::Name { label: label.clone(), part }));
            for payer in named_payers(content).into_iter().skip(1) {
                for part in [0, part] {
                    let key = (Scope::Account(payer), Lookup::Name { label: label.clone(), part });
                    if !self.names.newest.contains_key(&key) {
                        self.names.add(Use { key, content: content.clone(), height, time });
                    }
                }
            }
        }
        self.header.entries += 1;
        self.header.transfers += content.weight() as u32;
        match &content.action {
            Action::Lines(_) | Action::Account { .. } => unreachable!(),
            Action::Transfers(transfers) => transfers.iter().map(|transfer| self.pay(transfer)).collect(),
            Action::Member { order, .. } => vec![self.obey(member, order).err().unwrap_or(Outcome::Settled)],
            Action::Upgrade { .. } => vec![Outcome::Lapsed],
            Action::Rejoin(_) if self.is_resting(member, "rejoin") => vec![Outcome::TooSoon],
            Action::Rejoin(rejoin) => {
                self.rejoins.insert(member, rejoin.nonce);
                vec![Outcome::Settled]
            }
        }
    }

    fn is_resting(&self, member: ValidatorId, from: &'static str) -> bool {
        self.rests_until.get(&(member, from)).is_some_and(|until| self.header.time.0 < *until)
            || credit_at(&self.credit, (member, from), self.header.time.0) < ration(from).1
    }

    fn pay(&mut self, transfer: &Transfer) -> Outcome {
        let (from, to) = (transfer.from.0 as usize, transfer.to.0 as usize);
        match () {
            _ if to >= self.accounts.len() => Outcome::UnknownAccount,
            _ if transfer.amount == 0 => Outcome::ZeroAmount,
            _ if self.accounts[from].frozen || self.accounts[to].frozen => Outcome::Frozen,
            _ if self.accounts[from].balance < transfer.amount => Outcome::InsufficientFunds,
            _ => {
                self.accounts[from].balance -= transfer.amount;
                self.accounts[to].balance += transfer.amount;
                Outcome::Settled
            }
        }
    }

    fn held(&mut self, member: ValidatorId, account: AccountId) -> Result<&mut Account, Outcome> {
        let account = self.accounts.get_mut(account.0 as usize).ok_or(Outcome::UnknownAccount)?;
        if account.member == member { Ok(account) } else { Err(Outcome::NotHeld) }
    }

    /// Any outcome but `Settled` is an `Err`.
    fn obey(&mut self, member: ValidatorId, order: &MemberOrder) -> Result<(), Outcome> {
        use MemberOrder::*;
        match *order {
            MemberOrder::OpenAccounts { .. } | MemberOrder::SetCurrency(_) => {
                return Err(Outcome::UnknownCurrency);
            }
            OpenAccount { key } | RekeyAccount { key, .. } | RekeyValidator { key, .. }
                if key == WEAK_KEY =>
            {
                return Err(Outcome::WeakKey);
            }
            OpenAccount { key } => {
                self.accounts.push(Account::new(member, key, 0));
                return Err(Outcome::Opened(AccountId(self.accounts.len() as u32 - 1)));
            }
            FreezeAccount { account, frozen } => self.held(member, account)?.frozen = frozen,
            RekeyAccount { account, key } => self.held(member, account)?.key = key,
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
    fn consider(&mut self, member: ValidatorId, approved: &ApprovedMotion) -> Result<(), Outcome> {
        let Motion { number, switch, cancel } = &approved.motion;
        let header = &mut self.header;
        let usable =
            PROTOCOLS.contains(&(&switch.protocol, switch.model)) && switch.protocol != self.epoch.protocol;
        match () {
            _ if *number != header.motions => Err(Outcome::Lapsed),
            _ if *cancel && header.pending_switch.as_ref() != Some(switch) => Err(Outcome::NoSuchSwitch),
            _ if !cancel && header.pending_switch.is_some() => Err(Outcome::SwitchPending),
            _ if !cancel && !usable => Err(Outcome::UnsuitableProtocol),
            _ if !cancel && switch.height <= header.height => Err(Outcome::HeightPassed),
            _ if self.unapproved.contains(&member) => Err(Outcome::TooSoon),
            _ if approved.approvals.len() < 3 => {
                self.unapproved.push(member);
                Err(Outcome::NotApproved)
            }
            _ => {
                header.pending_switch = (!cancel).then(|| switch.clone());
                header.motions += 1;
                Ok(())
            }
        }
    }
}
