//! Makes an institution's reply out of a member's. Each names the fields that it keeps, so a new field stays out.

use bytes::Bytes;
use serde_json::{Map, Value};
use switchyard_api::*;
use switchyard_types::{
    AccountId, CurrenciesProof, Deal, Digest, Entry, Height, HoldKind, HoldLabels, HoldProof, HoldRecord,
    Inclusion, LabelTail, Name, Receipt, StateSummary, encode, labels_id, share_id,
};

use super::Asker;
use crate::read::{finality, no_account, no_line};

const OWN_ENCODING: &str = "this gateway has encoded it";
/// What a client needs of a validator's status to tell whether it can pay.
const READINESS: [&str; 7] =
    ["phase", "quorum", "voters", "network_time", "wall_time", "awaits_clocks", "doubts_time"];

pub async fn accounts(
    asker: &Asker,
    asked: &AccountsRequest,
    all: AccountsReply,
) -> Result<AccountsReply, Refusal> {
    let (height, ids) = (Height(all.height), asked.accounts.iter().copied().map(AccountId));
    let own = asker.own_among(ids.clone(), height).await?;
    let shown = |(id, state): (_, AccountState)| match own.contains(&id) && !state.missing {
        true => Ok(state),
        false if asked.with_missing => Ok(AccountState { missing: true, ..AccountState::default() }),
        false => Err(no_account(id, height)),
    };
    let accounts = ids.zip(all.accounts).map(shown).collect::<Result<_, _>>()?;
    let has_header = !asked.without_proofs && height > Height(0);
    let finality = if has_header { finality(&asker.context, height).await? } else { Bytes::new() };
    Ok(AccountsReply {
        height: height.0,
        accounts,
        finality,
        freshness: all.freshness,
        ..AccountsReply::default()
    })
}

/// A key that the institution shares, or shared before it adopted an account, may have signed for others too.
pub async fn receipt(asker: &Asker, reply: ReceiptReply) -> Result<ReceiptReply, Refusal> {
    let Inclusion { height, entry, .. } =
        borsh::from_slice::<Receipt>(&reply.receipt).expect(OWN_ENCODING).inclusion;
    match asker.has_made(&entry.submission.content, height).await? {
        true => Ok(reply),
        false => Err(asker.context.refusal(
            Cause::Unauthorised,
            format!("it is final in block {height}, but its receipt would show others' lines"),
        )),
    }
}

/// The `reply` has proofs.
pub async fn outcomes(
    asker: &Asker,
    reply: OutcomesReply,
    with_proofs: bool,
) -> Result<OutcomesReply, Refusal> {
    let entry = |its: &Finding| borsh::from_slice::<Inclusion>(&its.inclusion).ok().map(|its| its.entry);
    let entries = Vec::from_iter(reply.findings.iter().map(entry));
    let actors = |entry: &Entry| super::actors_of(&entry.submission.content).unwrap_or_default();
    let all = Vec::from_iter(entries.iter().flatten().flat_map(actors));
    let newest = reply.findings.iter().map(|its| Height(its.height)).max().unwrap_or_default();
    let own = asker.own_among(all, newest).await?;
    let shown = |(Finding { pending, height, inclusion, .. }, entry)| match entry {
        Some(entry) if actors(&entry).iter().all(|its| own.contains(its)) => match with_proofs {
            true => Finding { height, inclusion, ..Finding::default() },
            false => {
                let outcomes = entry.outcomes.iter().flat_map(encode).collect();
                Finding { height, index: entry.index, outcomes, ..Finding::default() }
            }
        },
        _ => Finding { pending, ..Finding::default() },
    };
    let findings = reply.findings.into_iter().zip(entries).map(shown).collect();
    Ok(OutcomesReply { findings, finalities: reply.finalities, ..OutcomesReply::default() })
}

