//! A file whose lines have been sent under its name before, but without their tags, digests or links.
//!
//! Release 0.6.0 passed over such columns. They now make the file another job, whose plain `conflict` would invite a new name.

use switchyard_client::{Cause, Client, Job, Run};
use switchyard_user_io::{Failure, note};

const SENT_WITHOUT: &str = "these same payments have been sent under this name without their tags, digests or links, so \
                            nothing was sent now. Do not pay them under a new name. To finish that job or see its results, \
                            run it as before, with --ignore-column for each such column and without --all-or-nothing";

/// Begins `job`, or else goes on with what an earlier release has made of its file. Either gets the `conditions`.
pub async fn begin(
    client: &Client,
    job: Job,
    conditions: impl Fn(Job) -> Job,
) -> Result<(Job, Run), Failure> {
    let job = conditions(job);
    let lines = || job.action().lines();
    let conflict = match client.begin(&job).await {
        Err(error) if error.is_refusal(Cause::Conflict) && !lines().all(|line| line.is_plain()) => error,
        run => return Ok((job, run?)),
    };
    let plain = conditions(Job::new(job.label(), lines().map(|line| line.transfer.clone())));
    match client.begin(&plain).await {
        Ok(run) if run.is_new() => Err(conflict.into()),
        // Lines that are meant to settle together must not be finished one by one.
        Ok(run) if run.is_from_before_upgrade() && !lines().any(|line| line.detail.linked) => {
            note!(
                "an earlier release has begun this job without its tags and digests, so none of its lines carries them"
            );
            Ok((plain, run))
        }
        Ok(_) => Err(Failure::refused("conflict", SENT_WITHOUT)),
        Err(error) if error.is_refusal(Cause::Conflict) => Err(conflict.into()),
        Err(error) => Err(error.into()),
    }
}
