//! The status, for a person.

use switchyard_engine::Versions;
use switchyard_types::{Equivocation, FaultModel, ValidatorId};

use super::diagnosis::State;
use super::{Row, Status};

pub fn render(status: &Status) -> String {
    let Status {
        name, network, validator, height, epoch, protocol, round, voters, quorum, diagnosis, ..
    } = status;
    let state = match diagnosis.state {
        State::Idle => "idle",
        State::Settling => "settling",
        State::Stalled => "STALLED",
        State::Behind => "behind",
        State::ClocksDiffer => "CLOCKS DIFFER",
        State::Suspended => "SUSPENDED",
    };
    let model = match status.model {
        FaultModel::Crash => "survives crashes only",
        FaultModel::Byzantine => "survives liars",
    };
    let for_switch = diagnosis.switch_quorum.filter(|needed| needed != quorum);
    let for_switch = for_switch.map_or(String::new(), |needed| format!(", or {needed} for the switch"));
    let (leader, may_fail, size) = (or_dash(status.leader), diagnosis.may_fail, status.validators.len());
    let [buffered, cap] =
        [status.buffered_bytes, status.buffer_cap_bytes].map(|bytes| bytes as f64 / f64::from(1 << 20));
    let mut lines = vec![
        format!("network   {name} ({network:?}), as validator {validator} sees it"),
        format!("state     {state}: {}", diagnosis.explanation),
        format!("height    {height}, in epoch {epoch}"),
        format!("rate      {} transfers a second", status.transfers_per_second),
        format!("protocol  {protocol} ({model}), round {round}, leader {leader}"),
        format!(
            "quorum    {voters} of {size} vote and it takes {quorum}{for_switch}; {may_fail} more may fail"
        ),
        format!("buffers   {buffered:.1} of {cap:.0} MiB"),
    ];
    let list = |validators: &[ValidatorId]| {
        validators.iter().map(ValidatorId::to_string).collect::<Vec<_>>().join(", ")
    };
    let Versions { active, runs, ready, needed } = &status.versions;
    let due = (runs > active).then(|| format!("; the activation of version {} is due", active.next()));
    lines.push(format!("version   {active}{}", due.unwrap_or_default()));
    if needed.is_some() || !ready.is_empty() {
        let takes =
            needed.map_or("a motion to activate it".into(), |needed| format!("{needed} to activate it"));
        let (count, next) = (ready.len(), active.next());
        lines.push(format!("upgrade   {count} of {size} are ready for version {next}, and it takes {takes}"));
        let all = status.validators.iter().map(|row| row.validator);
        let unready: Vec<_> = all.filter(|validator| !ready.contains(validator)).collect();
        lines.extend((!unready.is_empty()).then(|| format!("not ready {}", list(&unready))));
    }
    if let Some(members @ [_, ..]) = status.suspended.as_deref() {
        lines.push(format!(
            "SUSPENDED {}: their accounts cannot pay until they run `member resume`, and nobody's can before an overseer has",
            list(members)
        ));
    }
    lines.extend(status.panel.iter().map(|panel| format!("panel     {}", list(panel))));
    if !diagnosis.missing.is_empty() {
        lines.push(format!("missing   {}", list(&diagnosis.missing)));
    }
    lines.extend(
        status
            .pending_switch
            .iter()
            .map(|to| format!("switch    to {} at height {}", to.protocol, to.height)),
    );
    lines.extend(status.evidence.iter().map(|Equivocation { epoch, first, .. }| {
        let (liar, round) = (first.signer, first.statement.slot.round);
        format!("LIAR      validator {liar} signed two statements for round {round} of epoch {epoch}; --json has both")
    }));
    lines.extend(status.warnings.iter().map(|(warning, speakers)| match speakers[..] {
        [speaker] => format!("warning   from validator {speaker}: {warning}"),
        _ => format!("warning   from {} validators: {warning}", speakers.len()),
    }));
    lines.push(String::new());
    let heading =
        ["", "member", "state", "height", "release", "clock ms", "trip ms", "datagram", "offences", ""];
    lines.extend(table(
        std::iter::once(heading.map(String::from)).chain(status.validators.iter().map(cells)).collect(),
    ));
    // Names, versions and reasons come from other members.
    lines.iter().map(|line| line.replace(char::is_control, "?") + "\n").collect()
}

fn cells(row: &Row) -> [String; 10] {
    [
        row.validator.to_string(),
        row.name.clone(),
        row.state.replace('_', " "),
        or_dash(row.height),
        or_dash(row.version.as_ref()),
        or_dash(row.clock_skew_ms.map(|skew| format!("{skew:+.1}"))),
        or_dash(row.round_trip_ms.map(|trip| format!("{trip:.1}"))),
        or_dash(row.datagram_bytes),
        row.offences.to_string(),
        row.detail.clone().unwrap_or_default(),
    ]
}

fn table<const COLUMNS: usize>(rows: Vec<[String; COLUMNS]>) -> Vec<String> {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; COLUMNS] = std::array::from_fn(width);
    let line = |row: &[String; COLUMNS]| {
        let padded: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        padded.trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
