//! A member's rows for a line are those of its accounts together.

use switchyard_types::*;

fn assert_sum_of_accounts(effects: impl Fn(&dyn Fn(AccountId) -> bool) -> Vec<LineEffect>) {
    let mut of_member = effects(&|_| true);
    of_member.sort_by_key(|effect| effect.posting.account);
    assert_eq!(of_member, Vec::from_iter((0..9).flat_map(|own| effects(&|account| account.0 == own))));
}

#[test]
fn an_account_has_the_same_effects_whoever_else_is_the_holders() {
    use Operation::*;
    let hold = Digest::ZERO;
    let operations = [
        Pay,
        Hold { until: Timestamp(1) },
        Accept { hold, held: 9 },
        Reject { hold, reason: *b"AC01" },
        Release { hold },
    ];
    for to in [1, 4].map(AccountId) {
        let transfer = Transfer { from: AccountId(1), to, amount: 5, reference: String::new() };
        for operation in operations.clone() {
            let line = Line {
                transfer: transfer.clone(),
                detail: LineDetail { operation, ..LineDetail::default() },
            };
            for outcome in (0..u8::MAX).filter_map(|tag| borsh::from_slice::<Outcome>(&[tag]).ok()) {
                assert_sum_of_accounts(|is_own| line.as_ref().effects(outcome, is_own));
            }
        }
    }
}
