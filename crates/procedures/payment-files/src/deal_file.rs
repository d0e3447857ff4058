//! A deal on its way round the parties, and the table of net amounts from which it is made.

use std::collections::HashSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use switchyard_client::Placement;
use switchyard_types::{AccountId, Deal, NetworkId, Party};
use switchyard_user_io::{Document, Failure, values};

use crate::money_file::{Columns, Layout, Row};

/// The deal's id covers all but the network, so a copy that differs in anything is another deal.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DealFile {
    network: NetworkId,
    nonce: String,
    until: String,
    parties: Vec<PartyEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartyEntry {
    account: AccountId,
    net: String,
}

impl Document for DealFile {
    const FORMAT: &str = "switchyard deal";
    const VERSION: u32 = 1;
    const PLACEMENT: Placement = Placement::New;
}

impl DealFile {
    pub fn of(network: NetworkId, deal: &Deal) -> Self {
        let entry = |&Party { account, net }| PartyEntry { account, net: net.to_string() };
        let parties = deal.parties.iter().map(entry).collect();
        Self { network, nonce: values::show_tag(&deal.nonce), until: values::show_time(deal.until), parties }
    }

    pub fn load(path: &Path, network: &NetworkId) -> Result<Deal, Failure> {
        Self::read(path)?.into_deal(network).map_err(|cause| Failure::file(path, cause))
    }

    fn into_deal(self, network: &NetworkId) -> Result<Deal, String> {
        if self.network != *network {
            return Err("the deal is for a network with another genesis".into());
        }
        let party =
            |entry: &PartyEntry| values::net(&entry.net).map(|net| Party { account: entry.account, net });
        let parties = self.parties.iter().map(party).collect::<Result<_, _>>()?;
        let nonce = values::tag(&self.nonce).map_err(|_| "its nonce is no UUID")?;
        Some(Deal { nonce, until: values::time(&self.until)?, parties })
            .filter(Deal::is_well_formed)
            .ok_or(Deal::FORM.into())
    }
}

/// Its total is that of the debits.
#[derive(Default)]
pub struct NetAmounts {
    listed: HashSet<AccountId>,
}

impl Layout for NetAmounts {
    type Record = Party;

    const REQUIRED: &[&str] = &["account", "net"];
    const IS_NUMBERED: bool = false;

    fn records(&self) -> &'static str {
        "parties"
    }

    fn resembles_a_row(text: &str) -> bool {
        text.split([',', ';', '\t']).filter(|cell| values::net(cell.trim()).is_ok()).count()
            >= Self::REQUIRED.len()
    }

    fn take_header(&mut self, _: &Row) -> Result<&'static [&'static str], String> {
        Ok(&[])
    }

    fn take_row(&mut self, columns: &Columns, row: &Row) -> Result<Option<(Party, u64)>, String> {
        let party = Party {
            account: columns.get(row, "account", values::account)?,
            net: columns.get(row, "net", values::net)?,
        };
        if !self.listed.insert(party.account) {
            return Err(format!(
                "account {} is listed twice: give each account one net amount",
                party.account
            ));
        }
        Ok(Some((party, party.debit())))
    }
}
