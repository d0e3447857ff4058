//! The names that follow from a job's own: that of its retry, and that of its rest after the upgrade to version 3.

use switchyard_crypto::HashDomain;

use crate::limits::NAME_BYTES_MAX;

const AGAIN: HashDomain = HashDomain::new("switchyard 1 again");
const REFUSED: &str = "+refused";
const REST: &str = "+rest";

/// The name under which the refused lines of the job `label` are paid.
pub fn refused_label(label: &str) -> String {
    derived_label(label, REFUSED)
}

pub fn rest_label(label: &str) -> String {
    derived_label(label, REST)
}

fn derived_label(label: &str, ending: &str) -> String {
    let longer = Some(format!("{label}{ending}")).filter(|label| label.len() <= NAME_BYTES_MAX);
    longer.unwrap_or_else(|| format!("{:.32}{ending}", hex::encode(AGAIN.hash(label.as_bytes()).0)))
}

/// The name whose refused lines a job with this `label` pays, or for a long name its hash.
pub fn retried_label(label: &str) -> Option<&str> {
    label.strip_suffix(REFUSED)
}

pub fn is_derived_label(label: &str) -> bool {
    label.ends_with(REFUSED) || label.ends_with(REST)
}

/// What the names of a job's tries start with, from the try `label` on. That changes whenever a name would get too long, and
/// each further stem serves four tries.
pub fn stems_of_tries(label: &str) -> impl Iterator<Item = String> {
    let mut last = None;
    std::iter::successors(Some(label.to_owned()), |label| Some(refused_label(label)))
        .map(|label| label.trim_end_matches(REFUSED).to_owned())
        .filter(move |stem| last.replace(stem.clone()).as_ref() != Some(stem))
}
