//! Customers that use holds, deals, linked lines, issuing, deadlines and fences. They share a few accounts and move large
//! amounts, so that they get in each other's way.

mod teller;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_client::{Hold, HoldAnswer, Job, now};
use switchyard_types::{
    AccountId, Action, After, Deal, Line, MemberOrder, Operation, Party, Submission, Terms, TestKey,
    Timestamp, Transfer,
};
pub use teller::Teller;
use tokio::time::sleep;

use crate::scene::Scene;

/// The currencies of a network for these customers.
pub const CURRENCIES: [&str; 2] = ["EUR", "USD"];
/// How many keys the customers share in each currency.
const KEYS: u32 = 8;
/// The life of a hold or deal that is meant to be answered in time.
const AMPLE: Duration = Duration::from_secs(8);
/// The life of one whose deadline matters.
const BRIEF: Duration = Duration::from_millis(1200);
/// How far before a deadline a race with it may begin.
const RACE: Duration = Duration::from_millis(60);
/// By this long after its deadline, the ledger has forgotten a hold or a deal.
const FORGOTTEN: Duration = Duration::from_secs(66);
const POLL: Duration = Duration::from_millis(100);
const REASON: [u8; 4] = *b"AC04";

/// Starts `rate` customers a second until the load is over, and waits for them all.
pub async fn send(scene: Arc<Scene>, seed: u64, rate: u32) {
    let (mut rng, mut serials) = (ChaCha8Rng::seed_from_u64(seed), 0..);
    let begin = || {
        let (scene, teller, rng) = (scene.clone(), Teller(scene.clone()), ChaCha8Rng::from_rng(&mut rng));
        Customer { scene, teller, rng }.run(serials.next().expect("the range has no end"))
    };
    super::repeat(&scene, Duration::from_secs(1) / rate, begin).await;
}

fn transfer(from: AccountId, to: AccountId, amount: u64) -> Transfer {
    Transfer { from, to, amount, reference: String::new() }
}

/// Names are used for good, so those of two drills against one network must differ whatever the seed.
fn new_label() -> String {
    format!("{:016x}", rand::random::<u64>())
}

fn acceptance(hold: Hold) -> Line {
    Line::new(
        Operation::Accept { hold: hold.id, held: hold.amount },
        transfer(hold.payer, hold.payee, hold.amount),
    )
}

fn rejection(hold: Hold) -> Line {
    Line::new(Operation::Reject { hold: hold.id, reason: REASON }, acceptance(hold).transfer)
}

fn joining(deal: &Deal, party: AccountId) -> Line {
    let debit = deal.party(party).map_or(0, Party::debit);
    Line::new(Operation::Join(deal.clone().into()), transfer(party, party, debit))
}

fn cancelling(deal: &Deal, party: AccountId) -> Line {
    Line::new(Operation::Cancel(deal.clone().into()), transfer(party, party, 0))
}

struct Customer {
    scene: Arc<Scene>,
    teller: Teller,
    rng: ChaCha8Rng,
}

impl Customer {
    /// The kinds take turns, so that a short drill has them all. One gives up where it cannot go on.
    async fn run(mut self, serial: u64) {
        match serial % 18 {
            0..4 => self.hold_and_answer().await,
            4 => self.race_answers().await,
            5 => self.race_a_holds_deadline().await,
            6 => self.abandon_a_hold().await,
            7..9 => self.complete_a_deal().await,
            9 => self.race_a_cancellation().await,
            10 => self.race_a_deals_deadline().await,
            11 => self.pay_linked_lines().await,
            12 => self.issue_and_redeem().await,
            13 => self.race_a_payments_deadline().await,
            14 => self.race_a_fence().await,
            15 => self.pay_a_list_twice_at_once().await,
            16 => self.send_out_of_order().await,
            _ => self.freeze_and_thaw().await,
        };
    }

    /// Each call is made twice, as after a crash.
    async fn hold_and_answer(&mut self) -> Option<()> {
        let (label, payment) = (new_label(), self.payment());
        self.teller.place(&label, &payment, now() + AMPLE).await;
        let hold = self.teller.place(&label, &payment, now() + AMPLE).await?;
        self.teller.read_accounts(&[hold.payer, hold.payee]).await;
        let answer = self.any_answer(hold);
        self.teller.answer(hold, answer, self.rng.random()).await;
        self.teller.answer(hold, answer, self.rng.random()).await;
        self.revisit_hold(hold).await
    }

