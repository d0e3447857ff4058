//! An order that was signed offline.
//!
//! A submission can be ordered for only a minute after the time in its id. So the file holds the order's
//! signature under one id for each half minute, and its name sees to it that only one of them takes effect.
//!
//! Sending an order again gives its first result, even after its hours have passed. The offline machine's clock may be up to
//! an hour fast.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::json;
use switchyard_client::{Keys, Placement, Signer, now};
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{
    Action, Content, Cut, Generation, MemberOrder, Name, NetworkId, PublicKey, Signature, Submission,
    SubmissionId, Terms, Timestamp, ValidatorId, encode,
};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Document, Failure, Report};

use crate::words::describe_order;

const ID_STEP: Duration = Duration::from_secs(ID_LATE_MAX.as_secs() / 2);
/// The clock of a machine that is never online drifts, so the ids begin this long before its present.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderFile {
    network: NetworkId,
    /// Files of earlier releases have none. They can no longer be sent, but still find what became of their orders.
    #[serde(default)]
    pub generation: Option<Generation>,
    pub member: ValidatorId,
    key: PublicKey,
    pub name: String,
    /// A [`MemberOrder`], encoded, in hexadecimal.
    order: String,
    /// The time in the first id.
    from: Timestamp,
    /// The rest of each id. Files of earlier releases have none, and take it from the order.
    #[serde(default)]
    salt: Option<[u8; 10]>,
    signatures: Vec<Signature>,
}

impl Document for OrderFile {
    const FORMAT: &str = "switchyard order";
    const VERSION: u32 = 1;
    /// Whoever holds it can send it.
    const PLACEMENT: Placement = Placement::ReplaceSecret;
}

impl OrderFile {
    pub fn sign(
        (network, generation): (NetworkId, Generation),
        key: &Signer,
        member: ValidatorId,
        order: MemberOrder,
        name: Option<String>,
        valid: Duration,
    ) -> Result<Signed, Failure> {
        let name = name.unwrap_or_else(|| format!("order-{}", hex::encode(rand::random::<[u8; 16]>())));
        let from = Timestamp(0) + (now() - Timestamp(0)).saturating_sub(CLOCK_ERROR_MAX);
        let (encoded, signatures) = (hex::encode(encode(&order)), Vec::new());
        let mut file = Self {
            network,
            generation: Some(generation),
            member,
            key: key.public_key(),
            name,
            order: encoded,
            from,
            salt: Some(rand::random()),
            signatures,
        };
        let steps = 0..(CLOCK_ERROR_MAX + valid).div_duration_f64(ID_STEP) as u32;
        file.signatures = steps
            .map(|step| Ok(key.sign_content(&network, file.content(order.clone(), step))?.signature))
            .collect::<Result<_, Failure>>()?;
        Ok(Signed { file, order })
    }

    fn content(&self, order: MemberOrder, step: u32) -> Content {
        let action = Action::Member { member: self.member, order };
        let mut name = Name::of_job(&self.name, &action);
        if self.generation.is_none() {
            name.cut = Cut::Part(0);
        }
        let id = SubmissionId::new(
            self.from + ID_STEP * step,
            self.salt.as_ref().unwrap_or(name.job.first_chunk().expect("a job has 16 bytes")),
        );
        Content { id, terms: self.generation.map_or(Terms::VERSION_2, Terms::of), name: Some(name), action }
    }

    pub fn until(&self) -> Timestamp {
        self.from + ID_STEP * self.signatures.len() as u32
    }

    pub fn load(path: &Path, network: &NetworkId) -> Result<Self, Failure> {
        let file = Self::read(path)?;
        if file.network != *network {
            return Err(Failure::file(path, "the order is for a network with another genesis"));
        }
        file.submission(0, path).map(|_| file)
    }

    pub fn order(&self, path: &Path) -> Result<MemberOrder, Failure> {
        let order = hex::decode(&self.order).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        order.ok_or_else(|| Failure::file(path, "its order cannot be decoded"))
    }

    /// Fails unless the order holds at this `time`. After its hours, that is final only from [`Self::last_time`] on.
    pub fn require_valid_at(&self, time: Timestamp) -> Result<(), Failure> {
        if (self.from..self.until()).contains(&time) {
            return Ok(());
        }
        let (from, until) = (show_time(self.from), show_time(self.until()));
        let message = format!(
            "nothing was sent: the order holds from {from} until {until}. Sign it again, under its name"
        );
        Err(Failure::refused(if time < self.from { "early" } else { "expired" }, message))
    }

    /// No later block can include any copy.
    pub fn last_time(&self) -> Timestamp {
        self.until() + (ID_LATE_MAX - ID_STEP)
    }

    /// The copy whose id has at least half of its life ahead, or else the last.
    pub fn submission_at(&self, time: Timestamp, path: &Path) -> Result<Submission, Failure> {
        let step = (time - self.from).div_duration_f64(ID_STEP) as usize;
        self.submission(step.min(self.signatures.len() - 1) as u32, path)
    }

    fn submission(&self, step: u32, path: &Path) -> Result<Submission, Failure> {
        let content = self.content(self.order(path)?, step);
        let submission = (self.signatures.get(step as usize))
            .map(|&signature| Submission { key: self.key, signature, content })
            .filter(|its| its.is_signed_for(&self.network));
        submission.ok_or_else(|| Failure::file(path, "it has been changed since it was signed"))
    }
}

/// A file that has yet to be written, with the order that it holds.
pub struct Signed {
    file: OrderFile,
    order: MemberOrder,
}

impl Signed {
    pub fn save(self, path: &Path) -> Result<Report, Failure> {
        self.file.write(path)?;
        let (OrderFile { member, name, .. }, until) = (&self.file, show_time(self.file.until()));
        let text = format!(
            "wrote {}: member {member} {}\nnothing was sent. Anyone with the file can `switchyard order send` it until {until}, or the next recovery",
            path.display(),
            describe_order(&self.order)
        );
        Ok(Report::new(
            text,
            json!({"status": "signed", "member": member, "name": name, "valid_until": until}),
        ))
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Digest, SecretKey};

    use super::*;

    #[test]
    fn orders_that_differ_only_in_name_share_no_id_and_an_older_file_keeps_its_own() {
        let key = Signer::from(SecretKey::from_seed(&[1; 32]));
        let order = MemberOrder::OpenAccount { key: key.public_key() };
        let sign = |name: &str| {
            let signed = OrderFile::sign(
                (Digest::ZERO, Generation(Digest::ZERO)),
                &key,
                ValidatorId(0),
                order.clone(),
                Some(name.into()),
                ID_STEP,
            );
            OrderFile { from: Timestamp(0), ..signed.unwrap().file }
        };
        let id = |file: &OrderFile| file.content(order.clone(), 0).id;
        assert_ne!(id(&sign("till-1")), id(&sign("till-2")));

        let mut older = serde_json::to_value(sign("till-1")).unwrap();
        older.as_object_mut().unwrap().remove("salt");
        let job = Name::of_job("", &Action::Member { member: ValidatorId(0), order: order.clone() }).job;
        assert_eq!(
            id(&serde_json::from_value(older).unwrap()),
            SubmissionId::new(Timestamp(0), job.first_chunk().unwrap())
        );
    }
}
