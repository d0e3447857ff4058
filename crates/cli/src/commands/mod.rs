//! One file for each command: its `Args`, whose comment is its help, and `run(Args)`.

mod account;
mod adapter;
pub mod audit;
mod balance;
mod bench;
mod block;
mod checkpoint;
mod credits;
mod currency;
mod deal;
mod demo;
mod directory;
mod evidence;
mod fence;
mod find;
mod genesis;
mod hold;
mod init;
mod institution;
mod issue;
mod keygen;
mod member;
mod node;
mod observer;
mod old_names;
mod operator;
mod order;
mod outcome;
mod overseer;
mod positions;
mod promote;
mod receipt;
mod recover;
mod redeem;
mod sample_banks;
mod statement;
mod status;
mod stop;
mod submit;
mod switch;
mod testnet;
mod transfer;
mod upgrade;
mod validator;
mod verify;

use tokio::runtime::Builder;

use switchyard_user_io::Failure;
use switchyard_user_io::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    // Running a network.
    Demo(demo::Args),
    Testnet(testnet::Args),
    Node(node::Args),
    Stop(stop::Args),
    Observer(observer::Args),
    Status(status::Args),
    Bench(Box<bench::Args>),
    Audit(audit::Args),
    // Using a network.
    Adapter(adapter::Args),
    Directory(directory::Args),
    Transfer(transfer::Args),
    Hold(hold::Args),
    Deal(deal::Args),
    Currency(currency::Args),
    Issue(issue::Args),
    Redeem(redeem::Args),
    Fence(fence::Args),
    Outcome(outcome::Args),
    Receipt(receipt::Args),
    Verify(verify::Args),
    Checkpoint(checkpoint::Args),
    Balance(balance::Args),
    Block(block::Args),
    Account(account::Args),
    Validator(validator::Args),
    Operator(operator::Args),
    Member(member::Args),
    Overseer(overseer::Args),
    Institution(institution::Args),
    Order(order::Args),
    Submit(submit::Args),
    Statement(statement::Args),
    Positions(positions::Args),
    Find(find::Args),
    Credits(credits::Args),
    Switch(switch::Args),
    Upgrade(upgrade::Args),
    Recover(recover::Args),
    OldNames(old_names::Args),
    Evidence(evidence::Args),
    // Founding a network.
    Keygen(keygen::Args),
    Genesis(genesis::Args),
    Init(init::Args),
}

impl Command {
    /// `json` is for the commands that report before they end.
    pub fn run(self, json: bool) -> Result<Report, Failure> {
        match self {
            Self::Demo(args) => block_on(demo::run(args)),
            Self::Testnet(args) => block_on(testnet::run(args, json)),
            Self::Node(args) => node::run(args),
            Self::Stop(args) => block_on(stop::run(args)),
            Self::Observer(args) => observer::run(args),
            Self::Status(args) => block_on(status::run(args)),
            Self::Bench(args) => bench::run(*args),
            Self::Audit(args) => block_on(audit::run(args)),
            Self::Adapter(args) => block_on_threads(adapter::threads(), adapter::run(args, json)),
            Self::Directory(args) => directory::run(args),
            Self::Transfer(args) => block_on(transfer::run(args)),
            Self::Hold(args) => block_on(hold::run(args)),
            Self::Deal(args) => block_on(deal::run(args)),
            Self::Currency(args) => block_on(currency::run(args)),
            Self::Issue(args) => block_on(issue::run(args)),
            Self::Redeem(args) => block_on(redeem::run(args)),
            Self::Fence(args) => block_on(fence::run(args)),
            Self::Outcome(args) => block_on(outcome::run(args)),
            Self::Receipt(args) => block_on(receipt::run(args)),
            Self::Verify(args) => block_on(verify::run(args)),
            Self::Checkpoint(args) => block_on(checkpoint::run(args)),
            Self::Balance(args) => block_on(balance::run(args)),
            Self::Block(args) => block_on(block::run(args)),
            Self::Account(args) => block_on(account::run(args)),
            Self::Validator(args) => block_on(validator::run(args)),
            Self::Operator(args) => block_on(operator::run(args)),
            Self::Member(args) => block_on(member::run(args)),
            Self::Overseer(args) => block_on(overseer::run(args)),
            Self::Institution(args) => block_on(institution::run(args)),
            Self::Order(args) => block_on(order::run(args)),
            Self::Submit(args) => block_on_threads(submit::threads(), submit::run(args)),
            Self::Statement(args) => block_on(statement::run(args, json)),
            Self::Positions(args) => block_on(positions::run(args)),
            Self::Find(args) => block_on(find::run(args)),
            Self::Credits(args) => block_on(credits::run(args, json)),
            Self::Switch(args) => block_on(switch::run(args)),
            Self::Upgrade(args) => block_on(upgrade::run(args)),
            Self::Recover(args) => block_on(recover::run(args)),
            Self::OldNames(args) => block_on(old_names::run(args)),
            Self::Evidence(args) => block_on(evidence::run(args)),
            Self::Keygen(args) => keygen::run(args),
            Self::Genesis(args) => genesis::run(args),
            Self::Init(args) => init::run(args),
        }
    }
}

fn block_on<T>(command: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    block_on_threads(1, command)
}

fn block_on_threads<T>(
    threads: usize,
    command: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let mut builder = if threads > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let runtime = builder.worker_threads(threads).enable_all().build();
    let runtime = runtime.map_err(|error| Failure::not_now("system", error))?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for look-ups of names that the command no longer needs.
    runtime.shutdown_background();
    result
}
