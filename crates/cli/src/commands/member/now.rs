//! A change of members in one step, on a test network.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::json;
use switchyard_client::{Client, certificate_fingerprint};
use switchyard_engine::Phase;
use switchyard_motions::Business;
use switchyard_motions::members::{POLL_INTERVAL, admission, await_epoch_end, require_ready};
use switchyard_node::CONFIG_FILE;
use switchyard_node::ports::{Host, PORTS_PER_VALIDATOR};
use switchyard_node::survey::View;
use switchyard_node::test_network::{add_validator, is_supervised, validator_folder};
use switchyard_types::{
    Action, EpochNumber, Header, MemberApplication, MemberOrder, MembershipMotion, Outcome, Roster, TestKey,
    TestNetwork, ValidatorId,
};
use switchyard_user_io::{Exit, Failure, Report};
use tokio::time::sleep;

use super::motion::Leaving;
use super::post::contact_at;
use crate::commands::checkpoint::Trace;
use crate::commands::node::node_failure;
use crate::options::NetOptions;
use crate::user::sending::send;

/// On a test network, approve and carry out a change of members, and start a newcomer's validator
#[derive(clap::Args)]
pub struct Args {
    /// Admit a member with this name
    #[arg(long, value_name = "NAME", conflicts_with_all = ["retire", "successor"], required_unless_present = "retire")]
    admit: Option<String>,
    /// The first of the newcomer's three ports [default: the next free ones on loopback]
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "retire")]
    address: Option<Host>,
    #[command(flatten)]
    leaving: Leaving,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(Args { admit: name, address, leaving, net }: Args) -> Result<Report, Failure> {
    let client = net.connect()?;
    let test = client.network().genesis.test.ok_or(switchyard_client::Error::NotTestNetwork)?;
    let newest = await_epoch_end(&client).await?;
    let trace = Trace::reserve(None, &net)?;
    let Some(name) = name else {
        let report = carry(&client, test, leaving.motion(&newest), net.timeout).await?;
        return Ok(report.followed_by(trace.store(&client, newest.height.next()).await?));
    };
    let (member, host, report) = match unfinished_admission(&client, &net.net, &name).await? {
        Some((member, host)) => {
            add_validator(&net.net, client.network(), member, &host).map_err(node_failure)?;
            let (text, epoch) = (format!("{name} is member {member} already"), newest.epoch_after());
            (member, host, Report::new(text, json!({ "member": member, "epoch": epoch })))
        }
        None => {
            let host = address.map_or_else(|| free_host(&client), Ok)?;
            let (member, report) = admit(&client, &newest, &net.net, (name, &host), net.timeout).await?;
            (member, host, report.followed_by(trace.store(&client, newest.height.next()).await?))
        }
    };
    Ok(report.followed_by(start(&client, &net.net, (member, &host), net.timeout).await?))
}

/// Carries the motion, and writes the newcomer's folder in `net`. The block `newest` must leave no change pending.
pub async fn admit(
    client: &Client,
    newest: &Header,
    net: &Path,
    (name, host): (String, &Host),
    patience: Duration,
) -> Result<(ValidatorId, Report), Failure> {
    let test = client.network().genesis.test.ok_or(switchyard_client::Error::NotTestNetwork)?;
    let member = client.epochs().next_member();
    let motion = admission(client, newest, application(client, test, name, (member, host))?);
    let report = carry(client, test, motion, patience).await?;
    add_validator(net, client.network(), member, host).map_err(node_failure)?;
    Ok((member, report))
}

/// The newcomer of that name, if an earlier run has admitted it but ended before it wrote the validator's folder.
async fn unfinished_admission(
    client: &Client,
    net: &Path,
    name: &str,
) -> Result<Option<(ValidatorId, Host)>, Failure> {
    let Roster { names, contacts, .. } = client.roster().await?;
    let is_it = |member: &ValidatorId| {
        names.get(member).is_some_and(|its| its == name) && !validator_folder(net, *member).exists()
    };
    let member = client.committee().validators().find(is_it);
    Ok(member.and_then(|member| Some((member, contacts.get(&member)?.peer.as_ref()?.parse().ok()?))))
}

fn application(
    client: &Client,
    test: TestNetwork,
    name: String,
    (member, host): (ValidatorId, &Host),
) -> Result<MemberApplication, Failure> {
    let mut contact = contact_at(host);
    match &client.network().tls {
        // All of a test network's validators show the one certificate in that file.
        Some(files) => contact.api_certificates = Some(vec![certificate_fingerprint(&files.ca)?]),
        None if !host.is_loopback() => {
            return Err(Failure::input("usage", "this test network has no TLS, so it stays on loopback"));
        }
        None => {}
    }
    let [validator, operator] = [TestKey::Validator, TestKey::Operator].map(|kind| test.key(kind(member)));
    Ok(MemberApplication::sign(client.network_id(), name, contact, &validator, &operator))
}

