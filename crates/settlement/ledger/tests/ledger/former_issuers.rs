//! The names of issuers from before version 4, which bind their successors from version 5 on.

use switchyard_types::Fate::{HistoryUnknown, Included, Overtaken};
use switchyard_types::Outcome::Opened;
use switchyard_types::*;

use crate::chain::*;
use crate::currencies::set_currency;
use crate::version_4::{activate_version, issue, shelve, whole};

fn appoint(chain: &mut Chain, expected: u32) {
    assert_eq!(set_currency(chain, 0, "EUR", 2), Opened(AccountId(expected)));
}

fn list(chain: &mut Chain, label: &str, issuer: u32, formers: &[u32]) {
    let lines = Vec::from_iter(
        formers.iter().map(|former| Line::new(Operation::Issue, transfer(issuer, *former, 0))),
    );
    let list = whole(chain, &format!("{FORMER_ISSUERS_LABEL}{label}"), &lines);
    assert_eq!(chain.fate(&list), Included);
}

fn in_version_3() -> Chain {
    Chain::of(Genesis { version: 3, ..genesis_with_currencies(48) })
}

fn activate_both(chain: &mut Chain) {
    [FormatVersion::V4, FormatVersion::V5].into_iter().for_each(|version| activate_version(chain, version));
}

#[test]
fn a_name_that_has_issued_before_the_activation_binds_later_issuers() {
    for shelvings in 0..4 {
        let chain = &mut in_version_3();
        issue(chain, "changed", 0, 1, 5);
        issue(chain, "retried", 0, 99, 5);
        issue(chain, "retried+refused", 0, 1, 5);
        issue(chain, "refused", 0, 99, 5);
        issue(chain, "dollars", 6, 7, 5);
        for (issuer, label) in [(48, "funding"), (49, "last")] {
            appoint(chain, issuer);
            issue(chain, label, issuer, 1, 5);
        }
        activate_both(chain);
        appoint(chain, 50);
        shelve(chain, shelvings & 1 != 0);
        assert_eq!(
            ["funding", "last", "new"].map(|label| issue(chain, label, 50, 1, 6)),
            [HistoryUnknown, Overtaken, HistoryUnknown]
        );
        list(chain, "by a former issuer", 49, &[49]);
        assert_eq!(issue(chain, "funding", 50, 1, 5), HistoryUnknown);
        list(chain, "first", 50, &[6, 48, 48, 50, 999]);
        list(chain, "second", 50, &[50]);
        let later = whole(chain, "rent", &[transfer(0, 1, 5).into()]);
        chain.fate(&later);
        shelve(chain, shelvings == 2);
        appoint(chain, 51);
        let fates = ["changed", "retried", "funding", "last"].map(|label| issue(chain, label, 51, 1, 6));
        assert_eq!(fates, [Overtaken; 4], "one name has issued twice");
        assert_eq!(
            ["refused", "dollars", "rent", "new"].map(|label| issue(chain, label, 51, 1, 6)),
            [Included; 4]
        );
    }
}

#[test]
fn a_founding_issuer_and_its_successors_since_version_4_need_no_list() {
    let chain = &mut in_version_3();
    issue(chain, "funding", 0, 1, 5);
    activate_both(chain);
    assert_eq!(issue(chain, "own", 0, 1, 5), Included);
    appoint(chain, 48);
    assert_eq!(
        ["funding", "own", "new"].map(|label| issue(chain, label, 48, 1, 6)),
        [Overtaken, Overtaken, Included]
    );
}

#[test]
fn a_former_issuers_job_with_another_payer_is_no_conflict() {
    let [old, new] = [4, 5].map(|version| {
        let chain = &mut Chain::of(Genesis { version, ..genesis_with_currencies(48) });
        let run = |chain: &mut Chain, issuer| {
            let job = whole(
                chain,
                "funding",
                &[Line::new(Operation::Issue, transfer(issuer, 1, 5)), transfer(16, 1, 5).into()],
            );
            chain.fate(&job)
        };
        assert_eq!(run(chain, 0), Included);
        appoint(chain, 48);
        run(chain, 48)
    });
    assert_eq!((old, new), (Fate::Conflict { first: Height(1) }, Overtaken));
}
