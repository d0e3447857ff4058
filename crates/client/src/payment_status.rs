//! What has become of a submission, by its id. Concurrent calls share their requests.
//!
//! 1. One validator is asked first. What it finds is final, by its proof or on its word.
//! 2. Nothing proves that a submission is pending, so that takes the word of more validators than can lie, unless the caller
//!    skips proofs.
//! 3. Whatever else the validators cannot tell from memory is looked up as a receipt.
//! 4. Only a block ends an id's window, so an idle network is asked for one.
//!
//! With `Proofs::Skipped`, a validator that stands in for the trusted one has its proofs checked as usual, or else has
//! [witnesses](crate::vouching). A client knows the members of only the genesis's accounts, so a reader of later accounts chooses its validator with `starting_at`.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use switchyard_api::question::Call;
use switchyard_api::{
    Cause, Finding, OutcomesDigest, OutcomesReply, OutcomesRequest, READ_OUTCOMES_MAX, checked_by_client,
};
use switchyard_types::{
    AccountId, Entry, Finality, Height, Inclusion, Lookup, Outcome, ProofError, Scope, SubmissionId,
    Timestamp, ValidatorId, Verified, encode, limits,
};

use crate::grouping::fill_in;
use crate::link::Link;
use crate::race::{Kind, Load, Plan, Verdict};
use crate::setback::{Setback, decode, undecodable};
use crate::sharing::Sharing;
use crate::{Client, Error, Proofs};

/// If no block comes within this long, a submission whose window has passed by the clock stays pending.
const CLOSING_WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// A final block holds it. `index` is the place of its first line there. The `outcomes` say which lines have succeeded.
    Final { height: Height, index: u32, outcomes: Vec<Outcome> },
    /// No block held it when the call began. It may still settle, so this is no leave to pay again under another id.
    Pending,
    /// No block holds it, and its id is too old for any to take it. More validators than can lie say so. A payment with a name
    /// may have settled under another id, so repeat it only under that name.
    Expired,
}

impl PaymentStatus {
    fn of(height: Height, entry: &Entry) -> Self {
        Self::Final { height, index: entry.index, outcomes: entry.outcomes.clone() }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Final { .. } => "final",
            Self::Pending => "pending",
            Self::Expired => "expired",
        }
    }
}

type Query = (AccountId, SubmissionId);
/// One for each query, where the validator could tell.
type Statuses = Vec<Option<PaymentStatus>>;

#[derive(Default)]
pub(crate) struct StatusReads {
    unproved: Sharing<Query, Found, READ_OUTCOMES_MAX, READ_OUTCOMES_MAX>,
    proved: Sharing<Query, Found, READ_OUTCOMES_MAX>,
    witnessed: Sharing<Query, Found>,
}

/// The answer that concurrent calls share.
struct Found {
    /// Ascending.
    queries: Arc<[Query]>,
    statuses: Statuses,
}

impl Found {
    fn of(&self, query: Query) -> Option<PaymentStatus> {
        self.statuses[self.queries.binary_search(&query).expect("it was asked for")].clone()
    }
}

impl Client {
    /// The status of the submission with this `id`, whose first line has this `actor`: the payer, or the payee who answers a
    /// hold. With [`Proofs::Skipped`] it takes the word of the validator of the actor's member, but never for
    /// [`PaymentStatus::Expired`]. If the blocks that could hold it are pruned, the call fails. For the actor of a later line, or
    /// the payer of an accept, it fails with an error that names the account to ask by. That error is [`Error::Unknown`] for as
    /// long as a submission of that payer could still settle under the id.
    pub async fn payment_status(
        &self,
        actor: AccountId,
        id: SubmissionId,
        proofs: Proofs,
    ) -> Result<PaymentStatus, Error> {
        let (query, began) = ((actor, id), crate::now());
        let prefer = self.validator_for(Scope::Account(actor));
        let first = self.shared_statuses(prefer, &[query], proofs).await?.of(query);
        match first {
            Some(status) if is_conclusive(&status, id, began) => Ok(status),
            first => Box::pin(self.conclude_status(query, first, began)).await,
        }
    }

