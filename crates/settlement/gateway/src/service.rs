//! The table from each call to its code.

use std::sync::Arc;

use switchyard_api::validator_server::Validator;
use switchyard_api::*;
use switchyard_trust::Role;
use tonic::{Request, Response, Status, Streaming};

use crate::context::Context;
use crate::framed::Framed;
use crate::outlet::Replies;
use crate::read::{Checker, Quota};
use crate::restricted::{RESTRICTED, is_restricted};
use crate::room::Caller;
use crate::{Seat, decision, read, restricted, submit};

const OBSERVER_ONLY_READS: &str = "this is an observer, which only serves reads: send this to a validator";

pub struct Service(pub Arc<Context>);

pub type Reply<T> = Result<Response<T>, Status>;

pub fn reply<T>(result: Result<T, Refusal>) -> Reply<T> {
    Ok(Response::new(result?))
}

pub fn caller<T>(request: &Request<T>) -> Arc<Caller> {
    request.extensions().get::<Arc<Caller>>().expect("each call is metered").clone()
}

impl Service {
    /// Every call that can change anything begins with this. `Witness` makes its calls through the same table.
    pub fn require_writer<T>(&self, request: &Request<T>) -> Result<(), Refusal> {
        match request.extensions().get() {
            _ if matches!(self.0.sources.seat, Seat::Observer(_)) => {
                Err(self.0.refusal(Cause::ReadOnly, OBSERVER_ONLY_READS))
            }
            Some(Role::Writer | Role::Restricted | Role::Institution) => Ok(()),
            _ => Err(self.0.refusal(Cause::ReadOnly, "this validator lets this client only read")),
        }
    }

    /// Every call that can show accounts or payments begins with this.
    pub fn require_unrestricted<T>(&self, request: &Request<T>) -> Result<(), Refusal> {
        self.require_unrestricted_unless(request, |_| false)
    }

    pub fn require_unrestricted_unless<T>(
        &self,
        request: &Request<T>,
        shows_none: impl FnOnce(&T) -> bool,
    ) -> Result<(), Refusal> {
        match is_restricted(request) && !shows_none(request.get_ref()) {
            true => Err(self.0.refusal(Cause::Paused, RESTRICTED)),
            false => Ok(()),
        }
    }
}

#[tonic::async_trait]
impl Validator for Service {
    type SubmitStreamStream = Replies<Answers>;
    type FollowBlocksStream = Replies<BlockReply>;
    type FollowCommitsStream = Replies<CommitReply>;
    type FollowMovementsStream = Replies<Movements>;

