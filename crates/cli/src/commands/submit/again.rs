//! The name under which a job's refused lines are paid. It follows from that job's name, since under a name of the
//! user's choosing the same results could be paid any number of times.
//!
//! A result must keep its `from`, `index`, `id` and `name`. Nothing is paid if a line is listed twice, if the chain does not
//! show a line as refused, or if a spreadsheet has rewritten a reference, as from `000123` to `123`. Lines keep the tags,
//! digests and groups that the results give them, but you must give `--all-or-nothing` again.
//!
//! For a job whose submissions a program has signed itself, you must also give `--name`. That is the name under which the
//! program has retried any lines, or else `NAME+refused`.

use switchyard_client::{Client, Job, claim_label};

use crate::failure::Failure;

/// Release 0.4.0 paid refused lines under any name, and claimed none. So a name that the user has `given` counts if these
/// payers have used it, and of a job without claims only the user knows whether there is such a name. A job
/// with claims has no such run, since the validators that took them let that release begin no job.
pub async fn label(
    client: &Client,
    first_job: &str,
    retry: &Job,
    given: Option<String>,
) -> Result<String, Failure> {
    let parts: Vec<_> = retry.actors().map(|payer| (payer, 0)).collect();
    let users_of = async |label: &str| {
        client.first_uses(label, &parts).await.map(|found| found.uses.iter().flatten().count())
    };
    if let Some(given) = &given
        && users_of(given).await? > 0
    {
        return Ok(given.clone());
    }
    let label = retry.label().to_owned();
    if given.as_ref() == Some(&label)
        || users_of(&claim_label(first_job, 0)).await? == parts.len()
        || users_of(&label).await? > 0
    {
        return Ok(label);
    }
    let message = format!(
        "the job {first_job:?} may be from an earlier release, which sent refused lines under any name, so nothing was \
         sent. If these lines have been sent again, give that run's --name. If they have not, give --name {label:?}"
    );
    Err(Failure::input("usage", message))
}
