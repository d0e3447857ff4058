//! The rule of each call for institutions.

use switchyard_api::validator_server::Validator;
use switchyard_api::*;
use tonic::{Request, Response, Streaming};

use super::{Asker, Screen, replies};
use crate::outlet::Replies;
use crate::read::{self, Checker};
use crate::service::{Reply, Service, reply};

pub struct Private(pub Service);

impl Private {
    async fn asker<T: Sync>(&self, request: &Request<T>) -> Result<Asker, Refusal> {
        self.0.require_unrestricted(request)?;
        Asker::of(&self.0.0, request).await
    }

    /// For a call that would show others' accounts or lines.
    fn nothing<T>(&self) -> Reply<T> {
        Err(self
            .0
            .0
            .refusal(Cause::Unauthorised, "an institution cannot make this call, which is for members")
            .into())
    }
}

#[tonic::async_trait]
impl Validator for Private {
    type SubmitStreamStream = Replies<Answers>;
    type FollowBlocksStream = Replies<BlockReply>;
    type FollowCommitsStream = Replies<CommitReply>;
    type FollowMovementsStream = Replies<Movements>;

    // It must hold every actor.

    async fn submit(&self, request: Request<SubmitRequest>) -> Reply<ReceiptReply> {
        self.0.require_writer(&request)?;
        self.0.require_unrestricted(&request)?;
        let mut screen = Screen::of(&self.0.0, &request).await?.expect("no other call is routed here");
        match screen.judge(std::slice::from_ref(&request.get_ref().submission)).await.remove(0) {
            Some(refusal) => Err(refusal.into()),
            None => self.0.submit(request).await,
        }
    }

    /// The stream has a [`Screen`].
    async fn submit_stream(&self, request: Request<Streaming<Submissions>>) -> Reply<Replies<Answers>> {
        self.0.require_unrestricted(&request)?;
        self.0.submit_stream(request).await
    }

    async fn get_receipt(&self, request: Request<ReceiptRequest>) -> Reply<ReceiptReply> {
        let asker = self.asker(&request).await?;
        let account = match request.get_ref().scope {
            Some(receipt_request::Scope::Account(account)) => Some(account),
            _ => None,
        };
        asker.require_own([account]).await?;
        reply(replies::receipt(&asker, self.0.get_receipt(request).await?.into_inner()).await)
    }

    async fn get_outcomes(&self, mut request: Request<OutcomesRequest>) -> Reply<OutcomesReply> {
        let _held = read::lists::hold(&self.0.0, &crate::service::caller(&request), request.get_ref())?;
        let asker = self.asker(&request).await?;
        asker.require_own(Vec::from_iter(request.get_ref().accounts.iter().copied().map(Some))).await?;
        // A digest of the outcomes at some places would let it test guesses of others'.
        let OutcomesRequest { accounts, ids, with_proofs, with_finalities, .. } =
            std::mem::take(request.get_mut());
        *request.get_mut() =
            OutcomesRequest { accounts, ids, with_proofs: true, with_finalities, ..Default::default() };
        reply(replies::outcomes(&asker, self.0.get_outcomes(request).await?.into_inner(), with_proofs).await)
    }

    async fn get_names(&self, request: Request<NamesRequest>) -> Reply<NamesReply> {
        let held = read::lists::hold(&self.0.0, &crate::service::caller(&request), request.get_ref())?;
        let account = |query: &NameQuery| match query.scope {
            Some(name_query::Scope::Account(account)) => Some(account),
            _ => None,
        };
        let accounts = Vec::from_iter(request.get_ref().queries.iter().map(account));
        self.asker(&request).await?.require_own(accounts).await?;
        drop(held);
        self.0.get_names(request).await
    }

    // It gets its own part, and no proof that would show a neighbour's or let one be guessed.

