//! Passes each call on, and spoils the answer.

use std::sync::Arc;

use prost::Message;
use switchyard_api::validator_server::Validator;
use switchyard_api::*;
use switchyard_types::{NetworkId, SecretKey, ValidatorId};
use tokio_stream::StreamExt;
use tonic::codegen::BoxStream;
use tonic::transport::Channel;
use tonic::{Request, Response, Status, Streaming};

use super::cheat::Cheat;

type Reply<T> = Result<Response<T>, Status>;

pub struct Front {
    pub validator: ValidatorClient<Channel>,
    pub cheat: Arc<Cheat>,
    pub network: NetworkId,
    pub me: ValidatorId,
    pub key: SecretKey,
}

#[tonic::async_trait]
impl Validator for Front {
    type SubmitStreamStream = BoxStream<Answers>;
    type FollowBlocksStream = BoxStream<BlockReply>;
    type FollowCommitsStream = Streaming<CommitReply>;
    type FollowMovementsStream = Streaming<Movements>;

    async fn submit(&self, request: Request<SubmitRequest>) -> Reply<ReceiptReply> {
        let truth = self.validator.clone().submit(request.into_inner()).await?.into_inner();
        Ok(self.cheat.spoil_receipt(truth)?.into())
    }

    async fn submit_stream(&self, request: Request<Streaming<Submissions>>) -> Reply<BoxStream<Answers>> {
        let submissions = request.into_inner().map_while(Result::ok);
        let truth = self.validator.clone().submit_stream(submissions).await?.into_inner();
        let cheat = self.cheat.clone();
        let spoil = move |mut answers: Answers| {
            answers.answers.iter_mut().for_each(|answer| cheat.spoil_answer(answer));
            answers
        };
        Ok(Response::new(Box::pin(truth.map(move |answers| answers.map(&spoil)))))
    }

    /// Signs its lies in the true generation, so that they count.
    async fn witness(&self, request: Request<WitnessRequest>) -> Reply<Testimony> {
        let truth = Question {
            call: Some(question::Call::GetHandoffs(HandoffsRequest {
                known_epoch: u64::MAX,
                ..HandoffsRequest::default()
            })),
            ..Question::default()
        };
        let truth = self
            .validator
            .clone()
            .witness(WitnessRequest { question: truth.encode_to_vec().into(), validator: None })
            .await?;
        let Testimony { epoch, generation, .. } = truth.into_inner();
        let generation = borsh::from_slice(&generation).expect("its own validator encoded it");
        let witness =
            Witness { network: &self.network, validator: self.me.0, epoch, generation, key: &self.key };
        Ok(witness.testify(self, request).await?.into())
    }

    async fn get_freshness(&self, request: Request<FreshnessRequest>) -> Reply<FreshnessReply> {
        let truth = self.validator.clone().get_freshness(request.into_inner()).await?;
        Ok(truth.map(|reply| self.cheat.spoil_freshness(reply)))
    }

    /// A read of the latest state gets an older one with true proofs and true attestations, or else wrong balances.
    async fn get_accounts(&self, request: Request<AccountsRequest>) -> Reply<AccountsReply> {
        let (mut request, mut validator) = (request.into_inner(), self.validator.clone());
        let mut reply = validator.get_accounts(request.clone()).await?.into_inner();
        if !self.cheat.lies_at(reply.height) {
            return Ok(reply.into());
        }
        if request.height.is_none() && rand::random() {
            (request.height, request.nonce) =
                (Some(self.cheat.stale_height(reply.height)), Default::default());
            let stale = validator.get_accounts(request).await?;
            return Ok(stale.map(|stale| AccountsReply { freshness: reply.freshness, ..stale }));
        }
        self.cheat.spoil_balances(&mut reply);
        Ok(reply.into())
    }

    async fn get_block(&self, request: Request<BlockRequest>) -> Reply<BlockReply> {
        let truth = self.validator.clone().get_block(request.into_inner()).await?;
        Ok(truth.map(|block| self.cheat.spoil_block(block)))
    }

    async fn get_receipt(&self, request: Request<ReceiptRequest>) -> Reply<ReceiptReply> {
        let truth = self.validator.clone().get_receipt(request.into_inner()).await?.into_inner();
        Ok(self.cheat.spoil_receipt(truth)?.into())
    }

