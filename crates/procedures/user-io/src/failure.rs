//! How a procedure or a command ends when it cannot do its job.

use std::fmt::Display;
use std::path::Path;
use std::process::ExitCode;

use serde::Serialize;
use serde_json::{Map, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The command has done its job.
    Done = 0,
    /// Something was refused or is wrong. For a payment file, that may be a single line. Read `status` or `error`.
    Refused = 1,
    /// The usage or the input is bad, and nothing was sent. Correct it.
    Input = 2,
    /// It cannot be done now, and no payment or order was sent. Try again later.
    NotNow = 3,
    /// The outcome is unknown: no answer came, it could not be written, or only a later release can read it. Run the
    /// same command under the same name, or do as the message says.
    Unknown = 4,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Serialises as `{"error": code, "message": ..., further fields}`.
///
/// A code is the name of an outcome or of a refusal, or one of these, with its exit status. The manual is generated from this list.
///
/// - `bad_address` (2): The address of a validator or an observer cannot be used.
/// - `bad_application` (1): A newcomer's application was altered, or is for another network.
/// - `bad_approval` (1): An approval in the file is not for this motion.
/// - `bad_archive` (2): The archive's URL cannot be used, or the archive is another network's.
/// - `bad_config` (2): The process cannot start with these settings or this data.
/// - `bad_file` (2): A file cannot be read, understood or created.
/// - `bad_genesis` (2): The genesis would not be valid.
/// - `cancelled` (1): The switch was cancelled while the command waited for it.
/// - `damaged_archive` (3): An object of the archive is missing or altered.
/// - `dated_ahead` (1): The genesis is dated in the future.
/// - `device_refused` (2): A key's device has refused, as for a wrong PIN.
/// - `device_unavailable` (3): A key's device is absent, faulty or slow.
/// - `failed` (1): The process has stopped for a cause that may pass, such as a full disk.
/// - `halted` (1 or 2): A validator or an observer has stopped, and needs its operator.
/// - `higher_certificate` (1): A validator holds a later certificate than the decision to recover keeps.
/// - `higher_seal` (1): A validator has sealed a block that the decision to recover leaves out.
/// - `history_gap` (1): The list of old names may be incomplete, and `--accept-gap` was not given.
/// - `interrupted` (1): A signal has stopped the demo.
/// - `invalid` (1 or 2): The receipt proves nothing (1), or the submission breaks the format (2).
/// - `later_copy` (1): An observer or an archive holds later blocks than the decision to recover keeps.
/// - `may_lose_receipts` (3): Too few disks are left to rule out that the recovery undoes a receipt.
/// - `may_reuse_accounts` (3): Too few validators remember which account numbers were given out.
/// - `names_missing` (1): The list of old names lacks some that your validator knows.
/// - `needs_checkpoint` (2): The receipt starts from a checkpoint, and you have given none that is as recent.
/// - `newer_format` (4): Only a later release can read the answer.
/// - `not_admitted` (3): No member has this validator key yet.
/// - `not_borne_out` (1): The decision to recover misstates what the validators know.
/// - `not_enough_validators` (3): Too few validators are up, so the change would stall the network.
/// - `not_ready` (3): A test network's validators did not become ready in time.
/// - `not_refused` (1): A retry has found no refusal on the chain, and has sent nothing.
/// - `not_stalled` (1): A quorum votes, so there is nothing to recover from.
/// - `other_accounts` (1): The member's accounts in the genesis differ from its own file.
/// - `output_lost` (4): The output could not be written. Whatever was sent stands.
/// - `port_busy` (2 or 3): A test network's ports are not free.
/// - `protocol_missing` (3): Some validators lack the protocol, and would halt at the switch.
/// - `refused` (1): The validators have refused for the cause that the message gives.
/// - `reuses_accounts` (2): The recovery would give an account number out again.
/// - `stalled` (1): The demo's network has stalled.
/// - `system` (3): The operating system has refused something, such as a port.
/// - `unavailable` (3): No answer can be had now.
/// - `undecided` (3): Another file is reserving the same name. Run both again.
/// - `unfinished_at_upgrade` (4): An earlier release began this job, and may have paid the listed lines.
/// - `unknown` (4): The payment or the order may have taken effect. Run the same command again.
/// - `unknown_protocol` (2): This release has no such protocol.
/// - `unproved` (3): A validator has not proved its chain to `recover`, or only replaced keys prove the newest backup.
/// - `unsigned` (1): Not every member has signed the genesis.
/// - `usage` (2): The options are wrong.
/// - `used_before_upgrade` (1): The name has paid under a release that let names be used again. Nothing was paid now.
/// - `wastes_accounts` (2): The recovery would retire far more account numbers than were given out.
/// - `wrong` (1 or 4): More validators have given false answers than can lie, or a check has failed. Only `outcome` exits with 4.
/// - `wrong_fingerprint` (1): The genesis has another fingerprint than the one that was given.
#[derive(Debug, Serialize)]
pub struct Failure {
    #[serde(skip)]
    exit: Exit,
    /// Scripts match on it.
    #[serde(rename = "error")]
    code: &'static str,
    message: String,
    #[serde(flatten)]
    fields: Map<String, Value>,
    #[serde(skip)]
    is_logged: bool,
}

impl Display for Failure {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.message.fmt(out)
    }
}

impl Failure {
    pub fn new(exit: Exit, code: &'static str, message: impl Display) -> Self {
        Self { exit, code, message: message.to_string(), fields: Map::new(), is_logged: false }
    }

    pub fn refused(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Refused, code, message)
    }

    pub fn input(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Input, code, message)
    }

    pub fn not_now(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::NotNow, code, message)
    }

    /// The message must say how to find out safely.
    pub fn unknown(code: &'static str, message: impl Display) -> Self {
        Self::new(Exit::Unknown, code, message)
    }

    /// A file that the user named cannot be read, understood or created.
    pub fn file(path: &Path, cause: impl Display) -> Self {
        Self::input("bad_file", format!("{}: {cause}", path.display()))
    }

    /// The command may have moved money, so the status must not read as a refusal or as "nothing was sent".
    pub fn output_lost(place: impl Display, cause: impl Display) -> Self {
        let message = format!(
            "{place} could not be written: {cause}. Whatever was sent stands, so repeat a payment or an order only \
             under the name that it had"
        );
        Self::unknown("output_lost", message)
    }

    /// Only a later release can tell, so the status must not read as a refusal.
    pub fn newer_format(message: impl Display) -> Self {
        Self::unknown("newer_format", message)
    }

    pub fn is_unavailable(&self) -> bool {
        self.code == "unavailable"
    }

    pub fn is_conflict(&self) -> bool {
        self.code == "conflict"
    }

    pub fn message(&self) -> &str {
        &self.message
    }

    pub fn exit(&self) -> Exit {
        self.exit
    }

    /// Adds a field to the JSON form.
    #[must_use]
    pub fn with(mut self, field: &str, value: impl Serialize) -> Self {
        self.fields.insert(field.into(), serde_json::json!(value));
        self
    }

    /// A failure that is the last line of a log is not printed after it again.
    #[must_use]
    pub fn logged(self, is_logged: bool) -> Self {
        Self { is_logged, ..self }
    }

    pub fn is_logged(&self) -> bool {
        self.is_logged
    }
}
