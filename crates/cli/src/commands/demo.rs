use std::io::IsTerminal;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use switchyard_audit::{Audit, audit};
use switchyard_client::{Cause, Client, Error, HoldAnswer, Holder, Movement, Options};
use switchyard_harness::bench::{Bench, Plan, Progress};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_harness::summary::{Summary, Wait};
use switchyard_harness::testnet::Spec;
use switchyard_harness::workload::{Shape, Workload};
use switchyard_node::survey::View;
use switchyard_types::{
    AccountId, Action, FaultModel, Height, HoldId, InstitutionId, Outcome, RegistryOrder, Restriction,
    Switch, Target, TestKey, TestNetwork, Transfer, ValidatorId, encode,
};
use switchyard_user_io::{Exit, Failure, Report};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::member::admit;
use super::sample_banks;
use super::testnet::{READY_PATIENCE, own_processes, process_failure, write_failure};
use crate::signals::StopSignals;

const ACCOUNTS: u32 = 100_000;
const LOAD_DURATION: Duration = Duration::from_secs(12);
const KILL_AT: Duration = Duration::from_secs(3);
const SWITCH_AT: Duration = Duration::from_secs(6);
const RESTART_AT: Duration = Duration::from_secs(9);
const HOLD_DURATION: Duration = Duration::from_secs(100);
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(20);

/// Start a network on this machine, settle transfers and a hold, kill its leader, switch its protocol, admit a member and stop a bank
#[derive(clap::Args)]
pub struct Args {}

