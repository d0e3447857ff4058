//! The members as they are now, and why a change of their seats or keys would be refused or would stall the network.

use std::time::Duration;

use switchyard_client::Client;
use switchyard_types::{
    Currency, Generation, Header, MemberApplication, Membership, MembershipChange, MembershipMotion,
    OperatorChange, Outcome, PublicKey, ValidatorId,
};
use switchyard_user_io::{Failure, note};
use tokio::time::{sleep, timeout};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An epoch that something waits for ends within about three seconds.
const EPOCH_END_WAIT_MAX: Duration = Duration::from_secs(30);

/// The members' operator keys once the block `newest` is final, as the chain proves them.
pub async fn operators_after(client: &Client, newest: &Header) -> Result<Vec<PublicKey>, Failure> {
    client.epoch(newest.next_epoch.as_ref().map_or(newest.epoch, |next| next.number)).await?;
    Ok(client.epochs().operators().to_vec())
}

/// The generation that a live quorum is in.
pub async fn live_generation(client: &Client) -> Result<Generation, Failure> {
    operators_after(client, &client.latest_header().await?).await?;
    Ok(client.epochs().generation())
}

/// Refuses a member that has no seat now.
pub async fn require_seat(client: &Client, member: ValidatorId) -> Result<ValidatorId, Failure> {
    client.latest_header().await?;
    check_member(client.committee().numbers(), member)?;
    client
        .committee()
        .has(member)
        .then_some(member)
        .ok_or_else(|| Failure::input("usage", format!("member {member} has retired")))
}

pub fn check_member(members: usize, member: ValidatorId) -> Result<ValidatorId, Failure> {
    let message =
        || format!("there is no member {member}: they count from 0, and this network has {members}");
    (member.index() < members).then_some(member).ok_or_else(|| Failure::input("usage", message()))
}

pub fn admission(client: &Client, newest: &Header, application: MemberApplication) -> MembershipMotion {
    MembershipMotion {
        number: newest.motions,
        member: client.epochs().next_member(),
        change: MembershipChange::Admit(application.into()),
    }
}

/// The latest header, once all that waits for the present epoch to end has taken effect.
pub async fn await_epoch_end(client: &Client) -> Result<Header, Failure> {
    let mut newest = client.latest_header().await?;
    let ending = newest.epoch_after();
    let wait = async {
        while newest.epoch_ending && newest.epoch_after() == ending {
            sleep(POLL_INTERVAL).await;
            newest = client.latest_header().await?;
        }
        Ok(newest)
    };
    timeout(EPOCH_END_WAIT_MAX, wait)
        .await
        .map_err(|_| Failure::not_now("behind", "an order has yet to end the epoch"))?
}

/// Says why the ledger would refuse the motion, before members spend time on it.
pub async fn require_open(
    client: &Client,
    motion: &MembershipMotion,
    newest: &Header,
) -> Result<(), Failure> {
    if let Some(application) = motion.application() {
        let forged = "the application is not signed by both of its keys, or is for another network";
        let flaw = application.flaw().or((!application.is_signed_for(client.network_id())).then_some(forged));
        flaw.map_or(Ok(()), |flaw| Err(Failure::refused("bad_application", flaw)))?;
    }
    let (roster, epochs) = (&client.roster().await?, client.epochs());
    let (founders, epoch) = (&client.network().genesis.members[..], &epochs.current().config);
    let present = Membership {
        founders,
        epoch,
        roster,
        motions: newest.motions,
        pending_switch: newest.pending_switch.as_ref(),
    };
    // Before version 5 the ledger would carry it, and so would a validator of release 0.9.0 take it.
    let hazard = || Some((Outcome::UnsuitableProtocol, motion.hazard(epoch)?));
    if let Some((outcome, reason)) = motion.flaw(&present).or_else(hazard) {
        return Err(Failure::refused(outcome.name(), reason));
    }
    if motion.application().is_some() && motion.member != epochs.next_member() {
        return Err(Failure::refused(Outcome::Lapsed.name(), "the next member gets another number"));
    }
    if motion.change == (MembershipChange::Retire { successor: None }) {
        for Currency { code, issuer, .. } in client.currencies().await? {
            let Some(issuer) = issuer else { continue };
            // A suspended member's client may read no account, and must still repeat a lost retirement.
            let verb = match client.account(issuer, None).await {
                Ok((_, account)) if roster.keeper(account.member) != Some(motion.member) => continue,
                Ok(_) => "freezes",
                Err(_) => "may freeze",
            };
            note!(
                "warning: this {verb} the issuer of {code}. Name another with `switchyard currency propose`"
            );
        }
    }
    Ok(())
}

/// Refuses a motion that the ledger would refuse, or after which too few validators would vote.
pub async fn require_ready(client: &Client, motion: &MembershipMotion) -> Result<(), Failure> {
    let newest = await_epoch_end(client).await?;
    require_open(client, motion, &newest).await?;
    let support = client.support_after(motion, &newest).await?;
    let (able, needed) = (support.able.len(), support.needed);
    let advice = if needed > client.committee().size() {
        "A network of one member cannot grow"
    } else {
        "Bring more back"
    };
    let message = format!(
        "the network would stall, so nothing was sent: {able} validators vote beside that of member {}, and the new quorum is \
         {needed}. {advice}",
        motion.member
    );
    let refusal =
        Failure::not_now("not_enough_validators", message).with("able", able).with("needed", needed);
    if support.is_enough() { Ok(()) } else { Err(refusal) }
}

/// Says why the ledger would refuse the motion, before members spend time on it or its name is used up.
pub async fn require_operator_change_open(
    client: &Client,
    change: &OperatorChange,
    newest: &Header,
) -> Result<(), Failure> {
    let operators = operators_after(client, newest).await?;
    let is_taken = operators.contains(&change.key) || client.epochs().current().keys.contains(&change.key);
    let (outcome, reason) = match () {
        _ if change.number != newest.motions => {
            (Outcome::Lapsed, "a motion has been carried since this one was written")
        }
        _ if is_taken || change.key.is_weak() => {
            (Outcome::WeakKey, "the key is in use already, or anyone could sign for it")
        }
        _ => return Ok(()),
    };
    Err(Failure::refused(outcome.name(), reason))
}

/// A validator cannot vote from the epoch that replaces its key until it is restarted with the new one.
///
/// A pending switch out of `raft` does not wait for those that miss the key. It is safe if as many others see the key as it needs.
pub async fn require_spare_voter(client: &Client, member: ValidatorId) -> Result<(), Failure> {
    let newest = client.latest_header().await?;
    let support = client.support_without(member, &newest).await?;
    let model = client.epochs().current().model;
    let risk = if newest.pending_switch.is_some_and(|switch| switch.model > model) {
        " once its old machine is off for good. If that runs on, it can fork the chain after the pending switch"
    } else {
        ""
    };
    let (others, needed) = (support.able.len(), support.needed);
    let message = format!(
        "the network would stall until validator {member} runs with its new key, so nothing was sent: {others} \
         others vote, and it takes {needed}. Bring more back, or give --accept-stall{risk}"
    );
    if support.is_enough() { Ok(()) } else { Err(Failure::not_now("not_enough_validators", message)) }
}
