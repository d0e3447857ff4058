//! The steps of a recovery that ask the validators: proposing a decision, checking it and submitting it.

use std::path::Path;
use std::time::Duration;

use switchyard_client::Client;
use switchyard_motions::{LostChains, MotionFile};
use switchyard_types::{Approved, Decision, Finality, Generation, RollbackProof, ValidatorId};
use switchyard_user_io::{Destination, Failure, Report, checkpoint};
use tokio::time::{Instant, sleep};

use crate::findings::Findings;
use crate::{DELIVERY_INTERVAL, Outside, chains, gather_proofs, open_holds, standstill, submit};

/// Whom to ask, and what the asker knows already.
pub struct Inquiry {
    /// What these validators say is disregarded.
    pub without: Vec<ValidatorId>,
    /// The proofs of the asker's newest receipts, which it has checked. A decision that would undo one must accept a rollback.
    pub receipts: Vec<Finality>,
    pub outside: Outside,
    pub timeout: Duration,
}

/// What the drafter chooses. Each field is the option of that name of `switchyard recover propose`.
#[derive(Default)]
pub struct Proposal {
    pub accept_loss: bool,
    pub trust_backups: bool,
    pub next_account: Option<u32>,
    pub keep_seat: Vec<ValidatorId>,
    pub overseer: Option<ValidatorId>,
    pub highest_account: Option<u32>,
}

impl Inquiry {
    /// Writes a decision to `file`, and says what is and is not known.
    pub async fn propose(&self, client: &Client, proposal: Proposal, file: &Path) -> Result<Report, Failure> {
        let Proposal { accept_loss, trust_backups, next_account, keep_seat, overseer, highest_account } =
            proposal;
        let mut findings = self.findings(client, &LostChains::default()).await?;
        if accept_loss && !trust_backups && !findings.has_quorum() {
            findings.require_witnesses()?;
        }
        if accept_loss && !findings.has_quorum() && standstill::copy_from(client, self, &findings).await? {
            findings = self.findings(client, &LostChains::default()).await?;
        }
        let findings = findings.keeping_seats(&keep_seat).naming_overseer(overseer);
        let decision = findings.draft(accept_loss, next_account.unwrap_or_default());
        findings.require_seats_of_leavers(&decision)?;
        findings.require_overseer_named(&decision)?;
        findings.require_sound(&decision)?;
        self.outside.require_kept((client, self.timeout), &findings.epochs, &decision).await?;
        findings.require_risk_taken(&decision)?;
        findings.require_numbers_spared(&decision, highest_account)?;
        if next_account.is_none() {
            findings.require_numbers_known(&decision)?;
        }
        let found = self.with_holds(client, findings.report(&decision), &findings, &decision).await;
        let (lost, members) = (
            LostChains::new(
                findings.chains_to_show(),
                if accept_loss { &findings.certificates } else { &[] },
            ),
            findings.approvers(&decision),
        );
        let report = MotionFile::draft(
            client,
            decision,
            (Generation::first(client.network_id()), members),
            lost,
            file,
        )?;
        Ok(report.followed_by(found))
    }

    /// Checks a decision against what the validators say now.
    pub async fn show(
        &self,
        client: &Client,
        file: &MotionFile<Decision>,
        highest_account: Option<u32>,
    ) -> Result<Report, Failure> {
        let (decision, asker) = (&file.motion, (client, self.timeout));
        let findings = self.findings(client, &file.lost).await?.with_terms_of(decision);
        findings.require_sound(decision)?;
        findings.require_sealed_listed(asker, decision).await?;
        self.outside.require_kept(asker, &findings.epochs, decision).await?;
        findings.require_risk_taken(decision)?;
        findings.require_numbers_spared(decision, highest_account)?;
        let opening = "the validators bear out the motion to".into();
        let found = self.with_holds(client, findings.report(decision), &findings, decision).await;
        Ok(file.report(opening, &client.network().genesis).followed_by(found))
    }

    /// Waits until the validators vote in the new epoch, and writes the checkpoint under which nothing that was given up verifies.
    pub async fn submit(
        &self,
        client: &Client,
        approved: &Approved<Decision>,
        lost: &LostChains,
        checkpoint: Destination,
    ) -> Result<Report, Failure> {
        let (decision, asker) = (&approved.motion, (client, self.timeout));
        let findings = submit::run(client, approved, lost, self).await?;
        let recovered = submit::report(decision, &findings);
        let mut epochs = checkpoint::pinned(client, findings.epochs.clone());
        let approvals = [&approved.approvals[..], &lost.approvals].concat();
        let all_approvals = approved.with_approvals(&approvals, &epochs.before(decision.epoch).electorate());
        RollbackProof::new(&epochs, &all_approvals).into_iter().for_each(|proof| epochs.carry(proof.into()));
        gather_proofs(client, &mut epochs).await;
        chains::pin_sealed(asker, (findings.holder, &mut epochs), decision.base.height).await;
        let report = checkpoint::save(epochs, checkpoint)?.followed_by(recovered);
        Ok(self.with_holds(client, report, &findings, decision).await)
    }

    /// Adds the open holds to the `report` of a decision that accepts a rollback. Until it is carried out, its base may lie a
    /// few blocks beyond the last that can be read.
    async fn with_holds(
        &self,
        client: &Client,
        report: Report,
        findings: &Findings,
        decision: &Decision,
    ) -> Report {
        if !decision.accepts_loss {
            return report;
        }
        let place = (findings.holder, findings.certified.height.min(decision.base.height));
        report.followed_by(open_holds::report(client, place, self.timeout).await)
    }

    pub(crate) async fn findings(&self, client: &Client, lost: &LostChains) -> Result<Findings, Failure> {
        let (genesis, proofs) = (&client.network().genesis, self.receipts.clone());
        let (asker, shown, began) = ((client, self.timeout), lost.check(genesis)?, Instant::now());
        let certificates = [lost.certificates()?, proofs.clone()].concat();
        loop {
            let findings = Findings::gather(asker, &self.without, &shown).await;
            // Validators that have just started may yet begin to listen, and their links may yet come up.
            let may_improve = match &findings {
                Ok(findings) => !findings.cut_off().is_empty(),
                Err(failure) => failure.is_unavailable(),
            };
            if !may_improve || began.elapsed() > self.timeout {
                return Ok(findings?
                    .with_certificates(certificates)
                    .with_receipts(asker, proofs)
                    .await
                    .with_orders(asker)
                    .await);
            }
            sleep(DELIVERY_INTERVAL).await;
        }
    }
}