async fn carry(
    client: &Client,
    test: TestNetwork,
    motion: MembershipMotion,
    patience: Duration,
) -> Result<Report, Failure> {
    require_ready(client, &motion).await?;
    let (member, members) = (client.committee().in_turn(0), client.committee().validators().collect());
    let order = MemberOrder::ChangeMembers(client.approved_by_all(motion.clone())?.into());
    let summary =
        send(client, &test.key(TestKey::Operator(member)).into(), None, Action::Member { member, order })
            .await?;
    if !summary.success {
        return Err(Failure::refused(Outcome::Lapsed.name(), "another motion has just come first"));
    }
    let epoch = await_carried(patience, async || epoch_in_force(client).await).await?;
    let text = format!("in force in epoch {epoch}: the motion to {}", motion.describe());
    let report = Report::new(text, json!({ "member": motion.member, "epoch": epoch }));
    Ok(motion.consequences(members).into_iter().fold(report, Report::followed_by))
}

/// The motion is carried, so a short stall must not end the command, and a long one must not read as "nothing was sent".
async fn await_carried(
    patience: Duration,
    epoch_in_force: impl AsyncFn() -> Result<EpochNumber, Failure>,
) -> Result<EpochNumber, Failure> {
    let deadline = Instant::now() + patience;
    loop {
        match epoch_in_force().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            Err(failure) if failure.exit() == Exit::NotNow => {
                let message = "the motion is carried, but the network has not shown it in force yet. See `member list`, \
                               and run an admission again with the same name";
                return Err(Failure::unknown("unknown", message));
            }
            epoch => return epoch,
        }
    }
}

async fn epoch_in_force(client: &Client) -> Result<EpochNumber, Failure> {
    let epoch = await_epoch_end(client).await?.epoch_after();
    client.roster().await?;
    Ok(epoch)
}

/// A stopped validator's ports are free too, so the search begins after those of all the members.
fn free_host(client: &Client) -> Result<Host, Failure> {
    let hosts = Vec::from_iter(
        client.network().newest_addresses().iter().filter_map(|its| its.peer.parse::<Host>().ok()),
    );
    if !hosts.iter().all(Host::is_loopback) {
        return Err(Failure::input("usage", "this test network is not on loopback, so give --address"));
    }
    let last = hosts.iter().map(|host| host.port).max().unwrap_or_default();
    let free = Host::first_free(1, (last..u16::MAX).step_by(PORTS_PER_VALIDATOR.into()).skip(1));
    free.and_then(|mut hosts| hosts.pop())
        .ok_or_else(|| Failure::not_now("port_busy", "no three ports in a row are free"))
}

/// Starts the validator in `home`, which outlives this command, and returns its process id.
fn spawn(home: &Path) -> io::Result<u32> {
    let log = File::options().create(true).append(true).open(home.join("log"))?;
    let mut node = Command::new(std::env::current_exe()?);
    node.args(["node", "--config"]).arg(home.join(CONFIG_FILE));
    Ok(node.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?.id())
}

/// Returns once the newcomer votes, if it runs on this machine.
async fn start(
    client: &Client,
    net: &Path,
    (member, host): (ValidatorId, &Host),
    patience: Duration,
) -> Result<Report, Failure> {
    let home = validator_folder(net, member);
    if !host.is_loopback() {
        let config = home.join(CONFIG_FILE);
        let text = format!(
            "copy the network's folder to {}, and run there: switchyard node --config {}",
            host.name,
            config.display()
        );
        return Ok(Report::new(text, json!({ "state": "written" })));
    }
    let pid = (!is_supervised(net)).then(|| spawn(&home).map_err(|error| Failure::file(&home, error)));
    let (pid, deadline) = (pid.transpose()?, Instant::now() + patience);
    let runner = pid.map_or("`testnet` runs it".into(), |pid| {
        format!("it runs as process {pid}, which is yours to stop")
    });
    while !View::of(client, member).await.is_ok_and(|view| view.engine.phase == Phase::Voting) {
        if Instant::now() > deadline {
            let message = format!(
                "member {member} is admitted and {runner}, but it does not vote yet: see {}",
                home.join("log").display()
            );
            return Err(Failure::not_now("not_ready", message).with("pid", pid));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(Report::new(
        format!("validator {member} votes, and {runner}"),
        json!({ "state": "voting", "pid": pid }),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_stall_after_the_motion_does_not_say_that_nothing_was_sent() {
        let stalled = async || Err(Failure::not_now("behind", "no quorum"));
        assert_eq!(await_carried(Duration::ZERO, stalled).await.unwrap_err().exit(), Exit::Unknown);
    }
}