    async fn race_answers(&mut self) -> Option<()> {
        let hold = self.place(AMPLE).await?;
        let line = if self.rng.random() { acceptance(hold) } else { rejection(hold) };
        let (linked, answer) = (self.linked_to_a_payment(line), self.any_answer(hold));
        tokio::join!(
            self.teller.pay(&linked),
            self.teller.answer(hold, answer, true),
            self.send_bare(acceptance(hold)),
            self.send_bare(rejection(hold)),
        );
        self.revisit_hold(hold).await
    }

    async fn race_a_holds_deadline(&mut self) -> Option<()> {
        let hold = self.place(BRIEF).await?;
        self.approach(hold.until).await?;
        let answer = self.any_answer(hold);
        tokio::join!(self.teller.answer(hold, answer, true), self.teller.read_hold(hold.id));
        self.revisit_hold(hold).await
    }

    async fn abandon_a_hold(&mut self) -> Option<()> {
        let hold = self.place(BRIEF).await?;
        self.teller.read_hold(hold.id).await;
        self.wait_until(hold.until + RACE).await?;
        self.teller.answer(hold, HoldAnswer::Accept(None), true).await;
        self.revisit_hold(hold).await
    }

    /// Reads the hold now, and in a long drill answers it again once its end has moved to the book of names.
    async fn revisit_hold(&mut self, hold: Hold) -> Option<()> {
        self.teller.read_hold(hold.id).await;
        self.wait_until(hold.until + FORGOTTEN).await?;
        self.teller.answer(hold, HoldAnswer::Accept(None), self.rng.random()).await;
        self.teller.read_hold(hold.id).await;
        Some(())
    }

    /// Every party joins twice at once.
    async fn complete_a_deal(&mut self) -> Option<()> {
        let (deal, parties) = self.deal(AMPLE);
        self.join(&deal, &parties.repeat(2)).await;
        self.revisit_deal(&deal).await
    }

    async fn race_a_cancellation(&mut self) -> Option<()> {
        let (deal, parties) = self.deal(AMPLE);
        let (last, other) = (parties[0], parties[1]);
        self.join(&deal, &parties[1..]).await;
        self.teller.read_deal(&deal).await;
        let mut lines = [joining(&deal, last), cancelling(&deal, other)];
        lines.shuffle(&mut self.rng);
        let [first, second] = lines;
        let linked = self.linked_to_a_payment(first);
        tokio::join!(
            self.teller.pay(&linked),
            self.send_bare(second),
            self.teller.act(&deal, last, true),
            self.teller.act(&deal, other, false),
        );
        self.revisit_deal(&deal).await
    }

    async fn race_a_deals_deadline(&mut self) -> Option<()> {
        let (deal, parties) = self.deal(BRIEF);
        self.join(&deal, &parties[1..]).await;
        self.approach(deal.until).await?;
        tokio::join!(self.send_bare(joining(&deal, parties[0])), self.teller.read_deal(&deal));
        self.teller.act(&deal, parties[0], true).await;
        self.revisit_deal(&deal).await
    }

    /// Reads the deal now, and in a long drill tries to complete it again once the ledger has forgotten it.
    async fn revisit_deal(&mut self, deal: &Deal) -> Option<()> {
        self.teller.read_deal(deal).await;
        self.wait_until(deal.until + FORGOTTEN).await?;
        for party in &deal.parties {
            self.send_bare(joining(deal, party.account)).await;
        }
        self.teller.read_deal(deal).await;
        Some(())
    }

    async fn pay_linked_lines(&mut self) -> Option<()> {
        let payer = self.payment().from;
        let mut lines: Vec<Line> =
            (0..self.rng.random_range(2..8)).map(|_| self.payment_by(payer).into()).collect();
        for line in lines.iter_mut().rev().skip(1) {
            line.detail.linked = self.rng.random_bool(0.7);
            if self.rng.random_bool(0.3) {
                line.detail.operation = Operation::Hold { until: now() + BRIEF };
            }
        }
        let job = Job::new(new_label(), lines);
        tokio::join!(self.teller.pay(&job), self.teller.pay(&job));
        Some(())
    }