    /// [`Self::payment_status`] for each of any number of actors and ids, in their order.
    pub async fn payment_statuses(
        &self,
        queries: &[(AccountId, SubmissionId)],
        proofs: Proofs,
    ) -> Vec<Result<PaymentStatus, Error>> {
        let read = |prefer, queries: Vec<Query>| async move {
            let began = crate::now();
            let shared = match self.shared_statuses(prefer, &queries, proofs).await {
                Ok(shared) => shared,
                Err(error) => return vec![Err(error); queries.len()],
            };
            let first =
                |query: &Query| shared.of(*query).filter(|its| is_conclusive(its, query.1, began)).map(Ok);
            let rest = |place: usize| self.conclude_status(queries[place], shared.of(queries[place]), began);
            fill_in(queries.iter().map(first).collect(), rest).await
        };
        self.read_in_parts(queries, |(actor, _)| *actor, read).await
    }

    /// Rule 1.
    async fn shared_statuses(
        &self,
        prefer: Option<ValidatorId>,
        queries: &[Query],
        proofs: Proofs,
    ) -> Result<Arc<Found>, Error> {
        let reads = &self.shared.statuses;
        match proofs {
            Proofs::Skipped => reads.unproved.join(self, prefer, queries, request_word).await,
            Proofs::Checked | Proofs::Witnessed => {
                reads.proved.join(self, prefer, queries, request_proofs).await
            }
        }
    }

    /// Rules 2 to 4, after the `first` answer to a call that `began` then.
    async fn conclude_status(
        &self,
        query: Query,
        first: Option<PaymentStatus>,
        began: Timestamp,
    ) -> Result<PaymentStatus, Error> {
        let status = match if first.is_some() { first } else { self.witnessed_status(query).await? } {
            Some(status) => status,
            None => Box::pin(self.status_by_receipt(query)).await?,
        };
        if is_conclusive(&status, query.1, began) {
            return Ok(status);
        }
        Box::pin(async {
            match self.with_timeout(self.timeout.min(CLOSING_WAIT_MAX)).close_period(end_of(query.1)).await {
                Ok(_) => self.status_by_receipt(query).await,
                Err(_) => Ok(PaymentStatus::Pending),
            }
        })
        .await
    }

    /// Rule 2. None if a witness cannot tell.
    pub(crate) async fn witnessed_status(&self, query: Query) -> Result<Option<PaymentStatus>, Error> {
        Ok(self.shared.statuses.witnessed.join(self, None, &[query], request_witnesses).await?.of(query))
    }

    async fn status_by_receipt(&self, (actor, id): Query) -> Result<PaymentStatus, Error> {
        if let Some(found) = self.search(actor, id).await? {
            return Ok(found);
        }
        // Only a search that begins once the window has closed covers all of it.
        loop {
            let asking = self.asking();
            if self.latest_header().await?.time <= id.time() + limits::ID_LATE_MAX {
                return Ok(PaymentStatus::Pending);
            }
            let found = self.unbound().search(actor, id).await?;
            if !self.has_news(asking) && !self.has_lapsed_words(asking) {
                return Ok(found.unwrap_or(PaymentStatus::Expired));
            }
        }
    }

    async fn search(&self, actor: AccountId, id: SubmissionId) -> Result<Option<PaymentStatus>, Error> {
        match self.receipt(Scope::Account(actor), &Lookup::Id(id)).await {
            Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
            receipt => receipt.map(|receipt| Some(PaymentStatus::of(receipt.height(), receipt.entry()))),
        }
    }
}

/// The first time at which no block can take `id`.
fn end_of(id: SubmissionId) -> Timestamp {
    id.time() + limits::ID_LATE_MAX + Duration::from_micros(1)
}

/// What is pending may have expired, if its window had passed when the call `began`.
fn is_conclusive(status: &PaymentStatus, id: SubmissionId, began: Timestamp) -> bool {
    *status != PaymentStatus::Pending || began <= end_of(id)
}

/// The client for so many queries, the validator that they prefer, and each of them once.
fn prepare(client: &Client, mut queries: Vec<Query>) -> (Client, Option<ValidatorId>, Arc<[Query]>) {
    let prefer = client.validator_for(Scope::Account(queries[0].0));
    queries.sort_unstable();
    queries.dedup();
    (client.for_accounts(queries.len()), prefer, queries.into())
}

fn request_for(queries: &[Query], with_proofs: bool, with_finalities: bool) -> OutcomesRequest {
    let ids: Vec<_> = queries.iter().map(|(_, id)| id.0).collect();
    let accounts = queries.iter().map(|(actor, _)| actor.0).collect();
    OutcomesRequest {
        accounts,
        ids: ids.into_flattened().into(),
        with_proofs,
        with_finalities,
        ..Default::default()
    }
}