    async fn get_accounts(&self, mut request: Request<AccountsRequest>) -> Reply<AccountsReply> {
        if request.get_ref().accounts.is_empty() {
            // It asks only for a header. Even a proof of no balances would show the state's summary.
            let header = |AccountsReply { height, finality, freshness, .. }| AccountsReply {
                height,
                finality,
                freshness,
                ..AccountsReply::default()
            };
            return Ok(self.0.get_accounts(request).await?.map(header));
        }
        let _held = read::lists::hold(&self.0.0, &crate::service::caller(&request), request.get_ref())?;
        let (asker, asked) = (self.asker(&request).await?, request.get_ref().clone());
        let AccountsRequest { accounts, height, nonce, .. } = asked.clone();
        *request.get_mut() = AccountsRequest {
            accounts,
            height,
            nonce,
            without_proofs: true,
            with_missing: true,
            ..Default::default()
        };
        reply(replies::accounts(&asker, &asked, self.0.get_accounts(request).await?.into_inner()).await)
    }

    async fn get_holds(&self, request: Request<HoldsRequest>) -> Reply<HoldsReply> {
        let (asker, asked) = (self.asker(&request).await?, request.get_ref().clone());
        reply(replies::holds(&asker, &asked, self.0.get_holds(request).await?.into_inner()).await)
    }

    async fn get_currencies(&self, request: Request<CurrenciesRequest>) -> Reply<CurrenciesReply> {
        Ok(self.0.get_currencies(request).await?.map(replies::currencies))
    }

    async fn get_status(&self, request: Request<StatusRequest>) -> Reply<StatusReply> {
        Ok(self.0.get_status(request).await?.map(replies::status))
    }

    async fn get_rows(&self, request: Request<RowsRequest>) -> Reply<RowsReply> {
        let (asker, checker) = (self.asker(&request).await?, Checker::of(&request));
        reply(read::rows(&asker, checker, request.into_inner()).await)
    }

    async fn get_line(&self, request: Request<LineRequest>) -> Reply<LineReply> {
        let (asker, asked) = (self.asker(&request).await?, *request.get_ref());
        reply(replies::line(&asker, asked, self.0.get_line(request).await?.into_inner()).await)
    }

    /// What a validator remembers for a recovery includes members' orders on their accounts.
    async fn get_handoffs(&self, request: Request<HandoffsRequest>) -> Reply<HandoffsReply> {
        if request.get_ref().remembered || request.get_ref().orders_from.is_some() {
            return self.nothing();
        }
        self.0.get_handoffs(request).await
    }

    /// The question is answered by these rules, whoever signs the answer.
    async fn witness(&self, request: Request<WitnessRequest>) -> Reply<Testimony> {
        self.0.witness(request).await
    }

    // These show only headers and records.

    async fn get_freshness(&self, request: Request<FreshnessRequest>) -> Reply<FreshnessReply> {
        self.0.get_freshness(request).await
    }

    async fn get_ancestry(&self, request: Request<AncestryRequest>) -> Reply<AncestryReply> {
        self.0.get_ancestry(request).await
    }

    async fn get_height_at(&self, request: Request<HeightAtRequest>) -> Reply<HeightAtReply> {
        self.0.get_height_at(request).await
    }

    async fn get_roster(&self, request: Request<RosterRequest>) -> Reply<RosterReply> {
        self.0.get_roster(request).await
    }

    // These are for members.

    async fn get_block(&self, _: Request<BlockRequest>) -> Reply<BlockReply> {
        self.nothing()
    }

    async fn get_open_holds(&self, _: Request<OpenHoldsRequest>) -> Reply<OpenHoldsReply> {
        self.nothing()
    }

    async fn get_member_accounts(&self, _: Request<MemberAccountsRequest>) -> Reply<MemberAccountsReply> {
        self.nothing()
    }

    async fn get_movements_digest(&self, _: Request<MovementsRequest>) -> Reply<MovementsDigest> {
        self.nothing()
    }

    async fn follow_movements(&self, _: Request<MovementsRequest>) -> Reply<Replies<Movements>> {
        self.nothing()
    }

    async fn follow_blocks(&self, _: Request<Span>) -> Reply<Replies<BlockReply>> {
        self.nothing()
    }

    async fn follow_commits(&self, _: Request<Span>) -> Reply<Replies<CommitReply>> {
        self.nothing()
    }

    async fn fetch(&self, _: Request<FetchRequest>) -> Reply<FetchReply> {
        self.nothing()
    }

    async fn recover(&self, _: Request<RecoverRequest>) -> Result<Response<RecoverReply>, tonic::Status> {
        self.nothing()
    }
}