    async fn issue_and_redeem(&mut self) -> Option<()> {
        self.teller.resume_currencies().await;
        let currency = self.currency();
        let issuer = self.scene.client.network().genesis.currencies[currency as usize].issuer?;
        let from = if self.rng.random_bool(0.9) { issuer } else { self.account_in(currency) };
        let issue = Line::new(Operation::Issue, self.payment_by(from));
        let redeem = Line::new(Operation::Redeem, transfer(from, from, self.amount()));
        for line in [issue, redeem] {
            let job = if self.rng.random() {
                self.linked_to_a_payment(line)
            } else {
                Job::new(new_label(), [line])
            };
            tokio::join!(self.teller.pay(&job), self.teller.pay(&job));
        }
        self.teller.resume_currencies().await;
        Some(())
    }

    async fn race_a_payments_deadline(&mut self) -> Option<()> {
        let job = Job::new(new_label(), [self.payment()]);
        self.teller
            .pay(&job.not_after(now() + RACE.mul_f64(self.rng.random::<f64>().powi(3))))
            .await
            .map(drop)
    }

    /// A service pays while two successors take over, one of them through another account of its key.
    async fn race_a_fence(&mut self) -> Option<()> {
        let payment = self.payment();
        let (account, twin) = (payment.from, self.twin(payment.from));
        let fence = self.teller.raise_fence(account).await?;
        let job = || Job::new(new_label(), [payment.clone()]).fence(fence);
        let (racing, late) = (job(), job());
        tokio::join!(
            self.teller.pay(&racing),
            self.teller.raise_fence(account),
            self.teller.raise_fence(twin)
        );
        self.teller.pay(&late).await;
        self.teller.read_accounts(&[account, twin]).await;
        Some(())
    }

    async fn pay_a_list_twice_at_once(&mut self) -> Option<()> {
        let job = Job::new(new_label(), Vec::from_iter((0..6).map(|_| self.payment())));
        tokio::join!(self.teller.pay_list(&job), self.teller.pay_list(&job));
        Some(())
    }

    /// Sends a payment a moment before the one that it must follow.
    async fn send_out_of_order(&mut self) -> Option<()> {
        let (terms, payments) = (self.scene.client.terms(), [self.payment(), self.payment()]);
        let [first, second] = payments.map(Line::from);
        let first = self.sign(terms, first);
        let after = Some(After { scope: first.content.scope(), id: first.content.id });
        let second = self.sign(Terms { after, ..terms }, second);
        let send_first = async {
            sleep(RACE).await;
            self.scene.submit_at(self.scene.target(), &first).await
        };
        tokio::join!(self.scene.submit_at(self.scene.target(), &second), send_first);
        Some(())
    }

    /// It is always the same account, so that a thaw which a rollback has undone is soon given again.
    async fn freeze_and_thaw(&mut self) -> Option<()> {
        let account = AccountId(1);
        let member = switchyard_harness::holder(self.scene.committee(), account);
        for frozen in [true, false] {
            let order = Action::Member { member, order: MemberOrder::FreezeAccount { account, frozen } };
            self.teller.pay(&Job::of(new_label(), order)).await;
            sleep(POLL).await;
        }
        Some(())
    }

    async fn place(&mut self, life: Duration) -> Option<Hold> {
        let payment = self.payment();
        self.teller.place(&new_label(), &payment, now() + life).await
    }

    async fn join(&self, deal: &Deal, parties: &[AccountId]) {
        join_all(Vec::from_iter(parties.iter().map(|party| self.teller.act(deal, *party, true)))).await;
    }

    /// Sends a line without a name to one validator, where the client's calls would first look whether it can succeed.
    async fn send_bare(&self, line: Line) {
        self.scene.submit_at(self.scene.target(), &self.sign(self.scene.client.terms(), line)).await;
    }

    fn sign(&self, terms: Terms, line: Line) -> Submission {
        let key = self.scene.test.key(TestKey::Account(line.as_ref().actor()));
        self.scene.client.sign_under(terms, &key, None, Action::of_lines(vec![line]))
    }

    /// Waits until just before `deadline`, or sometimes just after it.
    async fn approach(&mut self, deadline: Timestamp) -> Option<()> {
        let race = RACE.as_micros() as u64;
        let moment = Timestamp(deadline.0 - race + self.rng.random_range(0..race * 3 / 2));
        self.wait_until(moment).await
    }

