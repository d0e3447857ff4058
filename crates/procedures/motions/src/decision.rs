//! A decision to recover, in words. A thief may have acted on the lost chain, so approvers see all that a rollback keeps of it.

use serde_json::{Value, json};
use switchyard_types::{
    ACCOUNTS_MAX, Decision, Frontier, Leaver, Salvage, StandingOrder, Switch, Undone, ValidatorId,
};
use switchyard_user_io::values::list;

use crate::Business;

/// What an account was measured to take of a validator's memory, retired or not, beside its key.
const ACCOUNT_BYTES: u64 = 22;

impl Business for Decision {
    const FORMAT: &str = "switchyard recovery";

    fn describe(&self) -> String {
        let Self { epoch, base: Frontier { height, block, .. }, .. } = self;
        let rollback = if self.accepts_loss {
            "It ACCEPTS A ROLLBACK: any later block is given up, and its payments are undone although they have receipts"
        } else if self.trusts_answers {
            "It RESTS ON THE VALIDATORS' WORD: if liars among them have hidden a later block, its payments are undone \
             although they have receipts"
        } else {
            "It keeps every block that has a receipt"
        };
        format!(
            "end epoch {epoch} after block {height} ({block}), and go on with {} validators. {rollback}{}",
            self.named().len(),
            undone_text(self)
        )
    }

    fn to_json(&self) -> Value {
        let Self { epoch, base, accepts_loss, trusts_answers, undone, .. } = self;
        json!({
            "epoch": epoch, "height": base.height, "block": base.block, "accepts_loss": accepts_loss,
            "trusts_answers": trusts_answers, "undone": accepts_loss.then_some(undone),
        })
    }
}

/// A line for each thing beside payments that the decision takes back, with no line break after the last.
pub fn undone_text(Decision { accepts_loss, undone, .. }: &Decision) -> String {
    let Undone { next_account, generations, validator_keys, operator_keys, protocol, switch, .. } = undone;
    if !accepts_loss {
        return String::new();
    }
    let (left, mib) =
        (ACCOUNTS_MAX.saturating_sub(*next_account), (u64::from(*next_account) * ACCOUNT_BYTES) >> 20);
    let mut text = format!(
        "\naccounts    any that were opened later are gone, and their numbers pay nobody. The next is number {next_account}\n\
         room        {left} numbers are left for good, and those below take about {mib} MiB of each validator's memory\n\
         orders      later orders and motions, such as freezes, new keys and posts, are undone unless listed as kept\n\
         currencies  each that has an issuer is paused until the issuer resumes it\n\
         members     from version 5 on, each one's accounts are suspended until it runs `member resume`\n\
         overseer    if there is one, nothing settles until it has resumed. One that a lost motion has named must be listed as kept"
    );
    if !generations.is_empty() {
        let marks: Vec<_> = generations.iter().map(ToString::to_string).collect();
        text += &format!(
            "\nsupersedes  the chains of these generations are given up whole: {}",
            marks.join(", ")
        );
    }
    let salvage = &undone.signed_salvage().cloned().unwrap_or_default();
    text += &kept_text(salvage);
    text += &forgery_text(&undone.sole_holders);
    for (kind, members, kept) in [
        ("validator", validator_keys, &salvage.validator_keys),
        ("operator", operator_keys, &salvage.operator_keys),
    ] {
        let members = &Vec::from_iter(
            members.iter().copied().filter(|its| kept.iter().all(|(member, _)| member != its)),
        );
        if !members.is_empty() {
            text += &format!(
                "\nkeys        the replaced {kind} keys of these members are back in force: {}",
                list(members)
            );
        }
    }
    for member in undone.signed_seats().into_iter().flatten() {
        text += &format!(
            "\nSEAT        member {member} has retired, and GETS ITS SEAT BACK, with its keys and its accounts"
        );
    }
    for set in &undone.member_sets {
        let members = list(&Vec::from_iter(set.iter()));
        text += &format!(
            "\nmembers     a change is undone, so a quorum of these must approve too, and stop any validator that runs on: {members}"
        );
    }
    if !undone.member_sets.is_empty() {
        text += &format!(
            "\nmembers     newcomers lose their seats, and leavers have theirs again unless listed as retiring. The next member is number {}",
            undone.next_member
        );
    }
    if let Some(version) = undone.version {
        text += &format!(
            "\nversion     the network goes on in version {version}, and validators whose release lacks it stop"
        );
    }
    if let Some(protocol) = protocol {
        text += &format!("\nprotocol    a switch is undone, and the network runs {protocol} again");
    }
    if let Some(Switch { protocol, height, .. }) = switch {
        text += &format!(
            "\nswitch      the one to {protocol} at block {height} is pending, even if it was cancelled later"
        );
    }
    text
}

/// Each line starts with a line break.
fn kept_text(Salvage { validator_keys, operator_keys, leavers, orders, .. }: &Salvage) -> String {
    let keys =
        [("validator", validator_keys), ("operator", operator_keys)].into_iter().flat_map(|(kind, keys)| {
            keys.iter().map(move |(member, key)| format!("member {member} has the {kind} key {key}"))
        });
    let leavers = leavers.iter().map(|Leaver { member, successor }| match successor {
        Some(successor) => {
            format!("member {member} retires, and member {successor} or its successor takes its accounts if it has a seat")
        }
        None => format!("member {member} retires, and its accounts are frozen"),
    });
    keys.chain(leavers)
        .chain(orders.iter().map(order_text))
        .map(|line| format!("\nkept        {line}"))
        .collect()
}

pub fn order_text((member, order): &(ValidatorId, StandingOrder)) -> String {
    match order {
        StandingOrder::Post(record) => format!("member {member} has posted {}", serde_json::json!(record)),
        StandingOrder::Freeze { account } => format!("account {account} is frozen"),
        StandingOrder::Rekey { account, key } => format!("account {account} has the key {key}"),
        StandingOrder::Oversee { overseer: Some(overseer) } => format!("member {overseer} is the overseer"),
        StandingOrder::Oversee { overseer: None } => "the network has no overseer".into(),
        StandingOrder::Dismiss { currency, successor } => format!(
            "currency {currency} has lost its issuer to account {successor}. That account is undone, so repeat the motion"
        ),
    }
}

/// The line for the `holders` of a decision, if there are any.
pub fn forgery_text(holders: &[ValidatorId]) -> String {
    match holders {
        [] => String::new(),
        _ => format!(
            "\nforgery     only replaced keys have certified its last blocks, and they rest on the word of: {}",
            list(holders)
        ),
    }
}
