//! Placing a hold, and the payee's answer.

use std::time::Duration;

use switchyard_crypto::HashDomain;
use switchyard_types::limits::HOLD_LIFE_MAX;
use switchyard_types::{
    AccountId, Digest, FormatVersion, Height, HoldId, HoldKind, HoldLabels, HoldRecord, HoldState,
    HolderCell, LabelTail, Line, Operation, Outcome, Timestamp, Transfer, ValidatorId,
};

use super::table::Found;
use crate::lines::{Occasion, Verdict, require};
use crate::memo::prefix;
use crate::names::day_of;
use crate::register::Stamp;
use crate::state::State;

/// Records that may live longer have shares of their own, so that they cannot take the room of instant payments.
const SHORT_LIFE_MAX: Duration = Duration::from_secs(300);

const LABEL: HashDomain = HashDomain::new("switchyard 4 hold label");
const BLANK: [u8; 8] = LabelTail::BLANK_MARK;

/// All that version 4 kept: the mark of the reference, and that of the payment's identity: its tag, its digest and whether it is a return.
fn label_marks(hold: &HoldId, Line { transfer, detail }: &Line) -> [[u8; 8]; 2] {
    let (reference, identity) = (&transfer.reference, (detail.tag, detail.digest, detail.is_return));
    [
        if reference.is_empty() { BLANK } else { prefix(LABEL.hash_value(&(hold, reference))) },
        if identity == (None, None, false) { BLANK } else { prefix(LABEL.hash_value(&(hold, identity))) },
    ]
}

impl State {
    /// An open record for which the `signer`, an account and its member, has room. `needed` is how many its line adds in all.
    pub(super) fn new_record(
        &self,
        (id, until, kind): (&Digest, Timestamp, HoldKind),
        signer: (AccountId, ValidatorId),
        needed: u32,
        Occasion { stamp, is_named }: Occasion,
    ) -> Result<HoldRecord, Outcome> {
        require(stamp.time <= until, Outcome::DeadlinePassed)?;
        require(until <= stamp.time + HOLD_LIFE_MAX, Outcome::DeadlineTooFar)?;
        let is_long = until > stamp.time + SHORT_LIFE_MAX;
        let room = self.find_room(signer, is_long, needed).ok_or(Outcome::TooManyHolds)?;
        Ok(HoldRecord { id: *id, until, placed: stamp.height, ended: None, room, is_named, kind })
    }

    pub fn place_hold(
        &mut self,
        id: &HoldId,
        line @ Line { transfer, .. }: &Line,
        until: Timestamp,
        occasion: Occasion,
    ) -> Verdict {
        let holder @ HolderCell { member, .. } = self.check_parties(transfer)?;
        self.check_running(holder)?;
        self.check_funds(transfer)?;
        require(self.holds.find(id).is_none(), Outcome::DuplicateHold)?;
        let &Transfer { from: payer, to: payee, amount, .. } = transfer;
        let kind = HoldKind::Hold { payer, payee, amount, state: HoldState::Open };
        let record = self.new_record((id, until, kind), (payer, member), 1, occasion)?;
        let tail = match self.governance.epoch.version {
            version if version >= FormatVersion::V5 => {
                self.holds.insert_labels(&HoldLabels::of(line.as_ref()))
            }
            FormatVersion::V4 => LabelTail::Marks(label_marks(id, line)),
            _ => LabelTail::Unknown,
        };
        let open = self.holds.insert(record);
        self.holds.set_label_tail(&open, tail);
        Ok(Outcome::Held)
    }

    /// The end of a named hold or deal is kept for good, so each uses one of its payer's names for the day.
    pub fn charge_named_holds(&mut self, lines: &[Line], outcomes: &[Outcome], now: Timestamp) {
        for (Line { transfer, detail }, outcome) in lines.iter().zip(outcomes) {
            let may_name_a_record = matches!(
                detail.operation,
                Operation::Hold { .. } | Operation::Join(_) | Operation::Cancel(_)
            );
            if may_name_a_record && outcome.is_success() {
                let member =
                    self.sponsor(self.accounts.holder(transfer.from).expect("its line has succeeded").member);
                self.quota.charge((transfer.from, member), day_of(now), false, &self.charter.capacity.names);
            }
        }
    }

    /// The hold that a payee's line names, if it can still be answered. The payer's statement shows that line, so it may have
    /// no labels other than the hold's.
    #[inline(always)]
    fn open_hold(
        &self,
        id: &HoldId,
        line @ Line { transfer, .. }: &Line,
        held: u64,
        now: Timestamp,
    ) -> Result<Found, Outcome> {
        let found = self.holds.find(id).ok_or(Outcome::UnknownHold)?;
        let HoldKind::Hold { payer, payee, amount, state } = found.record.kind else {
            return Err(Outcome::UnknownHold);
        };
        require((payer, payee, amount) == (transfer.from, transfer.to, held), Outcome::UnknownHold)?;
        match state {
            HoldState::Open if now <= found.record.until => {
                let agrees = match self.holds.label_tail(&found) {
                    LabelTail::Cell(_) => self.holds.labels(&found).admit(HoldLabels::of(line.as_ref())),
                    LabelTail::Marks(placed) => label_marks(id, line)
                        .into_iter()
                        .zip(placed)
                        .all(|(mark, placed)| mark == placed || mark == BLANK),
                    LabelTail::Unknown => true,
                };
                require(agrees, Outcome::UnknownHold).map(|()| found)
            }
            HoldState::Open | HoldState::Expired => Err(Outcome::DeadlinePassed),
            HoldState::Accepted { .. } => Err(Outcome::AlreadyAccepted),
            HoldState::Rejected { .. } => Err(Outcome::AlreadyRejected),
        }
    }

    pub fn accept_hold(&mut self, id: &HoldId, line: &Line, held: u64, stamp: Stamp) -> Verdict {
        let (found, transfer) = (self.open_hold(id, line, held, stamp.time)?, &line.transfer);
        self.check_running(self.check_parties(transfer)?)?;
        self.check_resumed(transfer.to)?;
        self.end_hold(&found, HoldState::Accepted { amount: transfer.amount }, stamp.height);
        Ok(Outcome::Settled)
    }

    pub fn reject_hold(&mut self, id: &HoldId, line: &Line, reason: [u8; 4], stamp: Stamp) -> Verdict {
        let found = self.open_hold(id, line, line.transfer.amount, stamp.time)?;
        self.check_resumed(line.transfer.to)?;
        self.end_hold(&found, HoldState::Rejected { reason }, stamp.height);
        Ok(Outcome::Released)
    }

    #[inline(always)]
    pub(super) fn end_hold(&mut self, found: &Found, end: HoldState, height: Height) {
        let mut record = HoldRecord { ended: Some(height), ..found.record };
        let HoldKind::Hold { state: state @ HoldState::Open, .. } = &mut record.kind else {
            unreachable!("a hold ends only once")
        };
        *state = end;
        self.holds.remove_labels(found);
        self.holds.replace(found, &record);
    }
}
