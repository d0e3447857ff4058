use std::path::PathBuf;

use serde_json::json;
use switchyard_client::{Client, Error};
use switchyard_motions::MotionFile;
use switchyard_motions::members::require_seat;
use switchyard_types::{
    AccountId, Action, Currency, CurrencyError, CurrencyId, CurrencyMotion, Header, MemberOrder, Outcome,
    PublicKey, TestKey, ValidatorId,
};
use switchyard_user_io::{Failure, Report, currencies, values};

use super::order::{OrderOptions, Risks};
use crate::options::NetOptions;
use crate::user::payment::SignerOptions;
use crate::user::receipts::{Run, Summary};
use crate::user::sending::{require_owner, send};
use crate::user::signing::ApproveArgs;

/// List the currencies, or add one or name its issuer by a motion that members approve
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Show each currency's supply and issuer, and check their proof
    List(NetOptions),
    /// Write a motion to add a currency or to give it a new issuer, for members to approve
    Propose {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        terms: MotionOptions,
        /// The key that will issue and redeem it
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
    },
    Approve(ApproveArgs),
    /// Have an approved motion ordered, as any member, and print the issuer's new account
    Submit {
        /// Copies of one motion, whose approvals are joined
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Test networks only: propose, approve and submit a motion
    Now {
        #[command(flatten)]
        terms: MotionOptions,
        /// The key that will issue and redeem it [default: one that `issue` derives]
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: Option<PublicKey>,
    },
    /// Let a currency move again after an accepted rollback, as its issuer. Put its supply right first
    Resume {
        code: String,
        #[command(flatten)]
        signer: SignerOptions,
    },
    /// Tell the ledger who issued a currency before version 4, as its issuer. Run it if an issue asks for that
    ListFormer {
        code: String,
        /// If the oldest blocks are pruned: the account of each issuer that a motion named under release 0.7.0. Too many are safe, up to 32, and a later run can add more
        #[arg(long, value_name = "ACCOUNT", value_parser = values::account, value_delimiter = ',')]
        accounts: Option<Vec<AccountId>>,
        #[command(flatten)]
        signer: SignerOptions,
    },
}

#[derive(clap::Args)]
struct MotionOptions {
    /// Such as CHF. A number gives the decimal places instead of 2, as in JPY:0
    #[arg(long, value_parser = values::currency)]
    code: (String, u8),
    /// The member that issues it. The motion opens an account for that
    #[arg(long, value_name = "M")]
    issuer: ValidatorId,
    /// Give the code to the money of a network that was founded without currencies, instead of adding a currency
    #[arg(long)]
    existing_money: bool,
    #[command(flatten)]
    net: NetOptions,
}

impl MotionOptions {
    async fn motion(
        &self,
        client: &Client,
        newest: &Header,
        key: PublicKey,
    ) -> Result<CurrencyMotion, Failure> {
        let (issuer, (code, exponent)) = (require_seat(client, self.issuer).await?, self.code.clone());
        let all = client.currencies().await?;
        let currency =
            Currency::number_for(&all, &code, exponent, self.existing_money).map_err(|error| match &error {
                CurrencyError::OtherExponent { exponent, .. } => {
                    format!("{error}: give --code {code}:{exponent}")
                }
                _ => error.to_string(),
            });
        let currency = currency.map_err(|message| Failure::input("usage", message))?;
        Ok(CurrencyMotion { number: newest.motions, currency, code, exponent, issuer, key })
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::List(net) => Ok(list(&net.connect()?.currencies().await?)),
        Step::Propose { file, terms, public_key } => {
            let client = terms.net.connect()?;
            let newest = client.latest_header().await?;
            MotionFile::propose(&client, &newest, terms.motion(&client, &newest, public_key).await?, &file)
                .await
        }
        Step::Approve(args) => args.approve::<CurrencyMotion>(),
        Step::Submit { files, mut options } => {
            let order = MemberOrder::SetCurrency(Box::new(options.take_motion(&files)?));
            options.give_made(|_, _| order, |_| Some(ValidatorId(0)), Risks::default()).await
        }
        Step::Now { terms, public_key } => now(&terms.net.connect()?, &terms, public_key).await,
        Step::Resume { code, signer } => resume(&signer.net.connect()?, &code, &signer).await,
        Step::ListFormer { code, accounts, signer } => {
            list_former(&signer.net.connect()?, &code, accounts, &signer).await
        }
    }
}