    async fn submit(&self, request: Request<SubmitRequest>) -> Reply<ReceiptReply> {
        self.require_writer(&request)?;
        self.require_unrestricted_unless(&request, |its| restricted::may_submit(&its.submission))?;
        reply(submit::call::one(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn submit_stream(&self, request: Request<Streaming<Submissions>>) -> Reply<Replies<Answers>> {
        self.require_writer(&request)?;
        reply(submit::call::stream(&self.0, caller(&request), request))
    }

    async fn witness(&self, request: Request<WitnessRequest>) -> Reply<Testimony> {
        read::witness(self, request).await
    }

    async fn get_freshness(&self, request: Request<FreshnessRequest>) -> Reply<FreshnessReply> {
        reply(read::freshness(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_accounts(&self, request: Request<AccountsRequest>) -> Reply<AccountsReply> {
        self.require_unrestricted_unless(&request, restricted::may_get_accounts)?;
        let _held = read::lists::hold(&self.0, &caller(&request), request.get_ref())?;
        if request.get_ref().height.is_some() {
            self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        }
        reply(read::accounts(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_block(&self, request: Request<BlockRequest>) -> Reply<BlockReply> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::block(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_receipt(&self, request: Request<ReceiptRequest>) -> Reply<ReceiptReply> {
        self.require_unrestricted_unless(&request, restricted::may_get_receipt)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::receipt(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_outcomes(&self, request: Request<OutcomesRequest>) -> Reply<OutcomesReply> {
        self.require_unrestricted(&request)?;
        let _held = read::lists::hold(&self.0, &caller(&request), request.get_ref())?;
        reply(read::outcomes(&self.0, &caller(&request), Checker::of(&request), request.into_inner()).await)
    }

    async fn get_names(&self, request: Request<NamesRequest>) -> Reply<NamesReply> {
        self.require_unrestricted_unless(&request, restricted::may_get_names)?;
        let _held = read::lists::hold(&self.0, &caller(&request), request.get_ref())?;
        reply(read::names(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_rows(&self, _: Request<RowsRequest>) -> Reply<RowsReply> {
        Err(self
            .0
            .refusal(Cause::Malformed, format!("name an institution in the header {INSTITUTION_HEADER}"))
            .into())
    }

    async fn get_line(&self, request: Request<LineRequest>) -> Reply<LineReply> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::line_receipt(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_holds(&self, request: Request<HoldsRequest>) -> Reply<HoldsReply> {
        self.require_unrestricted(&request)?;
        reply(read::holds(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_open_holds(&self, request: Request<OpenHoldsRequest>) -> Reply<OpenHoldsReply> {
        self.require_unrestricted(&request)?;
        reply(read::open_holds(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_member_accounts(
        &self,
        request: Request<MemberAccountsRequest>,
    ) -> Reply<MemberAccountsReply> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::member_accounts(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_roster(&self, request: Request<RosterRequest>) -> Reply<RosterReply> {
        reply(read::roster(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_currencies(&self, request: Request<CurrenciesRequest>) -> Reply<CurrenciesReply> {
        reply(read::currencies(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_handoffs(&self, request: Request<HandoffsRequest>) -> Reply<HandoffsReply> {
        reply(read::handoffs(&self.0, &caller(&request), request.into_inner()).await)
    }

    /// The request names its chain by a hash, so no recovery can outdate the answer.
    async fn get_ancestry(&self, request: Request<AncestryRequest>) -> Reply<AncestryReply> {
        reply(read::ancestry(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_height_at(&self, request: Request<HeightAtRequest>) -> Reply<HeightAtReply> {
        if request.get_ref().close {
            self.require_writer(&request)?;
        }
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::height_at(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn get_status(&self, request: Request<StatusRequest>) -> Reply<StatusReply> {
        let caller = caller(&request);
        let _turn = self.0.turn(&caller, Quota::Status, 1).await?;
        reply(read::status(&self.0).await)
    }

    async fn recover(&self, request: Request<RecoverRequest>) -> Reply<RecoverReply> {
        self.require_writer(&request)?;
        reply(decision::recover(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn fetch(&self, request: Request<FetchRequest>) -> Reply<FetchReply> {
        self.require_unrestricted(&request)?;
        reply(read::fetch(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn follow_blocks(&self, request: Request<Span>) -> Reply<Replies<BlockReply>> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        Ok(Framed::response(read::follow::blocks(
            &self.0,
            caller(&request),
            Checker::of(&request),
            request.into_inner(),
        )?))
    }

    async fn follow_commits(&self, request: Request<Span>) -> Reply<Replies<CommitReply>> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        let (caller, checker, span) = (caller(&request), Checker::of(&request), request.into_inner());
        let follow =
            if span.in_pieces { read::follow::commits_in_pieces } else { read::follow::whole_commits };
        Ok(Framed::response(follow(&self.0, caller, checker, span)?))
    }

    async fn get_movements_digest(&self, request: Request<MovementsRequest>) -> Reply<MovementsDigest> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        reply(read::movements_digest(&self.0, &caller(&request), request.into_inner()).await)
    }

    async fn follow_movements(&self, request: Request<MovementsRequest>) -> Reply<Replies<Movements>> {
        self.require_unrestricted(&request)?;
        self.0.require_canonical(&caller(&request), Checker::of(&request)).await?;
        Ok(Framed::response(read::movements(
            &self.0,
            caller(&request),
            Checker::of(&request),
            request.into_inner(),
        )?))
    }
}
