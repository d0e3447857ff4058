//! The name under which a job's refused lines are paid. It follows from that job's name, since under a name of the
//! user's choosing the same results could be paid any number of times.
//!
//! A result must keep its `from`, `index`, `id` and `name`. Nothing is paid if a line is listed twice, if the chain does not
//! show a line as refused, or if a spreadsheet has rewritten a reference, as from `000123` to `123`. Lines keep the tags,
//! digests and groups that the results give them, but you must give `--all-or-nothing` again.
//!
//! For a job whose submissions a program has signed itself, you must also give `--name`. That is the name under which the
//! program has retried any lines, or else `NAME+refused`.

use switchyard_client::{Client, Job, NameFamily};
use switchyard_user_io::Failure;

/// Release 0.4.0 paid refused lines under any name, and claimed none. So a name that the user has `given` counts if these
/// payers have used it, and of a job without claims only the user knows whether there is such a name. A job
/// with claims has no such run, since the validators that took them let that release begin no job.
pub async fn label(
    client: &Client,
    first_job: &str,
    retry: &Job,
    given: Option<String>,
) -> Result<String, Failure> {
    let payers = Vec::from_iter(retry.actors());
    if let Some(given) = given.as_ref().filter(|given| *given != first_job)
        && client.name_families(given, &payers).await?.iter().any(|family| !family.parts().is_empty())
    {
        return Ok(given.clone());
    }
    let (label, families) = (retry.label().to_owned(), client.name_families(first_job, &payers).await?);
    if given.as_ref() == Some(&label)
        || families.iter().all(NameFamily::is_claimed)
        || families.iter().any(NameFamily::is_retried)
    {
        return Ok(label);
    }
    let message = format!(
        "the job {first_job:?} may be from an earlier release, which sent refused lines under any name, so nothing was \
         sent. If these lines have been sent again, give that run's --name. If they have not, give --name {label:?}"
    );
    Err(Failure::input("usage", message))
}
