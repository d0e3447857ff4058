use std::path::PathBuf;

use serde_json::json;
use switchyard_client::Network;
use switchyard_node::ports::Host;
use switchyard_payment_files::accounts_file::AccountsFile;
use switchyard_payment_files::money_file;
use switchyard_types::{
    AccountId, CurrencyId, FoundingCurrency, GENESIS_VERSION, Genesis, Member, PublicKey, ValidatorId,
};
use switchyard_user_io::{Failure, Report, values};

use crate::options::Checks;
use crate::protocols;

/// Add a member and its opening accounts, from their public keys. The first call starts the genesis
#[derive(clap::Args)]
#[command(mut_group("Checks", |checks| checks.requires("accounts")))]
pub struct Args {
    /// The folder with the draft
    #[arg(long, value_name = "DIR")]
    net: PathBuf,
    /// The member's name
    #[arg(long)]
    name: String,
    /// The public key that signs the member's votes
    #[arg(long, value_name = "HEX")]
    validator_key: PublicKey,
    /// The public key that signs the member's approvals and orders
    #[arg(long, value_name = "HEX")]
    operator_key: PublicKey,
    /// Where peers reach the validator. Clients use the next port, and HTTP the one after
    #[arg(long, value_name = "HOST:PORT")]
    address: Host,
    /// The member's opening accounts, with the columns key,balance, and currency if the network has several
    #[arg(long, value_name = "CSV")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    checks: Checks,
    /// The network's name, which the first call must give
    #[arg(long, value_name = "NAME")]
    network_name: Option<String>,
    /// The network's first protocol [default: panel]
    #[arg(long)]
    protocol: Option<String>,
    /// The network's currencies, which only the first call can give, such as EUR,USD,JPY:0. A number gives the decimal
    /// places instead of 2 [default: one currency with no code]
    #[arg(long, value_name = "CODES", value_delimiter = ',', value_parser = values::currency)]
    currencies: Vec<(String, u8)>,
    /// The member issues these currencies, each through its first opening account in it
    #[arg(long, value_name = "CODES", value_delimiter = ',', requires = "accounts")]
    issues: Vec<String>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    let mut draft = draft(&args)?;
    let (genesis, name) = (&mut draft.genesis, &args.name);
    if let Some(protocol) = &args.protocol {
        (genesis.protocol, genesis.model) = (protocol.clone(), protocols::model_of(protocol)?);
    }
    let taken = |peer: &str| peer.parse().is_ok_and(|earlier: Host| earlier.overlaps(&args.address));
    if let Some(other) = draft.validators.iter().position(|addresses| taken(&addresses.peer)) {
        return Err(Failure::input(
            "usage",
            format!("a validator takes three ports, and member {other} has one of these"),
        ));
    }
    let (member, first_account) = (ValidatorId(genesis.members.len() as u16), genesis.accounts.len());
    let read = |path| {
        money_file::read(
            path,
            &mut AccountsFile { member, currencies: &genesis.currencies },
            &(&args.checks).into(),
        )
    };
    let file = args.accounts.as_deref().map(read).transpose()?;
    let (accounts, total) = file.map(|file| (file.records, file.total)).unwrap_or_default();
    genesis.accounts.extend(&accounts);
    args.issues.iter().try_for_each(|code| name_issuer(genesis, code, first_account))?;
    let Args { validator_key, operator_key, .. } = args;
    genesis.members.push(Member { name: name.clone(), validator_key, operator_key });
    draft.validators.push(args.address.addresses());
    protocols::check_addition(&draft.genesis, first_account)?;
    switchyard_client::create_folder(&args.net)?;
    draft.save(&args.net)?;

    let holding = match accounts.len() {
        0 => "no accounts".into(),
        1 => format!("account {first_account}"),
        count => format!("accounts {first_account} to {}", first_account + count - 1),
    };
    let json = json!({ "member": member, "first_account": first_account, "accounts": accounts.len(), "total": values::wide(total) });
    let json = values::with_texts(json, &["total"]);
    Ok(Report::new(format!("{name} is member {member}, with {holding} and {total} in all"), json))
}

/// The member's accounts are those from `first_account` on.
fn name_issuer(genesis: &mut Genesis, code: &str, first_account: usize) -> Result<(), Failure> {
    let refuse = |cause| Failure::input("usage", format!("the member cannot issue {code}, since {cause}"));
    let known = (0..).zip(&mut genesis.currencies).find(|(_, currency)| currency.code == code);
    let (number, currency) = known.ok_or_else(|| refuse("the genesis has no such currency"))?;
    let place =
        genesis.accounts[first_account..].iter().position(|account| account.currency == CurrencyId(number));
    let place = place.ok_or_else(|| refuse("it has no opening account in that currency"))?;
    match currency.issuer.replace(AccountId((first_account + place) as u32)) {
        Some(_) => Err(refuse("that currency has an issuer already")),
        None => Ok(()),
    }
}

/// The folder's draft, or a new one without members.
fn draft(args: &Args) -> Result<Network, Failure> {
    if args.net.join(Network::GENESIS_FILE).exists() {
        let mut draft = super::load(&args.net)?;
        // A call that was cut short may have saved an address without its member.
        draft.validators.truncate(draft.genesis.members.len());
        draft.genesis.name = args.network_name.clone().unwrap_or(draft.genesis.name);
        let drafted =
            draft.genesis.currencies.iter().map(|currency| (currency.code.clone(), currency.exponent));
        if !args.currencies.is_empty() && !drafted.eq(args.currencies.iter().cloned()) {
            return Err(Failure::input(
                "usage",
                "the draft has other currencies, which only its first call gives",
            ));
        }
        return Ok(draft);
    }
    let name = args.network_name.clone().ok_or_else(|| {
        Failure::input(
            "usage",
            format!("{} holds no genesis: give --network-name to start one", args.net.display()),
        )
    })?;
    let (protocol, model) = switchyard_modules::models()[0];
    let currency = |(code, exponent)| FoundingCurrency { code, exponent, issuer: None };
    let genesis = Genesis {
        version: GENESIS_VERSION,
        name,
        time: switchyard_client::now(),
        protocol: protocol.into(),
        model,
        members: Vec::new(),
        currencies: args.currencies.iter().cloned().map(currency).collect(),
        accounts: Vec::new(),
        test: None,
        omitted: None,
    };
    Ok(Network::new(genesis, Vec::new()))
}
