//! The banks that open records on the chain give. Each takes the place of its entries in the file, if it has all their history.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use switchyard_client::FileError;
use switchyard_types::{
    AccountId, BankNames, Digest, Institution, Registry, SettlementAccount, Timestamp, ValidatorSet,
};

use super::file::{File, NAME};
use super::{Bank, Directory, History};
use crate::iso::courier::Courier;
use crate::money::Unit;

pub struct Enrolled<'a> {
    pub registry: &'a Registry,
    /// By currency.
    pub units: &'a [Unit],
    pub suspended: ValidatorSet,
    pub is_test_network: bool,
}

/// An adapter's URL, and the certificates that it may show.
pub type Address = (String, Vec<Digest>);

impl Directory {
    /// These banks of a file, and the `enrolled`. It keeps the connections of the `earlier` directory.
    pub fn with_records(&self, enrolled: &Enrolled, earlier: &Self) -> Self {
        let (mut listed, mut banks) = (Vec::from_iter(self.banks.iter().cloned().map(Some)), Vec::new());
        // A name of an open record stands for that bank, whatever the file says.
        let is_open = |id: &String| enrolled.registry.named(id).is_some_and(|(_, its)| its.is_open());
        listed.iter_mut().flatten().for_each(|bank| bank.clearing_ids.retain(|id| !is_open(id)));
        let mut couriers = HashMap::new();
        for (_, record) in enrolled.registry.institutions().filter(|(_, its)| its.is_open()) {
            let mut places =
                Vec::from_iter(record.names.bics.iter().filter_map(|bic| self.by_name.get(bic).copied()));
            places.sort_unstable();
            places.dedup();
            let entries = Vec::from_iter(places.iter().map(|place| &self.banks[*place]));
            if let Some(lack) = lack_of(record, &entries) {
                let dispute = format!(
                    "the record of {} on the chain {lack}, which directory.toml has. Its payments wait until they agree",
                    record.names.bics[0]
                );
                let unlisted = record.names.bics.iter().filter(|bic| !self.by_name.contains_key(*bic));
                if let Some(bank) = &mut listed[places[0]] {
                    bank.clearing_ids.extend(unlisted.chain(&record.names.clearing_ids).cloned());
                }
                for place in places {
                    listed[place].iter_mut().for_each(|bank| bank.dispute = Some(dispute.clone()));
                }
                continue;
            }
            places.iter().for_each(|place| listed[*place] = None);
            let address = (record.adapter.clone(), record.adapter_certificates.clone());
            // A lost block may have withdrawn the address or a certificate.
            let is_suspended = enrolled.suspended.contains(record.sponsor);
            let courier = (!is_suspended).then(|| {
                let dial =
                    || Courier::posted(&address.0, &address.1, enrolled.is_test_network).ok().map(Arc::new);
                couriers
                    .entry(address.clone())
                    .or_insert_with(|| earlier.posted.get(&address).cloned().or_else(dial))
                    .clone()
            });
            banks.push(bank_of(record, &entries, enrolled.units, courier.flatten()));
        }
        let posted =
            couriers.into_iter().filter_map(|(address, courier)| Some((address, courier?))).collect();
        Self { posted, ..Self::of(listed.into_iter().flatten().chain(banks)) }
    }
}

/// An adapter without the file would miss the payments under what the record lacks, and pay them again.
fn lack_of(record: &Institution, entries: &[&Bank]) -> Option<String> {
    let (bics, histories) = (&record.names.bics, || entries.iter().map(|its| &its.history));
    if histories().all(|its| its.id() != bics[0]) {
        return histories().next().map(|its| format!("does not begin with the BIC {}", its.id()));
    }
    let bic = histories().flat_map(|its| &its.bics).find(|bic| !bics.contains(bic));
    let is_missing = |account: &&AccountId| record.accounts.iter().all(|its| its.account != **account);
    let account = histories().flat_map(|its| its.accounts.keys()).find(is_missing);
    bic.map(|bic| format!("lacks the BIC {bic}"))
        .or(account.map(|account| format!("lacks account {account}")))
}

fn bank_of(record: &Institution, entries: &[&Bank], units: &[Unit], courier: Option<Arc<Courier>>) -> Bank {
    let BankNames { bics, clearing_ids } = &record.names;
    let code =
        |its: &SettlementAccount| Some((units.get(usize::from(its.currency.0))?.code().into(), its.account));
    // The file knows when an account was given up before the enrolment.
    let until = |its: &SettlementAccount| {
        let stated = entries.iter().filter_map(|bank| bank.history.accounts.get(&its.account));
        let stated: Option<Vec<Timestamp>> = stated.copied().collect();
        its.replaced.map(|replaced| stated.and_then(|all| all.into_iter().max()).unwrap_or(replaced))
    };
    let former_ids = entries.iter().flat_map(|bank| &bank.history.clearing_ids);
    Bank {
        bic: bics.last().expect("an open record has one").clone(),
        clearing_ids: clearing_ids.clone(),
        accounts: record.settlement_accounts().filter_map(code).collect(),
        history: History {
            bics: bics.clone(),
            clearing_ids: former_ids.chain(clearing_ids).cloned().collect(),
            accounts: BTreeMap::from_iter(record.accounts.iter().map(|its| (its.account, until(its)))),
        },
        is_signed_off: record.is_signed_off || courier.is_none(),
        dispute: None,
        courier,
    }
}

/// The commands that enrol the banks of the directory in an adapter's `folder`, each with all its history.
pub fn enrolment_orders(folder: &Path) -> Result<Vec<String>, FileError> {
    let path = folder.join(NAME);
    let file = File::read(&path)?;
    let histories = file.histories().map_err(|reason| FileError::new(&path, reason))?;
    let mut commands = Vec::new();
    for (entry, History { bics, accounts, .. }) in
        file.banks.iter().zip(histories).filter(|(its, _)| !its.accounts.is_empty())
    {
        let mut accounts = Vec::from_iter(accounts);
        accounts.sort_by_key(|(_, until)| *until);
        let [former, todays] = [true, false].map(|is_former| {
            let some = accounts.iter().filter(|(_, until)| until.is_some() == is_former);
            Vec::from_iter(some.map(|(account, _)| account.to_string())).join(",")
        });
        // These are the file's own text, which a shell must not take for its commands.
        let option = |name, value: Option<String>| {
            value.map_or(String::new(), |its| format!(" --{name} '{}'", its.replace('\'', r"'\''")))
        };
        let ids = option("clearing-ids", Some(entry.clearing_ids.join(",")).filter(|its| !its.is_empty()));
        let former = option("former-accounts", Some(former).filter(|its| !its.is_empty()));
        let address = option("adapter", entry.adapter.clone())
            + &option(
                "adapter-certificates",
                entry.certificate.as_ref().map(|its| folder.join(its).display().to_string()),
            );
        commands
            .push(format!("switchyard institution enrol --bics {}{ids} --sponsor MEMBER", bics.join(",")));
        commands
            .push(format!("switchyard institution post {}{former} --accounts {todays}{address}", bics[0]));
    }
    Ok(commands)
}