    async fn get_outcomes(&self, request: Request<OutcomesRequest>) -> Reply<OutcomesReply> {
        let mut reply = self.validator.clone().get_outcomes(request.into_inner()).await?;
        reply.get_mut().findings.iter_mut().for_each(|finding| self.cheat.spoil_finding(finding));
        if self.cheat.lies_at(0) && !reply.get_ref().digest.is_empty() {
            reply.get_mut().digest = vec![0; 32].into();
        }
        Ok(reply)
    }

    async fn get_holds(&self, request: Request<HoldsRequest>) -> Reply<HoldsReply> {
        self.validator.clone().get_holds(request.into_inner()).await
    }

    /// It leaves out every row of a block, and so as much in debits as in credits.
    async fn get_rows(&self, request: Request<RowsRequest>) -> Reply<RowsReply> {
        let from = request.get_ref().from_height;
        let mut reply = self.validator.clone().get_rows(request).await?;
        let blocks = (from..).zip(&mut reply.get_mut().blocks);
        blocks.filter(|(height, _)| self.cheat.lies_at(*height)).for_each(|(_, block)| block.rows.clear());
        Ok(reply)
    }

    async fn get_line(&self, request: Request<LineRequest>) -> Reply<LineReply> {
        self.validator.clone().get_line(request).await
    }

    async fn get_open_holds(&self, request: Request<OpenHoldsRequest>) -> Reply<OpenHoldsReply> {
        self.validator.clone().get_open_holds(request.into_inner()).await
    }

    async fn get_member_accounts(
        &self,
        request: Request<MemberAccountsRequest>,
    ) -> Reply<MemberAccountsReply> {
        self.validator.clone().get_member_accounts(request.into_inner()).await
    }

    async fn get_ancestry(&self, request: Request<AncestryRequest>) -> Reply<AncestryReply> {
        self.validator.clone().get_ancestry(request.into_inner()).await
    }

    async fn get_roster(&self, request: Request<RosterRequest>) -> Reply<RosterReply> {
        self.validator.clone().get_roster(request.into_inner()).await
    }

    async fn get_currencies(&self, request: Request<CurrenciesRequest>) -> Reply<CurrenciesReply> {
        self.validator.clone().get_currencies(request.into_inner()).await
    }

    async fn get_names(&self, request: Request<NamesRequest>) -> Reply<NamesReply> {
        self.validator.clone().get_names(request.into_inner()).await
    }

    async fn follow_blocks(&self, request: Request<Span>) -> Reply<BoxStream<BlockReply>> {
        let truth = self.validator.clone().follow_blocks(request.into_inner()).await?.into_inner();
        let cheat = self.cheat.clone();
        Ok(Response::new(Box::pin(truth.map(move |block| Ok(cheat.spoil_block(block?))))))
    }

    async fn get_handoffs(&self, request: Request<HandoffsRequest>) -> Reply<HandoffsReply> {
        self.validator.clone().get_handoffs(request.into_inner()).await
    }

    async fn get_height_at(&self, request: Request<HeightAtRequest>) -> Reply<HeightAtReply> {
        self.validator.clone().get_height_at(request.into_inner()).await
    }

    async fn get_status(&self, request: Request<StatusRequest>) -> Reply<StatusReply> {
        self.validator.clone().get_status(request.into_inner()).await
    }

    async fn fetch(&self, request: Request<FetchRequest>) -> Reply<FetchReply> {
        self.validator.clone().fetch(request.into_inner()).await
    }

    async fn recover(&self, request: Request<RecoverRequest>) -> Reply<RecoverReply> {
        self.validator.clone().recover(request.into_inner()).await
    }

    async fn follow_commits(&self, request: Request<Span>) -> Reply<Streaming<CommitReply>> {
        self.validator.clone().follow_commits(request.into_inner()).await
    }

    async fn get_movements_digest(&self, request: Request<MovementsRequest>) -> Reply<MovementsDigest> {
        self.validator.clone().get_movements_digest(request.into_inner()).await
    }

    async fn follow_movements(&self, request: Request<MovementsRequest>) -> Reply<Streaming<Movements>> {
        self.validator.clone().follow_movements(request.into_inner()).await
    }
}