async fn request_word(client: Client, queries: Vec<Query>) -> Result<Found, Error> {
    let (client, prefer, queries) = prepare(&client, queries);
    let ask = |link: Arc<Link>| {
        let (is_trusted, queries) = (client.takes_word_of(link.validator, prefer), queries.clone());
        let (client, network) = (client.clone(), *client.network_id());
        async move {
            if !is_trusted {
                if client.prefers_witnesses(&link, queries.len())
                    && let Some(agreed) = Box::pin(ask_witnesses(&client, &link, &queries)).await?
                {
                    return Ok((agreed, is_trusted));
                }
                return Ok((Box::pin(ask_for_proofs(link, queries)).await?, is_trusted));
            }
            let reply =
                link.api.clone().get_outcomes(request_for(&queries, false, false)).await?.into_inner();
            link.require_network(&network).await?;
            Ok((findings(&queries, &reply)?.iter().map(claimed).collect::<Result<_, _>>()?, is_trusted))
        }
    };
    loop {
        let asking = client.asking();
        let (statuses, is_trusted) =
            client.read_many(prefer, Load { items: queries.len(), takes_word: true }, ask).await?;
        if is_trusted || client.words_stand(asking).await? {
            return Ok(Found { queries, statuses });
        }
    }
}

async fn request_proofs(client: Client, queries: Vec<Query>) -> Result<Found, Error> {
    let (client, prefer, queries) = prepare(&client, queries);
    let load = Load { items: queries.len(), takes_word: false };
    let read = || client.read_many(prefer, load, |link| ask_for_proofs(link, queries.clone()));
    let statuses = client.on_canonical_chain(prefer, read).await?;
    Ok(Found { queries, statuses })
}

async fn request_witnesses(client: Client, queries: Vec<Query>) -> Result<Found, Error> {
    let ((client, prefer, queries), width) = (prepare(&client, queries), client.witnesses());
    let ask = |validator| {
        let (link, queries) = (client.link(validator).clone(), queries.clone());
        async move {
            let reply = link.witness(Call::GetOutcomes(request_for(&queries, true, true))).await?;
            proved(&link, &queries, &reply).await
        }
    };
    let race = || {
        let mut agreed = vec![Some(PaymentStatus::Pending); queries.len()];
        let (witnesses, mut answers) = (client.live_witnesses(), 0);
        let judge = move |heard: Statuses| {
            for (agreed, heard) in agreed.iter_mut().zip(heard) {
                if !matches!(
                    (&agreed, &heard),
                    (Some(PaymentStatus::Final { .. }), _) | (_, Some(PaymentStatus::Pending))
                ) {
                    *agreed = heard;
                }
            }
            answers += 1;
            let missing = witnesses.needed().saturating_sub(answers);
            if missing == 0 { Verdict::Done(std::mem::take(&mut agreed)) } else { Verdict::Needs(missing) }
        };
        client.race(Plan { kind: Kind::Read, prefer, width }, ask, judge)
    };
    let statuses = client.on_canonical_chain(prefer, race).await?;
    Ok(Found { queries, statuses })
}

/// What the `failover` finds final, if the witnesses have those very outcomes at those places.
async fn ask_witnesses(
    client: &Client,
    failover: &Link,
    queries: &[Query],
) -> Result<Option<Statuses>, Setback> {
    let request = checked_by_client(request_for(queries, false, false));
    let reply = failover.api.clone().get_outcomes(request).await?.into_inner();
    let findings = findings(queries, &reply)?;
    let if_final = |finding| Ok(claimed(finding)?.filter(|status| *status != PaymentStatus::Pending));
    let statuses: Statuses = findings.iter().map(if_final).collect::<Result<_, Setback>>()?;
    let mut finals = Vec::from_iter(statuses.iter().enumerate().filter_map(|(place, status)| match status {
        Some(PaymentStatus::Final { height, index, outcomes }) => {
            Some((height.0, *index, outcomes.len(), place))
        }
        _ => None,
    }));
    finals.sort_unstable();
    let (mut request, mut digest, mut last) = (OutcomesRequest::default(), OutcomesDigest::default(), 0);
    for (height, index, lines, place) in finals {
        let (actor, id) = queries[place];
        request.height_steps.push(height - std::mem::replace(&mut last, height));
        request.indexes.push(index);
        digest.add(&encode(&(Scope::Account(actor), id)), lines as u32, &findings[place].outcomes);
    }
    if request.indexes.is_empty() {
        return Ok(Some(statuses));
    }
    let word = |reply: OutcomesReply| Some(reply.digest).filter(|digest| !digest.is_empty());
    match client.agreed_word(failover.validator, Call::GetOutcomes(request), word).await {
        Some(agreed) if agreed != digest.finish() => Err(Setback::unreachable("the witnesses contradict it")),
        agreed => Ok(agreed.map(|_| statuses)),
    }
}

