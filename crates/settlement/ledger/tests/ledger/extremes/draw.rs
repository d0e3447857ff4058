//! Draws submissions in which any field may be extreme. Most fields are ordinary, so that the rules get far enough to
//! meet the extreme ones.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use switchyard_types::limits::*;
use switchyard_types::*;

use crate::chain::*;

pub struct Draw {
    pub random: ChaCha8Rng,
    pub chain: Chain,
    /// Later submissions refer to these.
    pub included: Vec<Submission>,
    /// The lines that have placed a hold or joined a deal, with its id.
    pub held: Vec<(Digest, Line)>,
    pub pieces: Vec<ImportPiece>,
}

impl Draw {
    pub fn one_in(&mut self, times: u32) -> bool {
        self.random.random_ratio(1, times)
    }

    fn pick<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.random).unwrap().clone()
    }

    fn mostly<T: Clone>(&mut self, usual: T, extremes: &[T]) -> T {
        if self.one_in(6) { self.pick(extremes) } else { usual }
    }

    /// Cut to a narrower type, the extremes are still extremes.
    pub fn number(&mut self, usual: u64) -> u64 {
        let power = 1_u128 << self.pick(&[0, 7, 8, 15, 16, 29, 31, 32, 48, 63, 64, 64]);
        self.mostly(usual, &[power - 1, power - 1, power.saturating_sub(2), power].map(|edge| edge as u64))
    }

    pub fn account(&mut self) -> AccountId {
        let (count, few) = (u64::from(self.chain.ledger.accounts()), self.pick(&[0, 0, 1, 2, 3, 6, 16]));
        let usual = self.mostly(few, &[count - 1, count]);
        AccountId(self.number(usual) as u32)
    }

    fn member(&mut self) -> ValidatorId {
        let usual = self.random.random_range(0..=MEMBERS);
        ValidatorId(self.number(usual.into()) as u16)
    }

    fn time(&mut self) -> Timestamp {
        let now = self.chain.now;
        let edges = [Timestamp(now.0 - 1), now, now + HOLD_LIFE_MAX];
        let usual = self.mostly(now + ID_EARLY_MAX, &edges);
        Timestamp(self.number(usual.0))
    }

    fn amount(&mut self, payer: AccountId) -> u64 {
        let Some(Account { balance, currency, .. }) = self.chain.ledger.account(payer) else {
            return u64::MAX;
        };
        let room = u64::MAX - self.chain.currencies()[usize::from(currency.0)].supply;
        let usual = self.pick(&[1, 1, 7, balance / 2, balance, room]);
        self.number(usual)
    }

    fn deal(&mut self, payer: AccountId, payee: AccountId, amount: u64) -> Deal {
        let bystanders = self.mostly(0, &[1, 3, DEAL_PARTIES_MAX as u32]);
        let accounts: std::collections::BTreeSet<_> =
            (0..bystanders).map(AccountId).chain([payer, payee]).collect();
        let net =
            |account| i128::from(amount) * (i128::from(account == payee) - i128::from(account == payer));
        let parties = accounts.into_iter().map(|account| Party { account, net: net(account) }).collect();
        Deal { nonce: [self.pick(&[0, 255]); 16], until: self.time(), parties }
    }

    fn first_move(&mut self, from: AccountId) -> Line {
        let (to, amount, hold) = (self.account(), self.amount(from), Digest([self.pick(&[0, 255]); 32]));
        let (operation, from, to) = match self.random.random_range(0..12) {
            0 => return cancel(&self.deal(from, to, amount), from.0),
            1 | 2 => return join(&self.deal(from, to, amount), from.0),
            3 | 4 => (Operation::Hold { until: self.time() }, from, to),
            5 => (Operation::Accept { hold, held: self.number(amount) }, to, from),
            6 => (Operation::Reject { hold, reason: *b"ZZ99" }, to, from),
            7 | 8 => (Operation::Issue, from, to),
            9 => (Operation::Redeem, from, from),
            _ => (Operation::Pay, from, to),
        };
        Line::new(operation, transfer(from.0, to.0, amount))
    }

    fn answer(&mut self) -> Option<Line> {
        let recent = &self.held[self.held.len().saturating_sub(4)..];
        let (hold, Line { transfer, detail }) = recent.choose(&mut self.random)?.clone();
        let held = transfer.amount;
        Some(match detail.operation {
            Operation::Join(deal) if self.one_in(4) => cancel(&deal, self.pick(&deal.parties).account.0),
            Operation::Join(deal) => join(&deal, self.pick(&deal.parties).account.0),
            _ if self.one_in(3) => Line::new(Operation::Reject { hold, reason: *b"0000" }, transfer),
            _ => Line::new(
                Operation::Accept { hold, held },
                Transfer { amount: self.number(held), ..transfer },
            ),
        })
    }

    fn lines(&mut self) -> Vec<Line> {
        let mut lines = Vec::from_iter(self.answer().filter(|_| self.one_in(3)));
        let actor = lines.first().map_or(self.account(), |line| line.as_ref().actor());
        while lines.is_empty() || self.one_in(2) {
            let again = lines.last().filter(|_| self.one_in(5)).cloned();
            lines.push(again.unwrap_or_else(|| self.first_move(actor)));
        }
        for (after, Line { transfer, detail }) in lines.iter_mut().rev().enumerate() {
            transfer.reference = "\0".repeat(self.mostly(0, &[REFERENCE_BYTES_MAX]));
            detail.linked = after > 0 && self.one_in(2);
            detail.tag = self.mostly(None, &[Some([0; 16]), Some([255; 16])]);
            detail.digest = self.mostly(None, &[Some(Digest::ZERO)]);
            detail.is_return = detail.tag.is_some() && self.one_in(2);
        }
        lines
    }

    pub fn imported_name(&mut self) -> ImportedName {
        let (key, job) = (self.random.random(), [self.pick(&[0, 255]); 8]);
        let in_use = switchyard_ledger::name_key(Scope::Account(self.account()), "0", self.number(0) as u32);
        let key = self.mostly(key, &[[0; 14], [255; 14], in_use]);
        ImportedName { key, height: Height(self.number(1)), time: self.time(), job, contents: job }
    }

    fn root(&mut self) -> Digest {
        self.mostly(self.pieces[0].hash(), &[Digest::ZERO, Digest([255; 32])])
    }

    fn approved<M: Approvable>(&mut self, motion: M) -> Box<Approved<M>> {
        let approvers = self.mostly(3, &[0, 2, MEMBERS]);
        let mut approved = self.chain.approved(motion, approvers);
        if let Some((last, _)) = approved.approvals.last_mut() {
            last.0 = self.number(last.0.into()) as u16;
        }
        approved
    }

    fn member_order(&mut self) -> MemberOrder {
        let usual = key(self.random.random());
        let key = self.mostly(usual, &[WEAK_KEY, PublicKey([255; 32])]);
        let &Header { motions, height, .. } = self.chain.ledger.certified();
        let (account, member, number) = (self.account(), self.member(), self.number(motions));
        let (currency, code) = self.pick(&[(0, "EUR"), (1, "USD"), (2, "CHF"), (2, ""), (3, "€")]);
        let currency = CurrencyId(self.number(currency) as u8);
        match self.random.random_range(0..10) {
            0 => MemberOrder::OpenAccount { key },
            1 => MemberOrder::FreezeAccount { account, frozen: self.one_in(4) },
            2 => MemberOrder::RekeyAccount { account, key },
            3 => rekey_validator(key),
            4 => rekey_validator(key).twin().unwrap(),
            5 => {
                let switch = switch(self.pick(&["raft", "pbft", "", "\0"]), self.number(height.0 + 4));
                let motion = Motion { number, switch, cancel: self.one_in(6) };
                MemberOrder::Switch(self.approved(motion))
            }
            6 => {
                // The first three members approve the motions, with their founding keys.
                let member = member.max(ValidatorId(3));
                MemberOrder::ChangeOperator(self.approved(OperatorChange { number, member, key }))
            }
            7 => MemberOrder::OpenAccounts { key, currency, count: self.number(2) as u32 },
            8 => {
                let (code, exponent) = (code.into(), self.number(2) as u8);
                MemberOrder::SetCurrency(self.approved(CurrencyMotion {
                    number,
                    currency,
                    code,
                    exponent,
                    issuer: member,
                    key,
                }))
            }
            _ => {
                let gap = HistoryGap { first: Height(self.number(1)), last: Height(self.number(1)) };
                let motion = ImportMotion { number, root: self.root(), gap: self.pick(&[None, Some(gap)]) };
                MemberOrder::ImportNames(self.approved(motion))
            }
        }
    }

    fn action(&mut self) -> Action {
        let (account, member) = (self.account(), self.member());
        match self.random.random_range(0..24) {
            0 => Action::Rejoin(Rejoin { validator: member, nonce: self.pick(&[0, u128::MAX]) }),
            1 => {
                let version = self.pick(&[FormatVersion::V1, FormatVersion::V2, FormatVersion::V3]);
                Action::Upgrade { validator: member, version }
            }
            2 => Action::Account { account, order: AccountOrder::RaiseFence { number: self.number(1) } },
            3 => Action::Account { account, order: AccountOrder::ResumeCurrency },
            4 => Action::Import { member, step: ImportStep::Vouch { root: self.root() } },
            5 => {
                let piece = self.pieces.choose(&mut self.random).unwrap().clone();
                Action::Import { member, step: ImportStep::Piece(piece) }
            }
            6 | 7 => {
                let transfer = transfer(account.0, self.account().0, self.amount(account));
                Action::Transfers(vec![transfer; self.mostly(1, &[2, 3, SUBMISSION_TRANSFERS_MAX])])
            }
            8..13 => Action::Member { member, order: self.member_order() },
            _ => Action::Lines(self.lines()),
        }
    }

    fn signer(&mut self, action: &Action) -> PublicKey {
        let members = &self.chain.genesis.members;
        let owner = match (action.scope(), action) {
            (Scope::Account(id), _) => self.chain.ledger.account(id).map(|account| account.key),
            (Scope::Member(id), Action::Member { .. }) => members.get(id.index()).map(|its| its.operator_key),
            (Scope::Member(id), _) => members.get(id.index()).map(|its| its.validator_key),
        };
        let others = [WEAK_KEY, key(0), members[0].operator_key, members[0].validator_key];
        self.mostly(owner.unwrap_or(key(0)), &others)
    }

    fn name(&mut self, action: &Action) -> Name {
        let offset = |(_, lines): (Scope, u32)| {
            let first = (self.number(0) as u32).min(u32::MAX - lines);
            Offset { first, total: self.pick(&[first + lines, u32::MAX]) }
        };
        let cut = Cut::Offsets(action.actors().into_iter().map(offset).collect());
        let unused = self.random.random::<u32>().to_string();
        let label = self.mostly(unused, &["0".into(), "\0".repeat(NAME_BYTES_MAX)]);
        Name { label, job: [self.pick(&[0, 255]); 16], cut }
    }

    /// It may be beyond the limits.
    pub fn submission(&mut self) -> Submission {
        let earlier = self.included.choose(&mut self.random).map(|earlier| earlier.content.clone());
        let (action, name) = match earlier.clone().filter(|_| self.one_in(8)) {
            Some(Content { action, mut name, .. }) => {
                if let Some(Name { cut: Cut::Offsets(offsets), .. }) = &mut name {
                    offsets
                        .iter_mut()
                        .zip(action.actors())
                        .for_each(|(offset, (_, lines))| offset.first += lines);
                }
                (action, name)
            }
            None => {
                let action = self.action();
                let name = self.one_in(2).then(|| self.name(&action));
                (action, name)
            }
        };
        let key = self.signer(&action);
        let mut submission = self.chain.submission(key, action);
        let (content, ids) = (&mut submission.content, [SubmissionId([0; 16]), SubmissionId([255; 16])]);
        let scopes = [Scope::Account(self.account()), Scope::Member(self.member())];
        let unknown = After { scope: self.pick(&scopes), id: self.pick(&ids) };
        let known = earlier.map_or(unknown, |earlier| After { scope: earlier.scope(), id: earlier.id });
        let (time, fence) = (self.time(), self.number(1));
        content.name = name;
        content.id =
            self.mostly(content.id, &[ids[0], ids[1], known.id, SubmissionId::new(time, &[255; 10])]);
        content.terms.after = self.mostly(None, &[Some(known), Some(unknown)]);
        content.terms.not_after = self.mostly(None, &[Some(time), Some(Timestamp(u64::MAX))]);
        content.terms.fence = self.mostly(None, &[Some(fence), Some(u64::MAX)]);
        if self.one_in(30) {
            content.terms.generation = self.pick(&[None, Some(GenerationMark([0; 8]))]);
        }
        submission
    }
}
