//! More disks are lost than the network can spare, and the members follow the runbook to recover.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use switchyard_types::{AccountId, FaultModel, Height, TestKey, ValidatorId};

use super::Stage;
use super::disks::BACKUP_AGE;
use crate::record::{IncidentKind, Question};

/// The runbook says to wait until the validators show one height.
const CATCHING_UP: Duration = Duration::from_secs(3);

impl Stage {
    /// Under a crash-only protocol, the lost disks may be all that held a block, so the members must accept a rollback.
    pub fn recover(&mut self, victims: &[ValidatorId]) -> Result<()> {
        let may_lose = self.model() == FaultModel::Crash;
        let latest = Question::Balances { accounts: vec![AccountId(0)], height: None };
        let height_at = |survivor: &ValidatorId| {
            self.runtime.block_on(self.scene.read_at(*survivor, latest.clone())).height()
        };
        let mut survivors = self.scene.honest.iter().filter(|its| !victims.contains(its));
        let saved = survivors.find_map(height_at).context("no survivor shows its height")?;
        self.restart_after(victims, Self::wipe)?;
        let kept = self.decide(may_lose)?;
        ensure!(kept >= saved, "a survivor held block {saved}, and the recovery went back to {kept}");
        Ok(())
    }

    pub fn recover_from_backups(&mut self) -> Result<()> {
        let (all, saved) = (self.scene.honest.clone(), self.height());
        all.iter().try_for_each(|validator| self.back_up(*validator))?;
        self.await_votes(&all)?;
        self.wait(BACKUP_AGE)?;
        self.restart_after(&all, Self::restore)?;
        let kept = self.decide(true)?;
        ensure!(kept >= saved, "the backups held block {saved}, and the recovery went back to {kept}");
        Ok(())
    }

    /// Returns the last block that the recovery has kept.
    fn decide(&mut self, may_lose: bool) -> Result<Height> {
        ensure!(
            self.launch.liars.is_empty(),
            "a drill with liars cannot recover, since they may hide blocks"
        );
        self.await_answers()?;
        self.wait(CATCHING_UP)?;
        let began = self.scene.recorder.now();
        let file = format!("decision-{}.json", began.0);
        self.command(&format!(
            "propose {file} {}",
            if may_lose { "--accept-loss --trust-backups" } else { "" }
        ))?;
        for member in 0..self.scene.committee().quorum(FaultModel::Byzantine) {
            self.command(&format!("approve {file} --member {member} --accept-risk"))?;
        }
        self.command(&format!("submit {file}"))?;
        let frozen = self.freezes_kept_by(&file)?;
        self.resume_members()?;

        let client = &self.scene.client;
        self.runtime.block_on(client.latest_header())?;
        let recovery = client
            .epochs()
            .handoffs()
            .recoveries()
            .next_back()
            .context("there is no recovery")?
            .header
            .height;
        let base = self.runtime.block_on(client.block(Height(recovery.0 - 1)))?.block.header;
        // The follower must note no block between the record's going back and its own.
        let (mut tip, kept) = (self.scene.tip.lock(), base.height);
        self.note(began, &[], IncidentKind::Recovered { undoes_after: may_lose.then_some(kept), frozen });
        if may_lose && tip.height > kept {
            *tip = base;
        }
        Ok(kept)
    }

    fn resume_members(&self) -> Result<()> {
        let client = &self.scene.client;
        let test = client.network().genesis.test.context("a drill runs a test network")?;
        self.runtime.block_on(async {
            let resume =
                async |member| client.resume_member(&test.key(TestKey::Operator(member)), member).await;
            futures_util::future::try_join_all(client.suspended_members().await?.iter().map(resume)).await?;
            Ok(())
        })
    }

    fn freezes_kept_by(&self, file: &str) -> Result<Vec<AccountId>> {
        let bytes = std::fs::read(self.processes.folder(ValidatorId(0)).join("..").join(file))?;
        let decision: serde_json::Value = serde_json::from_slice(&bytes)?;
        let orders = decision["motion"]["undone"]["salvage"]["orders"].as_array().into_iter().flatten();
        let accounts = orders.filter_map(|order| order[1]["freeze"]["account"].as_u64());
        accounts.map(|number| Ok(AccountId(number.try_into()?))).collect()
    }

    fn command(&self, arguments: &str) -> Result<()> {
        let mut command = Command::new(std::path::absolute(&self.launch.switchyard)?);
        command.current_dir(self.processes.folder(ValidatorId(0)).join(".."));
        let output =
            command.arg("recover").args(arguments.split_whitespace()).args(["--net", "."]).output()?;
        ensure!(output.status.success(), "recover {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
