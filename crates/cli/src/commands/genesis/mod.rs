mod add;
mod holdings;
mod shorten;
mod signatures;

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use switchyard_client::{Network, Signer};
use switchyard_types::{FoundingCurrency, Genesis, Member, NetworkId, ValidatorId, limits};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Exit, Failure, Report};

use self::holdings::{Holding, Money};
use crate::options::Checks;
use crate::protocols;

/// No block is older than the genesis, so one that is dated later than this would make payments expire.
const AHEAD_MAX: Duration = Duration::from_secs(limits::ID_LATE_MAX.as_secs() / 2);

/// Draft, sign and check the genesis of a real network
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Add(Box<add::Args>),
    Sign(SignArgs),
    /// Show the genesis and its fingerprint, and check that every member has signed it
    Check(Draft),
    /// Leave the accounts out of a client's genesis.json, so that commands start at once. The fingerprint stays
    Shorten(Draft),
}

/// Compare the member's accounts in the finished genesis with its own file, and sign as a founder
#[derive(clap::Args)]
#[command(mut_group("Checks", |checks| checks.requires("accounts")))]
struct SignArgs {
    #[command(flatten)]
    draft: Draft,
    /// The member's operator key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The member's own copy of the opening accounts that it gave the drafter
    #[arg(long, value_name = "CSV")]
    accounts: Option<PathBuf>,
    /// The member has asked for no opening accounts
    #[arg(long, conflicts_with = "accounts")]
    no_accounts: bool,
    #[command(flatten)]
    checks: Checks,
}

#[derive(clap::Args)]
pub struct Draft {
    /// The folder with the genesis, the addresses and the signatures
    #[arg(long, value_name = "DIR")]
    net: PathBuf,
    /// Refuse a genesis with another fingerprint
    #[arg(long, value_name = "HEX")]
    fingerprint: Option<NetworkId>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Add(args) => add::run(*args),
        Step::Sign(args) => sign(&args),
        Step::Check(draft) => check(&draft),
        Step::Shorten(folder) => shorten::run(&folder),
    }
}

fn load(net: &Path) -> Result<Network, Failure> {
    let network = load_either_form(net)?;
    if network.genesis.omitted.is_some() {
        let reason = "it is the short form, and this step needs the one that lists the accounts";
        return Err(Failure::file(&net.join(Network::GENESIS_FILE), reason));
    }
    Ok(network)
}

fn load_either_form(net: &Path) -> Result<Network, Failure> {
    let network = Network::load(net)?;
    if network.genesis.test.is_some() {
        return Err(Failure::input(
            "usage",
            format!("{} holds a test network, which has no founders", net.display()),
        ));
    }
    Ok(network)
}

impl Draft {
    fn load(&self) -> Result<Network, Failure> {
        self.checked(load(&self.net)?)
    }

    fn checked(&self, network: Network) -> Result<Network, Failure> {
        self.check_fingerprint(&network.genesis)?;
        protocols::check_genesis(&network.genesis)?;
        Ok(network)
    }

    fn check_fingerprint(&self, genesis: &Genesis) -> Result<NetworkId, Failure> {
        let found = genesis.id();
        match self.fingerprint {
            Some(wanted) if wanted != found => Err(Failure::refused(
                "wrong_fingerprint",
                format!("this genesis has the fingerprint {found}"),
            )),
            _ => Ok(found),
        }
    }

    /// The network, if every member has signed its genesis.
    pub fn load_signed(&self) -> Result<Network, Failure> {
        let network = self.load()?;
        match signatures::unsigned(&self.net, &network.genesis).as_slice() {
            [] => Ok(network),
            unsigned => Err(Failure::refused("unsigned", unsigned_line(unsigned)).with("unsigned", unsigned)),
        }
    }
}