pub async fn holds(asker: &Asker, asked: &HoldsRequest, all: HoldsReply) -> Result<HoldsReply, Refusal> {
    let ids = Vec::from_iter(asked.ids.as_chunks().0.iter().copied().map(Digest));
    let proof = |place: usize| borsh::from_slice::<HoldProof>(all.proofs.get(place)?).ok();
    let record = |place| HoldRecord::read(proof(place)?.own_cell()?).filter(|its| its.id == ids[place]);
    let (records, end) = (Vec::from_iter((0..ids.len()).map(record)), borsh::from_slice(&all.end).ok());
    let deal = borsh::from_slice(&asked.deal).ok().filter(Deal::is_well_formed);
    let parties = Vec::from_iter(deal.iter().flat_map(|its| &its.parties).map(|its| its.account));
    let ends = |record: &HoldRecord| match record.kind {
        HoldKind::Hold { payer, payee, .. } => vec![payer, payee],
        HoldKind::Deal { .. } | HoldKind::Share { .. } => Vec::new(),
    };
    let named = Vec::from_iter(records.iter().chain([&end]).flatten().flat_map(ends).chain(parties.clone()));
    let own = asker.own_among(named, Height(all.block.as_ref().map_or(0, |its| its.height))).await?;
    let deal = deal.filter(|_| parties.iter().any(|its| own.contains(its))).map(|its| its.id());
    let is_shown = |record: &HoldRecord| match record.kind {
        HoldKind::Hold { .. } => ends(record).iter().any(|its| own.contains(its)),
        HoldKind::Deal { .. } => deal == Some(record.id),
        HoldKind::Share { account, .. } => deal.is_some_and(|deal| share_id(deal, account) == record.id),
    };
    let has_labels = ids.get(1) == Some(&labels_id(ids[0]))
        && records[0].is_some_and(|its| is_shown(&its) && its.ended.is_none());
    let labels = match proof(0).filter(|_| has_labels).map(|its| its.label_tail()) {
        Some(LabelTail::Cell(_)) => proof(1).and_then(|its| HoldLabels::read(its.own_cell()?)),
        Some(LabelTail::BLANK) => Some(HoldLabels::BLANK),
        _ => None,
    };
    let shown = |record: Option<HoldRecord>| {
        record.filter(is_shown).map(|its| encode(&its).into()).unwrap_or_default()
    };
    Ok(HoldsReply {
        records: records.into_iter().map(shown).collect(),
        end: shown(end),
        labels: labels.map(|its| encode(&its).into()).unwrap_or_default(),
        block: all.block,
        ..HoldsReply::default()
    })
}

/// A summary has the number of accounts, and roots that can be guessed.
pub fn currencies(CurrenciesReply { block, proof }: CurrenciesReply) -> CurrenciesReply {
    let CurrenciesProof { currencies, .. } = borsh::from_slice(&proof).expect(OWN_ENCODING);
    let summary = StateSummary {
        accounts: 0,
        tables: Default::default(),
        currencies: Digest::ZERO,
        rest: Digest::ZERO,
    };
    CurrenciesReply { block, proof: encode(&CurrenciesProof { summary, currencies }).into() }
}

pub fn status(all: StatusReply) -> StatusReply {
    let StatusReply { validator, network, version, height, oldest_height, hung, engine_json, .. } = all;
    let readiness = |mut engine: Map<String, Value>| {
        engine.retain(|field, _| READINESS.contains(&field.as_str()));
        engine.extend(["peers", "evidence"].map(|field| (field.into(), Value::Array(Vec::new()))));
        Value::Object(engine).to_string()
    };
    let engine_json = serde_json::from_str(&engine_json).map(readiness).unwrap_or_default();
    let problems = all.problems.first().map(|_| "it is not ready".into()).into_iter().collect();
    StatusReply {
        validator,
        network,
        version,
        height,
        oldest_height,
        hung,
        engine_json,
        problems,
        ..StatusReply::default()
    }
}

pub async fn line(asker: &Asker, asked: LineRequest, reply: LineReply) -> Result<LineReply, Refusal> {
    let Some(line_reply::Proof::Receipt(bytes)) = &reply.proof else {
        unreachable!("a member gets a receipt")
    };
    let receipt: Receipt = borsh::from_slice(bytes).expect(OWN_ENCODING);
    let Inclusion { height, entry: Entry { submission, index, outcomes }, .. } = &receipt.inclusion;
    let number = asked.index - index;
    let line = submission.content.lines().nth(number as usize).ok_or_else(|| no_line(asked))?;
    let concerned = Vec::from_iter(line.concerned(outcomes[number as usize]));
    if asker.own_among(concerned, *height).await?.is_empty() {
        return Err(no_line(asked));
    }
    let content = &submission.content;
    // A name has a hash of its whole job, against which the job's other lines could be guessed.
    let is_whole_job = |name: &Name| name.job == Name::of_job("", &content.action).job;
    if outcomes.len() == 1 && content.name.as_ref().is_none_or(is_whole_job)
        || asker.has_made(content, *height).await?
    {
        return Ok(reply);
    }
    let inseparable = || {
        let detail = "this line cannot be proved apart from others' lines, so only its row is shown";
        asker.context.refusal(Cause::Unauthorised, detail)
    };
    let receipt = receipt.of_line(number).ok_or_else(inseparable)?;
    Ok(LineReply { proof: Some(line_reply::Proof::LineReceipt(encode(&receipt).into())) })
}