#[derive(Serialize)]
struct Recap {
    validators: usize,
    killed: ValidatorId,
    protocols: [&'static str; 2],
    switch_height: Height,
    hold: HoldId,
    admitted: ValidatorId,
    receipt_signatures: usize,
    bench: Summary,
    audit: Audit,
}

struct Demo {
    client: Client,
    test: TestNetwork,
    processes: Processes,
    /// Two with the same fault model, so that the switch needs no larger quorum.
    protocols: [(&'static str, FaultModel); 2],
}

pub async fn run(_: Args) -> Result<Report, Failure> {
    let mut signals = StopSignals::catch()?;
    let folder = tempfile::Builder::new().prefix("switchyard-demo-").tempdir();
    let folder = folder.map_err(|error| Failure::file(&std::env::temp_dir(), error))?;
    // The demo is dropped before the folder, and kills its validators then.
    let recap = tokio::select! {
        biased;
        () = signals.received() => Err(Failure::refused("interrupted", "the demo was stopped, and has cleaned up")),
        recap = async { Demo::start(folder.path()).await?.perform(folder.path()).await } => recap,
    }?;
    let flawless = recap.audit.valid == Some(true) && recap.bench.checked && recap.bench.problems.is_empty();
    Ok(Report::new(recap.text(), recap).exit(if flawless { Exit::Done } else { Exit::Refused }))
}

/// Validators and transfers a second that leave the machine room to spare.
fn size() -> (usize, f64) {
    let cores = switchyard_harness::cores();
    ((cores / 6 * 3 + 1).clamp(4, 16), (cores * 500).clamp(1_000, 10_000) as f64)
}

fn say(line: impl std::fmt::Display) {
    let (bold, plain) = if std::io::stderr().is_terminal() { ("\x1b[1m", "\x1b[0m") } else { ("", "") };
    note!("{bold}{line}{plain}");
}

fn no_ports() -> Failure {
    Failure::not_now("port_busy", "no loopback ports are free")
}

impl Demo {
    async fn start(folder: &Path) -> Result<Self, Failure> {
        let (all, (validators, _)) = (switchyard_modules::models(), size());
        let second =
            all[1..].iter().find(|(_, model)| *model == all[0].1).expect("two protocols survive liars");
        let (protocol, model) = all[0];
        say(format!(
            "Starting {validators} validators on {protocol}, each a process, with {ACCOUNTS} accounts."
        ));
        let spec = Spec::local(validators, ACCOUNTS, protocol, model).ok_or_else(no_ports)?;
        let client = Client::new(
            spec.write(folder).map_err(write_failure)?,
            Options { only: None, timeout: PATIENCE },
        )?;
        let mut processes = own_processes(folder, client.network().committee())?;
        processes.start_all().map_err(process_failure)?;
        processes.wait_ready(&client, READY_PATIENCE).await.map_err(process_failure)?;
        Ok(Self { client, test: spec.test, processes, protocols: [all[0], *second] })
    }

    async fn perform(mut self, folder: &Path) -> Result<Recap, Failure> {
        let (committee, (_, rate)) = (self.client.network().committee(), size());
        let shape = Shape::reference(self.test.seed, rate, LOAD_DURATION);
        let workload = Arc::new(Workload::new(shape, committee, ACCOUNTS, committee.validators().collect()));
        let plan = Plan { workload: Some(workload.clone()), ..Plan::new(self.test, committee, workload) };
        let bench = Bench::prepare(&self.client, plan).await?;
        say(format!("Sending {rate} signed transfers a second, and checking every receipt."));
        let start = bench.start;
        tokio::spawn(show_progress(bench.progress.clone(), start));
        let load = async { Ok(bench.send(|_| {}).await.check().await) };
        let (tally, (killed, switch_height)) = tokio::try_join!(load, self.disturb(start))?;
        let hold = self.settle_a_hold().await?;
        let admitted = self.admit_a_member(folder).await?;
        self.stop_and_restore_a_bank().await?;
        let receipt_signatures = self.check_a_receipt_offline().await?;
        say("Auditing: executing the whole chain again, and comparing the validators.");
        Ok(Recap {
            validators: committee.size(),
            killed,
            protocols: self.protocols.map(|(name, _)| name),
            switch_height,
            hold,
            admitted,
            receipt_signatures,
            bench: Summary::of(&tally),
            audit: audit(&self.client, None, PATIENCE).await?,
        })
    }

    /// Returns who was killed, and the first height of the second protocol.
    async fn disturb(&mut self, start: Instant) -> Result<(ValidatorId, Height), Failure> {
        sleep_until(start + KILL_AT).await;
        let leader = self.leader_other_than(None).await?;
        say(format!("Killing the leader, validator {leader}, with SIGKILL."));
        self.processes.kill(leader);
        say(format!("Validator {} leads now.", self.leader_other_than(Some(leader)).await?));

        sleep_until(start + SWITCH_AT).await;
        let switch = self.schedule_switch().await?;
        let protocol = &switch.protocol;
        say(format!("The members have approved a switch to {protocol} at height {}.", switch.height));
        let Ok(Some(epoch)) = timeout(PATIENCE, self.client.await_switch(&switch)).await.unwrap_or(Ok(None))
        else {
            return Err(Failure::refused("stalled", "the switch did not take effect"));
        };
        say(format!("The network runs {protocol} from height {}, with no restart.", epoch.first_height));

        sleep_until(start + RESTART_AT).await;
        say(format!("Restarting validator {leader}."));
        self.processes.start(leader).map_err(process_failure)?;
        self.processes.wait_ready(&self.client, PATIENCE).await.map_err(process_failure)?;
        say(format!("Validator {leader} has caught up across the switch, and votes again."));
        Ok((leader, epoch.first_height))
    }

    /// A motion that the chain overtakes is refused and has no effect, so this aims further until one holds.
    async fn schedule_switch(&self) -> Result<Switch, Error> {
        let ((protocol, model), mut seconds_ahead) = (self.protocols[1], 1);
        loop {
            let newest = self.client.latest_header().await?;
            let blocks_per_second = newest.height.0 / SWITCH_AT.as_secs() + 1;
            let height = Height(newest.height.0 + blocks_per_second * seconds_ahead);
            let switch = Switch { protocol: protocol.into(), model, height };
            match self.client.schedule_switch(switch.clone(), &newest).await {
                Err(Error::Rejected { outcome: Outcome::HeightPassed }) => seconds_ahead *= 4,
                result => return result.map(|_| switch),
            }
        }
    }

    async fn leader_other_than(&self, dead: Option<ValidatorId>) -> Result<ValidatorId, Failure> {
        let (witness, deadline) = (self.processes.running()[0], Instant::now() + PATIENCE);
        while Instant::now() < deadline {
            match View::of(&self.client, witness).await?.engine.leader {
                Some(leader) if Some(leader) != dead => return Ok(leader),
                _ => sleep(POLL).await,
            }
        }
        Err(Failure::refused("stalled", "the network found no leader"))
    }

    async fn settle_a_hold(&self) -> Result<HoldId, Error> {
        let (from, to, amount) = (AccountId(1), AccountId(2), 1050);
        let transfer = Transfer { from, to, amount, reference: "demo".into() };
        let until = self.client.id_time() + HOLD_DURATION;
        let placed = self.client.place_hold(&self.test, "demo", transfer, until).await?;
        let hold = placed.hold.ok_or(Error::Rejected { outcome: placed.payment.outcome() })?;
        say(format!("Account {from} has put {amount} on hold for account {to}, in block {}.", hold.placed));
        let accept = HoldAnswer::Accept(None);
        let outcome = self.client.answer_hold(&self.test, hold.id, None, accept).await?.outcome;
        if !outcome.is_success() {
            return Err(Error::Rejected { outcome });
        }
        say(format!("Account {to} has accepted the hold, and is paid."));
        Ok(hold.id)
    }

    async fn stop_and_restore_a_bank(&self) -> Result<(), Failure> {
        let (overseer, [payer, payee]) =
            (sample_banks::enrol(&self.client).await?, sample_banks::SAMPLE_BANKS);
        say(format!(
            "The members have made member {overseer} the overseer, which has enrolled the banks {payer} and {payee}."
        ));
        let (from, to, target) = (AccountId(0), AccountId(1), Target::Institution(InstitutionId(1)));
        for (restriction, verb, expected) in [
            (Restriction::BOTH, "stopped", Outcome::Frozen),
            (Restriction::NONE, "restored", Outcome::Settled),
        ] {
            sample_banks::give(&self.client, overseer, RegistryOrder::Restrict { target, restriction })
                .await?;
            let payment =
                Action::Transfers(vec![Transfer { from, to, amount: 100, reference: "demo".into() }]);
            let submission = self.client.sign(&self.test.key(TestKey::Account(from)), None, payment);
            let outcome = self.client.submit(&submission, None).await?.outcomes()[0];
            say(format!("The overseer has {verb} {payer}, whose payment is {}.", outcome.name()));
            if outcome != expected {
                return Err(Failure::refused("wrong", format!("that payment should be {}", expected.name())));
            }
        }
        self.show_a_banks_view(payee, [to, from]).await
    }

    async fn show_a_banks_view(&self, bic: &str, [own, rivals]: [AccountId; 2]) -> Result<(), Failure> {
        let bank = Client::new(self.client.network().clone().for_institution(bic), Default::default())?;
        let (record, newest) = (bank.own_record().await?.1, bank.latest_header().await?.height);
        let (mut credits, first) = (0, record.opened.unwrap_or_default().next());
        let count =
            |its: Movement| credits += u32::from(its.outcome.is_success() && its.line.transfer.to == own);
        bank.movements(Holder::Account(own), first..=newest, count).await?;
        if !bank.account(rivals, None).await.is_err_and(|its| its.is_refusal(Cause::NotFound)) {
            return Err(Failure::refused("wrong", format!("{bic} should not see account {rivals}")));
        }
        say(format!(
            "{bic} reads {credits} credit(s) in its own feed, and is told that its payer's account {rivals} does not exist."
        ));
        Ok(())
    }

    async fn admit_a_member(&mut self, folder: &Path) -> Result<ValidatorId, Failure> {
        let host = Host::free_on_loopback(1).ok_or_else(no_ports)?.remove(0);
        let newest = self.client.latest_header().await?;
        let (member, _) = admit(&self.client, &newest, folder, ("Newcomer".into(), &host), PATIENCE).await?;
        say(format!("The members have admitted member {member}, whose validator starts with an empty disk."));
        self.processes.add(member);
        self.processes.start(member).map_err(process_failure)?;
        self.processes.wait_ready(&self.client, PATIENCE).await.map_err(process_failure)?;
        say(format!("Validator {member} has caught up, and votes."));
        Ok(member)
    }

    /// Returns how many validators signed it.
    async fn check_a_receipt_offline(&self) -> Result<usize, Failure> {
        let (from, to) = (AccountId(0), AccountId(1));
        let payment = Action::Transfers(vec![Transfer { from, to, amount: 100, reference: "demo".into() }]);
        let submission = self.client.sign(&self.test.key(TestKey::Account(from)), None, payment);
        let confirmation = self.client.submit(&submission, None).await?;
        let (receipt, known) = (self.client.export(&confirmation), self.client.epochs());
        let provenance = receipt.check_from(known).map_err(|error| Failure::refused("wrong", error))?;
        let (signatures, bytes) = (confirmation.signatures(), encode(&receipt).len());
        say(format!(
            "A receipt of {bytes} bytes checks offline, from the genesis alone: {} in block {}, sealed by \
             {signatures} validators under {}.",
            confirmation.outcomes()[0].name(),
            confirmation.height(),
            provenance.protocol,
        ));
        Ok(signatures)
    }
}

async fn show_progress(progress: Arc<Mutex<Progress>>, start: Instant) {
    let mut before = 0;
    for second in 1..=LOAD_DURATION.as_secs() {
        sleep_until(start + Duration::from_secs(second)).await;
        let Progress { tally, cited, .. } = &*progress.lock();
        // The run takes its results away when the last receipt is in.
        if let Some(rate) = tally.settled.checked_sub(before) {
            note!("  {second:>2} s {:>8} settled {rate:>7}/s   height {}", tally.settled, cited.newest());
            before = tally.settled;
        }
    }
}

impl Recap {
    fn text(&self) -> String {
        let Self { validators, protocols: [first, second], bench, audit, .. } = self;
        let Summary { sent, settled, wrong, longest_gap_ms, .. } = bench;
        let [p50, p99, max] = [bench.p50_ms, bench.p99_ms, bench.max_ms].map(Wait);
        let verdict = audit.verdict();
        let mut lines = vec![
            format!(
                "\n{validators} validators lost their leader and went from {first} to {second} under load."
            ),
            format!("  transfers  {settled} of {sent} settled, {wrong} wrong"),
            format!("  wait       p50 {p50}, p99 {p99}, longest {max}"),
            format!("  gap        {longest_gap_ms} ms at most between receipts"),
            format!(
                "  audit      {verdict}: {} blocks, on which {} validators agree",
                audit.height,
                audit.agreeing.len()
            ),
        ];
        lines.extend(
            bench.problems.iter().chain(&audit.problems).map(|problem| format!("  problem    {problem}")),
        );
        lines.push("For a network of your own: switchyard testnet --dir net".into());
        lines.join("\n")
    }
}
