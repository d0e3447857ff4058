//! The command `hold`.
//!
//! An accept or a reject repeats the hold's reference, tag and digest, unless the hold's block has been pruned.
//!
//! After an error or a crash, run the same command again, under the same name if it has one. If it has taken effect before,
//! it does nothing more and shows the present state. `hold place` then exits with 1 if the hold was rejected or has expired.
//! With `--retry`, it places an expired hold anew. An accept or a reject exits with 1 if the hold has ended in another way.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_client::{Hold, HoldAnswer};
use switchyard_types::{AccountId, HoldId, HoldState, Operation, Scope};
use switchyard_user_io::holds::{describe, state_name};
use switchyard_user_io::{Destination, Exit, Failure, Report, values};

use crate::options::NetOptions;
use crate::user::answers;
use crate::user::payment::{PaymentOptions, SignerOptions};
use crate::user::sending::{require_owner, with_retry};

/// Reserve money for a payee, who accepts or rejects it before a deadline
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Place(Place),
    /// Take the money, as the payee. Running it again takes nothing more
    Accept {
        #[command(flatten)]
        target: Target,
        /// Take only this much, and free the rest
        #[arg(long, value_parser = values::amount, allow_negative_numbers = true)]
        amount: Option<u64>,
    },
    /// Free the money, as the payee
    Reject {
        #[command(flatten)]
        target: Target,
        /// Four capitals or digits, as in ISO 20022, where MS03 means that no reason is given
        #[arg(long, value_name = "CODE", default_value = "MS03", value_parser = reason)]
        reason: [u8; 4],
    },
    /// Say whether a hold is open, accepted, rejected or expired
    Show {
        /// The hold's id
        #[arg(value_parser = values::digest)]
        hold: HoldId,
        /// Save the receipt of the line that has ended it, or else of the one that has placed it
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
        #[command(flatten)]
        net: NetOptions,
    },
}

/// Reserve an amount, and print the hold's id. Running it again under its name shows what has become of the hold
#[derive(clap::Args)]
struct Place {
    /// The account that pays
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    from: AccountId,
    /// The account that may accept it
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    to: AccountId,
    /// How long the payee has to accept it, up to 31 days
    #[arg(long, value_name = "SECONDS", value_parser = values::life)]
    expires_in: Duration,
    #[command(flatten)]
    payment: PaymentOptions,
}

#[derive(clap::Args)]
struct Target {
    /// The hold's id
    #[arg(value_parser = values::digest)]
    hold: HoldId,
    #[command(flatten)]
    signer: SignerOptions,
}

fn reason(text: &str) -> Result<[u8; 4], String> {
    text.as_bytes().try_into().map_err(|_| "a reason code is four capital letters or digits".into())
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Place(args) => place(args).await,
        Step::Accept { target, amount } => answer(target, HoldAnswer::Accept(amount)).await,
        Step::Reject { target, reason } => answer(target, HoldAnswer::Reject(reason)).await,
        Step::Show { hold, receipt, net } => {
            let (client, destination) =
                (net.connect()?, receipt.as_deref().map(Destination::reserve).transpose()?);
            let hold = client.hold(hold).await?;
            if destination.is_none() {
                return Ok(report(&hold));
            }
            Ok(report(&hold).followed_by(answers::of_line(
                &client,
                client.hold_receipt(&hold).await?,
                destination,
            )?))
        }
    }
}

async fn place(Place { from: payer, to: payee, expires_in, payment }: Place) -> Result<Report, Failure> {
    let (client, destination) = (payment.signer.net.connect()?, payment.signer.destination()?);
    let (until, amount) = (client.network_time().await? + expires_in, payment.amount);
    let mut summary = payment.send(&client, Operation::Hold { until }, (payer, payee), None).await?;
    let Some((id, placed)) = summary.hold else { return Ok(summary.saved(&client, destination)) };
    let hold = match summary.json["repeat"] == true {
        true => client.hold(id).await?,
        false => Hold { id, payer, payee, amount, until, state: HoldState::Open, placed, ended: None },
    };
    if hold.state != HoldState::Open {
        summary.json["status"] = state_name(hold.state).into();
        summary.text.insert_str(0, "Before that it was ");
    }
    if let (HoldState::Expired, Some(name)) = (hold.state, payment.name_of_first_try()) {
        summary = with_retry(&client, Scope::Account(payer), name, summary).await;
    }
    let exit = match hold.state {
        HoldState::Open | HoldState::Accepted { .. } => Exit::Done,
        HoldState::Rejected { .. } | HoldState::Expired => Exit::Refused,
    };
    Ok(report(&hold).followed_by(summary.saved(&client, destination)).exit(exit))
}

async fn answer(Target { hold: id, signer }: Target, answer: HoldAnswer) -> Result<Report, Failure> {
    let (client, destination) = (signer.net.connect()?, signer.destination()?);
    let before = client.hold(id).await?;
    let key = signer.key_of(&client, before.payee).await?;
    if before.state == HoldState::Open {
        require_owner(&client, before.payee, &key).await?;
    }
    let answered = client.answer_hold(&key, id, None, answer).await?;
    let ended = answered.line.as_ref().map(|line| line.receipt.height()).or(before.ended);
    let known =
        answered.outcome.is_success().then(|| Hold { state: answer.end(before.amount), ended, ..before });
    let after = match known.and(ended) {
        Some(_) => known,
        None => client.hold(id).await.ok().filter(|hold| known.is_none() || hold.ended.is_some()).or(known),
    };
    Ok(after
        .iter()
        .map(report)
        .fold(answers::report(&client, id, answered, destination)?, Report::followed_by))
}

fn report(hold: &Hold) -> Report {
    let (text, json) = describe(hold);
    Report::new(text, json)
}
