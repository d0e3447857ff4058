use std::collections::BTreeMap;
use std::path::PathBuf;

use serde_json::{Value, json};
use switchyard_client::{Client, Proofs, certificate_fingerprint};
use switchyard_motions::registry::find;
use switchyard_types::{
    ACCOUNTS_MAX, AccountId, BankNames, Institution, InstitutionId, InstitutionPost, MemberOrder, Outcome,
    RegistryOrder, Restriction, Target, ValidatorId, full_bic,
};
use switchyard_user_io::{Failure, Report, values};

use super::order::{OrderOptions, Risks};
use super::overseer::give_as_overseer;
use crate::commands::order::institution_number;
use crate::options::NetOptions;
use crate::user::payment::SignerOptions;
use crate::user::receipts::{Run, Summary};
use crate::user::sending::require_owner;

/// Enrol a bank that runs no validator, post its accounts and its adapter's address, or sign it off and on
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Show the institutions' records, and check their proof
    List {
        /// Only this one, by a BIC or by its number
        institution: Option<String>,
        #[command(flatten)]
        net: NetOptions,
    },
    /// Give a bank its names and its sponsor, as the overseer
    Enrol {
        #[command(flatten)]
        names: NameOptions,
        /// The member that holds its accounts
        #[arg(long, value_name = "M")]
        sponsor: ValidatorId,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Give a bank further names, as the overseer. List all of them. Until its record is open, names can be removed too
    Name {
        /// A BIC of the bank, or its number
        institution: String,
        #[command(flatten)]
        names: NameOptions,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Make existing accounts the bank's for good, as its sponsor. Do this before the first post
    Adopt {
        /// A BIC of the bank, or its number
        institution: String,
        /// Such as 7,100-199
        #[arg(long, value_name = "ACCOUNTS", required = true, value_delimiter = ',', value_parser = run_of_accounts)]
        accounts: Vec<(AccountId, u32)>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Put the bank's settlement accounts and its adapter on the chain, as its sponsor. The first post opens its record. What you leave out stays as it is
    #[command(group(clap::ArgGroup::new("parts").required(true).multiple(true)))]
    Post {
        /// A BIC of the bank, or its number
        institution: String,
        /// The accounts that it has given up, oldest first. One whose currency has no other is frozen, since others would pay it
        #[arg(long, value_name = "ACCOUNTS", requires = "accounts", conflicts_with = "sign_to", value_delimiter = ',', value_parser = values::account)]
        former_accounts: Vec<AccountId>,
        /// Each replaces the settlement account in its currency
        #[arg(long, value_name = "ACCOUNTS", group = "parts", value_delimiter = ',', value_parser = values::account)]
        accounts: Vec<AccountId>,
        /// Where other banks reach its adapter. Only a test network takes http://, on loopback
        #[arg(long, value_name = "URL", group = "parts")]
        adapter: Option<String>,
        /// All the certificates that its adapter may show. List the old and the new one during a renewal
        #[arg(long, value_name = "FILE", num_args = 1.., group = "parts")]
        adapter_certificates: Option<Vec<PathBuf>>,
        /// All the certificates with which the bank pays, and reads its own accounts and lines. Give none to withdraw them all
        #[arg(long, value_name = "FILE", num_args = 0.., group = "parts")]
        client_certificates: Option<Vec<PathBuf>>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Have other banks reject instant payments to this one at once. It takes the key of a settlement account
    SignOff(Signing),
    /// Take instant payments again
    SignOn(Signing),
}

#[derive(clap::Args)]
struct NameOptions {
    /// Its BICs, oldest first. The first is its permanent id, and the last is today's
    #[arg(long, value_name = "BICS", value_delimiter = ',')]
    bics: Vec<String>,
    /// Such as USABA:123456780
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    clearing_ids: Vec<String>,
}

impl From<NameOptions> for BankNames {
    fn from(NameOptions { bics, clearing_ids }: NameOptions) -> Self {
        let full = |bic: String| if bic.len() == 8 { full_bic(&bic) } else { bic };
        Self { bics: bics.into_iter().map(full).collect(), clearing_ids }
    }
}

#[derive(clap::Args)]
struct Signing {
    /// A BIC of the bank, or its number
    institution: String,
    /// The settlement account whose key signs [default: the first]
    #[arg(long, value_parser = values::account)]
    account: Option<AccountId>,
    #[command(flatten)]
    signer: SignerOptions,
}

fn run_of_accounts(text: &str) -> Result<(AccountId, u32), String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let [first, last] = [first, last].map(|its| its.parse::<u32>().ok().filter(|its| *its < ACCOUNTS_MAX));
    let run =
        first.zip(last).and_then(|(first, last)| Some((AccountId(first), last.checked_sub(first)? + 1)));
    run.ok_or_else(|| "give an account's number, or the first and the last of a run, as in 100-199".into())
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::List { institution, net } => list(&net.connect()?, institution).await,
        Step::Enrol { names, sponsor, options } => enrol(sponsor, names.into(), options).await,
        Step::Name { institution, names, options } => {
            let institution = institution_number(&options, &institution).await?;
            give_as_overseer(RegistryOrder::Name { institution, names: names.into() }, options).await
        }
        Step::Adopt { institution, accounts, options } => {
            let institution = institution_number(&options, &institution).await?;
            give_as_sponsor(institution, RegistryOrder::Adopt { institution, runs: accounts }, options).await
        }
        Step::Post {
            institution,
            former_accounts,
            accounts,
            adapter,
            adapter_certificates,
            client_certificates,
            options,
        } => {
            let fingerprints =
                |files: Vec<PathBuf>| files.iter().map(|its| certificate_fingerprint(its)).collect();
            let adapter_certificates = adapter_certificates.map(fingerprints).transpose()?;
            let client_certificates = client_certificates.map(fingerprints).transpose()?;
            let accounts = [&former_accounts[..], &accounts].concat();
            let post = InstitutionPost { accounts, adapter, adapter_certificates, client_certificates };
            let institution = institution_number(&options, &institution).await?;
            post_record(institution, post, &former_accounts, options).await
        }
        Step::SignOff(signing) => sign(signing, true).await,
        Step::SignOn(signing) => sign(signing, false).await,
    }
}

fn nothing_to_do(text: String) -> Report {
    Report::new(text, json!({"status": Outcome::Settled.name(), "repeat": true}))
}

async fn enrol(member: ValidatorId, names: BankNames, options: OrderOptions) -> Result<Report, Failure> {
    if let Some(client) = options.online()? {
        let registry = client.registry().await?;
        if let Some((id, _)) =
            registry.institutions().find(|(_, its)| (its.member, &its.names) == (member, &names))
        {
            return Ok(nothing_to_do(format!("it is enrolled already, as institution {id}")));
        }
    }
    give_as_overseer(RegistryOrder::Enrol { member, names }, options).await
}

/// A record cannot close a currency, so its last account in each stays the one that others pay. If that is a `former` one, it
/// is frozen first.
async fn post_record(
    institution: InstitutionId,
    post: InstitutionPost,
    former: &[AccountId],
    options: OrderOptions,
) -> Result<Report, Failure> {
    post.flaw().map_or(Ok(()), |flaw| Err(Failure::input("usage", flaw)))?;
    let mut frozen = Vec::new();
    if let Some(client) = options.online()?.filter(|_| !former.is_empty()) {
        let mut last = BTreeMap::new();
        for &id in &post.accounts {
            let (_, account) = client.latest_account(id, Proofs::Checked).await?;
            last.insert(account.currency, (id, account.frozen));
        }
        for (account, is_frozen) in last.into_values().filter(|(id, _)| former.contains(id)) {
            if !is_frozen {
                let freeze = MemberOrder::FreezeAccount { account, frozen: true };
                let report = options.for_earlier_step().give(freeze, Some(account)).await?;
                if report.field("status") != Outcome::Settled.name() {
                    return Ok(report);
                }
            }
            frozen.push(account);
        }
    }
    let mut report = give_as_sponsor(institution, RegistryOrder::Post { institution, post }, options).await?;
    for account in &frozen {
        let text = format!("account {account} is frozen, since the bank has no other in its currency");
        report = report.followed_by(Report::new(text, json!({ "frozen": frozen })));
    }
    Ok(report)
}

/// On a test network, the sponsor gives the order unless the options say who does.
pub async fn give_as_sponsor(
    id: InstitutionId,
    order: RegistryOrder,
    options: OrderOptions,
) -> Result<Report, Failure> {
    order.flaw().map_or(Ok(()), |flaw| Err(Failure::input("usage", flaw)))?;
    let sponsor = match options.online()?.filter(|client| client.network().genesis.test.is_some()) {
        Some(client) => client.registry().await?.institution(id).map(|record| record.sponsor),
        None => None,
    };
    options.give_made(|_, _| order.into(), |_| sponsor, Risks::default()).await
}

async fn sign(Signing { institution, account, signer }: Signing, is_off: bool) -> Result<Report, Failure> {
    let (client, destination) = (signer.net.connect()?, signer.destination()?);
    let registry = client.registry().await?;
    let mut accounts = find(&registry, &institution)?.1.settlement_accounts().map(|its| its.account);
    let account = accounts.find(|its| account.is_none_or(|wanted| wanted == *its)).ok_or_else(|| {
        Failure::refused(Outcome::NotHeld.name(), "it takes a settlement account of the open record")
    })?;
    let key = signer.key_of(&client, account).await?;
    require_owner(&client, account, &key).await?;
    Ok(match client.set_signed_off(&key, account, is_off).await? {
        Some(receipt) => Summary::of(receipt).of_run(Run::First).saved(&client, destination),
        None => {
            nothing_to_do(format!("{institution} is signed {} already", if is_off { "off" } else { "on" }))
        }
    })
}

async fn list(client: &Client, only: Option<String>) -> Result<Report, Failure> {
    let (registry, roster) = tokio::try_join!(client.registry(), client.roster())?;
    let wanted = only.map(|name| find(&registry, &name).map(|(id, _)| id)).transpose()?;
    let (mut text, mut objects) = (String::new(), Vec::<Value>::new());
    for (id, record) in registry.institutions().filter(|(id, _)| wanted.is_none_or(|its| its == *id)) {
        let Institution {
            member,
            names,
            opened,
            accounts,
            adapter,
            adapter_certificates,
            client_certificates,
            is_signed_off,
            ..
        } = record;
        let (sponsor, restriction) =
            (roster.keeper(record.sponsor), registry.oversight().of(Target::Institution(id)));
        let state = match () {
            _ if !record.is_open() => "not open yet",
            _ if *is_signed_off => "SIGNED OFF",
            _ => "open",
        };
        let mut lines = vec![
            format!("{id:>4}  {}: {state}", Vec::from_iter(names.all().map(String::as_str)).join(", ")),
            sponsor.map_or("its sponsor has retired, so its accounts are FROZEN".into(), |its| {
                format!("sponsor      member {its}")
            }),
        ];
        lines.extend((sponsor != Some(*member)).then(|| format!("accounts of  member {member}")));
        lines.extend((restriction != Restriction::NONE).then(|| format!("STOPPED      {restriction}")));
        lines.extend(
            record
                .settlement_accounts()
                .map(|its| format!("account      {} in currency {}", its.account, its.currency)),
        );
        lines.extend(record.is_open().then(|| format!("adapter      {adapter}")));
        lines.extend(adapter_certificates.iter().map(|its| format!("certificate  {its}")));
        lines.extend(client_certificates.iter().map(|its| format!("client       {its}")));
        text += &(lines.join("\n      ") + "\n");
        objects.push(json!({
            "institution": id, "bics": names.bics, "clearing_ids": names.clearing_ids, "member": member, "sponsor": sponsor,
            "opened": opened, "accounts": accounts, "adapter": opened.map(|_| adapter), "adapter_certificates": adapter_certificates,
            "client_certificates": client_certificates, "signed_off": is_signed_off, "fence": opened.map(|_| record.fence.to_string()), "restriction": restriction,
        }));
    }
    let text = if objects.is_empty() { "no institution is enrolled".into() } else { text };
    Ok(Report::new(text, json!({ "institutions": objects })))
}