/// Only what is proved. A certificate is several times as long as an inclusion, so they are fetched only for the blocks whose
/// headers this client lacks.
async fn ask_for_proofs(link: Arc<Link>, queries: Arc<[Query]>) -> Result<Statuses, Setback> {
    let (mut api, mut statuses, mut unproved) = (link.api.clone(), vec![None; queries.len()], Vec::new());
    let reply = api.get_outcomes(checked_by_client(request_for(&queries, true, false))).await?.into_inner();
    for (place, finding) in findings(&queries, &reply)?.iter().enumerate().filter(|(_, its)| its.height > 0) {
        let sealed = link.chain.sealed(Height(finding.height));
        statuses[place] = sealed.and_then(|sealed| included(queries[place], finding, &sealed.finality).ok());
        unproved.extend(statuses[place].is_none().then_some(place));
    }
    if !unproved.is_empty() {
        let again: Vec<_> = unproved.iter().map(|place| queries[*place]).collect();
        let reply = api.get_outcomes(checked_by_client(request_for(&again, true, true))).await?.into_inner();
        for (place, status) in unproved.into_iter().zip(proved(&link, &again, &reply).await?) {
            statuses[place] = status.filter(|status| *status != PaymentStatus::Pending);
        }
    }
    Ok(statuses)
}

/// For a reply with proofs and finalities. That a submission is pending remains one validator's word.
async fn proved(link: &Link, queries: &[Query], reply: &OutcomesReply) -> Result<Statuses, Setback> {
    let (findings, mut headers) = (findings(queries, reply)?, foldhash::HashMap::default());
    for finality in reply.finalities.iter().take(queries.len()) {
        let sealed = link.chain.prove_for_receipts(decode(finality)?, &link.api).await?;
        headers.extend(sealed.into_iter().map(|sealed| (sealed.header().height, sealed)));
    }
    let status = |(query, finding): (&Query, &Finding)| match (
        Height(finding.height),
        headers.get(&Height(finding.height)),
    ) {
        (Height(0), _) => Ok(finding.pending.then_some(PaymentStatus::Pending)),
        (_, Some(sealed)) if sealed.is_before_checkpoint => Ok(None),
        (_, Some(sealed)) => included(*query, finding, &sealed.finality).map(Some),
        (height, None) => Err(ProofError::WrongBlock { height }.into()),
    };
    queries.iter().zip(findings).map(status).collect()
}

fn included(
    (actor, id): Query,
    finding: &Finding,
    finality: &Verified<Finality>,
) -> Result<PaymentStatus, Setback> {
    let inclusion: Inclusion = decode(&finding.inclusion)?;
    inclusion.check(finality)?;
    match inclusion.entry.submission.content.is_found_by(Scope::Account(actor), &Lookup::Id(id)) {
        true => Ok(PaymentStatus::of(inclusion.height, &inclusion.entry)),
        false => Err(Setback::lie("the receipt is that of another submission")),
    }
}

fn claimed(finding: &Finding) -> Result<Option<PaymentStatus>, Setback> {
    if finding.height == 0 {
        return Ok(finding.pending.then_some(PaymentStatus::Pending));
    }
    let (mut rest, mut outcomes) = (&finding.outcomes[..], Vec::new());
    while outcomes.is_empty() || !rest.is_empty() {
        outcomes.push(Outcome::deserialize(&mut rest).map_err(undecodable)?);
    }
    Ok(Some(PaymentStatus::Final { height: Height(finding.height), index: finding.index, outcomes }))
}

fn findings<'a>(queries: &[Query], reply: &'a OutcomesReply) -> Result<&'a [Finding], Setback> {
    Some(&reply.findings[..])
        .filter(|all| all.len() == queries.len())
        .ok_or_else(|| Setback::lie("it answers another question"))
}