fn sign(SignArgs { draft, key, accounts, no_accounts, checks }: &SignArgs) -> Result<Report, Failure> {
    let (genesis, operator) = (draft.load()?.genesis, Signer::open_blocking(key)?);
    let is_ours = |id: &ValidatorId| genesis.members[id.index()].operator_key == operator.public_key();
    let member = genesis.committee().validators().find(is_ours);
    let member =
        member.ok_or_else(|| Failure::file(key, "it is no member's operator key in this genesis"))?;
    if genesis.time > switchyard_client::now() + AHEAD_MAX {
        let message = format!(
            "the genesis is dated {}, which by this machine's clock is still to come, and until then every payment would \
             expire. Set the clock that is wrong. If it is the drafter's, wait for that time or draft the genesis anew",
            show_time(genesis.time)
        );
        return Err(Failure::refused("dated_ahead", message));
    }
    if accounts.is_none() && !no_accounts {
        let message = "give --accounts with your own copy of your opening accounts, or --no-accounts if you have none: \
                       the drafter could have changed them or left them out";
        return Err(Failure::input("usage", message));
    }
    holdings::compare(&genesis, member, accounts.as_deref(), checks)?;
    let path = signatures::write(&draft.net, &genesis, member, &operator)?.display().to_string();
    let text = format!("{}signed as member {member}: send {path} to the other founders", describe(&genesis));
    Ok(Report::new(text, json!({ "fingerprint": genesis.id(), "member": member, "signature_file": path })))
}

fn check(draft: &Draft) -> Result<Report, Failure> {
    let genesis = draft.checked(load_either_form(&draft.net)?)?.genesis;
    if genesis.omitted.is_some() {
        let json = json!({
            "valid": true, "short": true, "fingerprint": genesis.id(), "name": genesis.name,
            "protocol": genesis.protocol, "members": genesis.members, "accounts": genesis.account_count(),
            "time": show_time(genesis.time), "currencies": genesis.currencies,
        });
        let verdict = "this is the short form: its fingerprint is worked out from all that is shown";
        return Ok(Report::new(describe(&genesis) + verdict, json));
    }
    let unsigned = signatures::unsigned(&draft.net, &genesis);
    let (verdict, exit) = match unsigned.as_slice() {
        [] => ("every member has signed it".into(), Exit::Done),
        unsigned => (unsigned_line(unsigned), Exit::Refused),
    };
    let [(_, money), (_, money_text)] = Money::of(&genesis, genesis.accounts.iter()).fields();
    let json = json!({
        "valid": unsigned.is_empty(), "fingerprint": genesis.id(), "name": genesis.name,
        "protocol": genesis.protocol, "members": genesis.members, "accounts": genesis.accounts.len(),
        "money": money, "money_text": money_text, "unsigned": unsigned, "time": show_time(genesis.time),
        "holdings": Holding::all(&genesis), "currencies": genesis.currencies,
    });
    Ok(Report::new(describe(&genesis) + &verdict, json).exit(exit))
}

fn unsigned_line(unsigned: &[ValidatorId]) -> String {
    let members: Vec<_> = unsigned.iter().map(ValidatorId::to_string).collect();
    format!("these members have not signed this genesis: {}", members.join(", "))
}

/// All that a founder should read before signing. Names are quoted, since another member wrote them.
fn describe(genesis: &Genesis) -> String {
    let Genesis { name, protocol, accounts, .. } = genesis;
    let mut text =
        format!("network      {name:?}, starting on {protocol}\ndated        {}\n", show_time(genesis.time));
    let is_long = genesis.omitted.is_none();
    for (id, (Member { name, validator_key, operator_key }, holding)) in
        genesis.members.iter().zip(Holding::all(genesis)).enumerate()
    {
        let (held, keys) = if is_long { holding.describe() } else { Default::default() };
        text += &format!("member {id:<6}{name:?}{held}\n");
        text += &format!("  validator  {validator_key}\n  operator   {operator_key}\n{keys}");
    }
    for FoundingCurrency { code, exponent, issuer } in &genesis.currencies {
        text += &format!("currency     {code}, with {exponent} decimal places");
        text += &match (issuer, issuer.and_then(|issuer| genesis.account(issuer))) {
            (Some(id), Some(account)) => format!(", issued by account {id} of member {}\n", account.member),
            (Some(id), None) => format!(", issued by account {id}\n"),
            (None, _) => ", with no issuer\n".into(),
        };
    }
    text += &match is_long {
        true => {
            format!("money        {} in {} accounts\n", Money::of(genesis, accounts.iter()), accounts.len())
        }
        false => format!("accounts     {}\n", genesis.account_count()),
    };
    text + &format!("fingerprint  {}\n", genesis.id())
}
