//! Orders and motions in words.

use switchyard_types::{
    Contact, CurrencyMotion, Digest, FaultModel, InstitutionPost, Member, MemberOrder, MembershipChange,
    MembershipMotion, Motion, OperatorChange, RegistryChange, RegistryMotion, RegistryOrder, Restriction,
    Switch,
};

use crate::Business;

pub fn describe_order(order: &MemberOrder) -> String {
    match order {
        _ if *order == MemberOrder::RESUME => "resumes its accounts".into(),
        MemberOrder::OpenAccounts { key, currency, count } => {
            format!("opens {count} account(s) in currency {currency} under the key {key}")
        }
        MemberOrder::Activate(approved) => format!("submits the motion to {}", approved.motion.describe()),
        MemberOrder::ChangeMembers(approved) => {
            format!("submits the motion to {}", describe_membership_motion(&approved.motion))
        }
        MemberOrder::PostContact(contact) => format!("posts {}", describe_contact(contact)),
        MemberOrder::Registry(order) => describe_registry_order(order),
        MemberOrder::ImportNames(_) => "import the old names".into(),
        MemberOrder::SetCurrency(approved) => {
            format!("submits the motion to {}", describe_currency_motion(&approved.motion))
        }
        MemberOrder::OpenAccount { key } => format!("opens an account under the key {key}"),
        MemberOrder::FreezeAccount { account, frozen: true } => format!("freezes account {account}"),
        MemberOrder::FreezeAccount { account, frozen: false } => format!("unfreezes account {account}"),
        MemberOrder::RekeyAccount { account, key } => format!("gives account {account} the key {key}"),
        MemberOrder::RekeyValidator { key, .. } | MemberOrder::RekeyValidatorAlone { key, .. } => {
            format!("gives its validator the key {key}")
        }
        MemberOrder::Switch(approved) => {
            format!("submits the motion to {}", describe_motion(&approved.motion))
        }
        MemberOrder::ChangeOperator(approved) => {
            format!("submits the motion to {}", describe_operator_change(&approved.motion))
        }
    }
}

pub fn describe_motion(motion: &Motion) -> String {
    let Switch { protocol, model, height } = &motion.switch;
    let verb = if motion.cancel { "cancel the switch" } else { "switch" };
    format!("{verb} to {} ({}) at height {height}", protocol.escape_debug(), describe_model(*model))
}

pub fn describe_operator_change(OperatorChange { member, key, .. }: &OperatorChange) -> String {
    format!("give member {member} the operator key {key}")
}

pub fn describe_membership_motion(MembershipMotion { member, change, .. }: &MembershipMotion) -> String {
    match change {
        MembershipChange::Admit(application) => {
            let Member { name, validator_key, operator_key } = &application.member;
            format!(
                "admit {name:?} as member {member}, with the validator key {validator_key}, the operator key {operator_key}, {}",
                describe_contact(&application.contact)
            )
        }
        MembershipChange::Retire { successor: Some(successor) } => {
            format!("retire member {member}, and give member {successor} the care of its accounts")
        }
        MembershipChange::Retire { successor: None } => {
            format!("retire member {member}, and freeze all its accounts")
        }
    }
}

pub fn describe_contact(Contact { peer, api, api_certificates, client_certificates }: &Contact) -> String {
    let address = |kind, address: &Option<String>| {
        Some(format!("the {kind} address {}", address.as_ref()?.escape_debug()))
    };
    let listed =
        |kind, list: &Option<Vec<Digest>>| Some(format!("{} {kind} certificate(s)", list.as_ref()?.len()));
    let parts = [
        address("peer", peer),
        address("API", api),
        listed("API", api_certificates),
        listed("client", client_certificates),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}

pub fn describe_currency_motion(
    CurrencyMotion { currency, code, exponent, issuer, key, .. }: &CurrencyMotion,
) -> String {
    format!(
        "make currency {currency} {}, with {exponent} decimal places, and let member {issuer} issue it with the key {key}",
        code.escape_debug()
    )
}

pub fn describe_model(model: FaultModel) -> &'static str {
    match model {
        FaultModel::Crash => "crash faults only",
        FaultModel::Byzantine => "Byzantine faults",
    }
}

/// Completes "member 3".
pub fn describe_registry_order(order: &RegistryOrder) -> String {
    match order {
        RegistryOrder::Move(approved) => {
            format!("submits the motion to {}", describe_registry_motion(&approved.motion))
        }
        RegistryOrder::Restrict { target, restriction: Restriction::NONE } => {
            format!("lifts the restriction of {target}")
        }
        RegistryOrder::Restrict { target, restriction } => format!("stops the {restriction} of {target}"),
        RegistryOrder::Enrol { member, names } => {
            format!("enrols {} at member {member}", listed(names.all()))
        }
        RegistryOrder::Name { institution, names } => {
            format!("gives institution {institution} the names [{}]", listed(names.all()))
        }
        RegistryOrder::Adopt { institution, runs } => {
            let count: u32 = runs.iter().map(|(_, count)| count).sum();
            format!("makes {count} account(s) those of institution {institution}")
        }
        RegistryOrder::Post {
            institution,
            post: InstitutionPost { accounts, adapter, adapter_certificates, client_certificates },
        } => {
            let parts = [
                (!accounts.is_empty()).then(|| format!("the settlement account(s) {}", listed(accounts))),
                adapter.as_ref().map(|url| format!("the adapter {url}")),
                adapter_certificates.as_ref().map(|its| format!("{} certificate(s)", its.len())),
                client_certificates.as_ref().map(|its| format!("{} client certificate(s)", its.len())),
            ];
            format!("posts for institution {institution} {}", listed(parts.iter().flatten()))
        }
        RegistryOrder::OpenAccounts { institution, key, currency, count, .. } => {
            format!(
                "opens {count} account(s) for institution {institution} in currency {currency} under the key {key}"
            )
        }
    }
}

fn listed(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

pub fn describe_registry_motion(motion: &RegistryMotion) -> String {
    match motion.change {
        RegistryChange::Overseer { member: Some(member) } => {
            format!("make member {member} the overseer, which can stop any account's payments")
        }
        RegistryChange::Overseer { member: None } => "leave the network without an overseer".into(),
        RegistryChange::Sponsor { institution, member } => {
            format!(
                "make member {member} the sponsor of institution {institution}, which can re-key all its accounts"
            )
        }
    }
}
