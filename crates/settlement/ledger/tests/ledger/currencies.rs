//! Currencies, their issuers, and what a rollback does to them.

use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

fn run_named(chain: &mut Chain, operation: Operation, transfer: Transfer) -> Outcome {
    let label = format!("job {}", chain.ledger.certified().height);
    let submission = named(chain.lines(&[Line::new(operation, transfer)]), &label, 0, 0);
    chain.outcome(&submission)
}

pub fn set_currency(chain: &mut Chain, currency: u8, code: &str, exponent: u8) -> Outcome {
    let (number, key) = (chain.ledger.certified().motions, key(chain.ledger.accounts()));
    let motion = CurrencyMotion {
        number,
        currency: CurrencyId(currency),
        code: code.into(),
        exponent,
        issuer: ValidatorId(2),
        key,
    };
    chain.obey(0, MemberOrder::SetCurrency(chain.approved(motion, 3)))
}

#[test]
fn only_the_issuer_changes_a_supply_which_fits_64_bits() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let room = u64::MAX - 6 * OPENING_BALANCE;
    let issues = [(1, 2, 5), (0, 7, 5), (0, 2, room + 1), (0, 0, room), (6, 7, 5)];
    let outcomes =
        issues.map(|(from, to, amount)| run_named(&mut chain, Operation::Issue, transfer(from, to, amount)));
    assert_eq!(outcomes, [NotIssuer, WrongCurrency, SupplyFull, Settled, Settled]);
    let outcomes =
        [1, 6, 0].map(|from| run_named(&mut chain, Operation::Redeem, transfer(from, from, room + 9)));
    assert_eq!(outcomes, [NotIssuer, InsufficientFunds, Settled]);
    let supplies: Vec<_> = chain.currencies().iter().map(|currency| currency.supply).collect();
    assert_eq!(supplies, [6 * OPENING_BALANCE - 9, 2 * OPENING_BALANCE + 5]);
    assert_eq!(chain.run(transfer(1, 7, 5).into()), WrongCurrency);
}

#[test]
fn a_motion_names_a_currency_once_and_can_replace_its_issuer() {
    let mut chain = Chain::new(4);
    assert_eq!(chain.currencies(), [Currency { supply: 4 * OPENING_BALANCE, ..Currency::default() }]);
    assert_eq!(set_currency(&mut chain, 0, "EUR", 2), Opened(AccountId(4)));
    let refused = [(0, "USD", 2), (0, "EUR", 3), (1, "EUR", 2), (1, "USD", 19), (2, "USD", 2)];
    let outcomes = refused.map(|(number, code, exponent)| set_currency(&mut chain, number, code, exponent));
    assert_eq!(outcomes, [WrongCurrency, WrongCurrency, WrongCurrency, WrongCurrency, UnknownCurrency]);
    assert_eq!(set_currency(&mut chain, 0, "EUR", 2), Opened(AccountId(5)));
    assert_eq!(
        [4, 5].map(|from| run_named(&mut chain, Operation::Issue, transfer(from, 1, 5))),
        [NotIssuer, Settled]
    );
}

#[test]
fn money_whose_redemption_a_rollback_undid_waits_for_the_issuer() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let redeem = chain.lines(&[Line::new(Operation::Redeem, transfer(0, 0, 500))]);
    assert!(redeem.content.check_limits().is_err(), "it needs a name");
    let lost = [chain.pay(1, 0, 500), named(redeem, "cash", 0, 0)];
    assert_eq!(chain.execute(&[&lost]).execution.outcomes, [Settled; 2]);
    chain.accept_loss(0);
    let spendings =
        [transfer(1, 2, 500).into(), hold(1, 2, 500, chain.in_seconds(10)), transfer(7, 6, 5).into()];
    assert_eq!(spendings.clone().map(|line| chain.run(line)), [Paused; 3]);
    assert_eq!(run_named(&mut chain, Operation::Redeem, transfer(0, 0, 500)), Settled);
    assert_eq!(
        [1, 0].map(|account| chain.account_order(account, AccountOrder::ResumeCurrency)),
        [NotIssuer, Settled]
    );
    assert_eq!(spendings.map(|line| chain.run(line)), [Settled, Held, Paused]);
}

#[test]
fn a_pause_uses_up_no_name() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    chain.accept_loss(0);
    let until = chain.in_seconds(30);
    let parties = [(1, -5), (2, 5), (6, -1), (7, 1)].map(|(id, net)| Party { account: AccountId(id), net });
    let deal = Deal { nonce: [0; 16], until, parties: parties.into() };
    let all = [("pay", transfer(1, 2, 5).into()), ("hold", hold(1, 2, 5, until)), ("join", join(&deal, 1))]
        .map(|(label, line)| named(chain.lines(&[line]), label, 0, 0));
    assert_eq!(chain.settle(&all).fates, [Fate::Paused; 3]);
    assert_eq!(chain.account_order(0, AccountOrder::ResumeCurrency), Settled);
    assert_eq!(chain.settle(&all).outcomes, [Settled, Held]);
    assert_eq!(chain.account_order(6, AccountOrder::ResumeCurrency), Settled);
    assert_eq!(chain.outcome(&all[2]), Held);
}

#[test]
fn a_rollback_pauses_no_currency_that_nobody_could_resume_and_retires_a_whole_bulk_of_numbers() {
    let mut chain = Chain::new(4);
    let bulk =
        MemberOrder::OpenAccounts { key: key(1), currency: CurrencyId(0), count: limits::OPENED_AT_ONCE_MAX };
    let lost = [(); 3].map(|()| chain.order(1, bulk.clone()));
    chain.execute(&[&lost]);
    let next = chain.ledger.accounts_executed();
    assert_eq!(next, 4 + 3 * limits::OPENED_AT_ONCE_MAX);
    chain.accept_loss(next);
    assert_eq!([2, next - 1].map(|to| chain.run(transfer(1, to, 5).into())), [Settled, Frozen]);
    assert_eq!((chain.account(next - 1), chain.obey(1, bulk)), (Account::RETIRED, Opened(AccountId(next))));
}

/// Without a name, a rerun after a rollback could not tell whether the rollback had kept it.
#[test]
fn issuing_and_redeeming_need_a_name() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    for operation in [Operation::Issue, Operation::Redeem] {
        let unnamed = chain.lines(&[Line::new(operation, transfer(0, 0, 5))]);
        assert!(unnamed.content.check_limits().is_err());
        assert!(named(unnamed, "funding", 0, 0).content.check_limits().is_ok());
    }
}