fn list(all: &[Currency]) -> Report {
    let (mut text, mut objects) = (String::new(), Vec::new());
    for (id, currency @ Currency { code, exponent, issuer, supply, paused }) in (0..).map(CurrencyId).zip(all)
    {
        let issuer = issuer.map_or("no issuer".into(), |issuer| format!("issued by account {issuer}"));
        let (label, pause) = (currencies::label(id, code), if *paused { ", PAUSED" } else { "" });
        text += &format!("{label}: a supply of {supply}, {exponent} decimal places, {issuer}{pause}\n");
        let mut object = values::with_texts(json!(currency), &["supply"]);
        object["number"] = json!(id);
        objects.push(object);
    }
    Report::new(text, json!({"currencies": objects}))
}

async fn now(client: &Client, terms: &MotionOptions, key: Option<PublicKey>) -> Result<Report, Failure> {
    let (test, newest) =
        (client.network().genesis.test.ok_or(Error::NotTestNetwork)?, client.latest_header().await?);
    let next_account = AccountId(client.account_count(newest.height).await?);
    let key = key.unwrap_or(test.key(TestKey::Account(next_account)).public_key());
    let approved = client.approved_by_all(terms.motion(client, &newest, key).await?)?;
    let action = Action::Member { member: terms.issuer, order: MemberOrder::SetCurrency(approved.into()) };
    Ok(send(client, &test.key(TestKey::Operator(terms.issuer)).into(), None, action).await?.report())
}

async fn resume(client: &Client, code: &str, signer: &SignerOptions) -> Result<Report, Failure> {
    let issuer = currencies::issuer_of(&currencies::look_up(client, Some(code)).await?)?;
    let (key, destination) = (signer.key_of(client, issuer).await?, signer.destination()?);
    require_owner(client, issuer, &key).await?;
    Ok(match client.resume_currency(&key, issuer).await? {
        Some(receipt) => Summary::of(receipt).of_run(Run::First).saved(client, destination),
        None => Report::new(
            format!("{code} is not paused, so nothing was sent"),
            json!({"status": Outcome::Settled.name(), "repeat": true, "receipt_saved": false}),
        ),
    })
}

async fn list_former(
    client: &Client,
    code: &str,
    stated: Option<Vec<AccountId>>,
    signer: &SignerOptions,
) -> Result<Report, Failure> {
    let issuer = currencies::issuer_of(&currencies::look_up(client, Some(code)).await?)?;
    let key = signer.key_of(client, issuer).await?;
    require_owner(client, issuer, &key).await?;
    let formers = client.list_former_issuers(&key, issuer, stated).await.map_err(|error| match error {
        Error::Pruned { .. } | Error::MaybePruned { .. } => {
            let message = format!(
                "the blocks that name the former issuers are pruned, so nothing was sent. Give --accounts with every account that a \
                 motion made the issuer of {code} under release 0.7.0, or with {issuer} if there was no other"
            );
            Failure::input("usage", message)
        }
        error => error.into(),
    })?;
    let listed = Vec::from_iter(formers.iter().map(AccountId::to_string)).join(", ");
    let text = match listed.is_empty() {
        true => format!("{code} has no former issuer from before version 4"),
        false => {
            format!("the names that these former issuers of {code} have used cannot issue again: {listed}")
        }
    };
    Ok(Report::new(text, json!({"status": Outcome::Settled.name(), "former_issuers": formers})))
}