    /// None if the load is over first.
    async fn wait_until(&self, time: Timestamp) -> Option<()> {
        while now() < time {
            self.scene.is_loading().then_some(())?;
            sleep(POLL.min(time - now())).await;
        }
        Some(())
    }

    fn any_answer(&mut self, hold: Hold) -> HoldAnswer {
        match self.rng.random_range(0..3) {
            0 => HoldAnswer::Accept(None),
            1 => HoldAnswer::Accept(Some(self.rng.random_range(1..=hold.amount))),
            _ => HoldAnswer::Reject(REASON),
        }
    }

    /// Half the time the payment is an overdraft, so the ledger must undo `line`.
    fn linked_to_a_payment(&mut self, mut line: Line) -> Job {
        let mut payment = self.payment_by(self.twin(line.as_ref().actor()));
        if self.rng.random() {
            payment.amount = u64::MAX;
        }
        line.detail.linked = true;
        Job::new(new_label(), [line, payment.into()])
    }

    /// Nets a few payments. It also gives the parties that exist, in any order.
    fn deal(&mut self, life: Duration) -> (Deal, Vec<AccountId>) {
        let (mut nets, size) = (BTreeMap::<_, i128>::new(), self.rng.random_range(2..6));
        let existing = ..AccountId(self.scene.test.accounts);
        while nets.range(existing).count() < size {
            let Transfer { from, to, amount, .. } = self.payment();
            *nets.entry(from).or_default() -= i128::from(amount);
            *nets.entry(to).or_default() += i128::from(amount);
        }
        let mut accounts: Vec<_> = nets.range(existing).map(|(account, _)| *account).collect();
        accounts.shuffle(&mut self.rng);
        let parties = nets.into_iter().map(|(account, net)| Party { account, net }).collect();
        (Deal { nonce: rand::random(), until: now() + life, parties }, accounts)
    }

    fn payment(&mut self) -> Transfer {
        let currency = self.currency();
        let payer = self.account_in(currency);
        self.payment_by(payer)
    }

    /// A few are of zero, or go to another currency or to no account.
    fn payment_by(&mut self, payer: AccountId) -> Transfer {
        let currency = payer.0 / self.members() % self.currencies();
        let (payee, amount) = (self.account_in(currency), self.amount());
        match self.rng.random_range(0..60) {
            0 => transfer(payer, payee, 0),
            1 => transfer(payer, self.account_in((currency + 1) % self.currencies()), amount),
            2 => transfer(payer, AccountId(self.scene.test.accounts), amount),
            _ => transfer(payer, payee, amount),
        }
    }

    fn amount(&mut self) -> u64 {
        self.rng.random_range(1..=self.scene.test.opening_balance.div_ceil(8))
    }

    fn currency(&mut self) -> u32 {
        self.rng.random_range(0..self.currencies())
    }

    /// A test network deals out its currencies in rows of one account for each member.
    fn account_in(&mut self, currency: u32) -> AccountId {
        let (nth, members) = (self.rng.random_range(0..KEYS), self.members());
        let account = AccountId((nth / members * self.currencies() + currency) * members + nth % members);
        if self.rng.random() { self.twin(account) } else { account }
    }

    /// The next account with the same key, which is `account` itself where no keys are shared.
    fn twin(&self, account: AccountId) -> AccountId {
        let (keys, accounts) = (self.scene.test.key_count(), self.scene.test.accounts);
        AccountId(if account.0 + keys < accounts.min(2 * keys) { account.0 + keys } else { account.0 % keys })
    }

    fn members(&self) -> u32 {
        self.scene.committee().size() as u32
    }

    fn currencies(&self) -> u32 {
        self.scene.client.network().genesis.currencies.len() as u32
    }
}

/// How many keys a network needs so that the customers' accounts come in pairs with one key and one currency.
/// None if it has too few accounts.
pub fn key_count(members: u32, accounts: u32) -> Option<std::num::NonZeroU32> {
    let row = members * CURRENCIES.len() as u32;
    let rows = accounts / 2 / row;
    std::num::NonZeroU32::new(rows * row).filter(|_| rows * members >= KEYS)
}
