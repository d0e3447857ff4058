//! The kinds of motion, apart from a [decision to recover](crate::decision).

use serde_json::{Value, json};
use switchyard_types::{
    Activation, Committee, CurrencyMotion, FaultModel, HistoryGap, ImportMotion, MembershipMotion, Motion,
    OperatorChange, RegistryMotion, Switch, Threshold, ValidatorSet,
};
use switchyard_user_io::Report;

use crate::Business;
use crate::words::{
    describe_currency_motion, describe_membership_motion, describe_motion, describe_operator_change,
    describe_registry_motion,
};

impl Business for Motion {
    const FORMAT: &str = "switchyard switch";

    fn describe(&self) -> String {
        describe_motion(self)
    }

    fn to_json(&self) -> Value {
        let Self { switch: Switch { protocol, model, height }, cancel, .. } = self;
        json!({"protocol": protocol, "model": model, "height": height, "cancel": cancel})
    }
}

impl Business for MembershipMotion {
    const FORMAT: &str = "switchyard membership";

    fn describe(&self) -> String {
        describe_membership_motion(self)
    }

    fn consequences(&self, members: ValidatorSet) -> Option<Report> {
        let [old, new] = [members.len().max(1), self.size_after(members)].map(Committee::new);
        let (size, liars, quorum) = (new.size(), new.liars_max(), new.quorum(FaultModel::Byzantine));
        let than = if liars < old.liars_max() { "FEWER than" } else { "against" };
        let text = format!(
            "{size} members would survive {liars} liar(s), {than} {} now. Their quorum is {quorum}, or {} under raft",
            old.liars_max(),
            new.quorum(FaultModel::Crash)
        );
        Some(Report::new(
            text,
            json!({ "size": size, "liars": liars, "liars_before": old.liars_max(), "quorum": quorum }),
        ))
    }
}

impl Business for OperatorChange {
    const FORMAT: &str = "switchyard operator change";

    fn describe(&self) -> String {
        describe_operator_change(self)
    }
}

impl Business for CurrencyMotion {
    const FORMAT: &str = "switchyard currency motion";

    fn describe(&self) -> String {
        describe_currency_motion(self)
    }
}

impl Business for RegistryMotion {
    const FORMAT: &str = "switchyard oversight motion";

    fn describe(&self) -> String {
        describe_registry_motion(self)
    }
}

impl Business for Activation {
    const FORMAT: &str = "switchyard upgrade";

    fn describe(&self) -> String {
        let version = self.version;
        match self.threshold {
            Some(Threshold::Most) => {
                format!("activate version {version} once 41 in every 49 validators are ready")
            }
            Some(Threshold::Quorum) => format!("activate version {version} once a bare quorum is ready"),
            None => format!("cancel the activation of version {version}"),
        }
    }
}

impl Business for ImportMotion {
    const FORMAT: &str = "switchyard import of old names";

    fn describe(&self) -> String {
        let gap = self
            .gap
            .map(|HistoryGap { first, last }| format!(", which may lack names of blocks {first} to {last}"));
        format!("import the list of old names {}{}", self.root, gap.unwrap_or_default())
    }
}
