//! Answers that a validator signs, so that they count as its word and as nobody else's.

use prost::Message;
use prost::bytes::Bytes;
use switchyard_crypto::{Context, Digest, HashDomain, PublicKey, Purpose, SecretKey, Signature};
use tonic::{Request, Response, Status};

use crate::question::Call;
use crate::validator_server::Validator;
use crate::{InstitutionQuestion, Question, Refusal, Testimony, WitnessRequest};

const QUESTION: HashDomain = HashDomain::new("switchyard 1 question");
const ANSWER: HashDomain = HashDomain::new("switchyard 1 answer");

/// Who testifies.
pub struct Witness<'a> {
    pub network: &'a Digest,
    pub validator: u16,
    /// Its current epoch.
    pub epoch: u64,
    /// That of its chain when the question came.
    pub generation: Digest,
    pub key: &'a SecretKey,
}

impl Witness<'_> {
    /// Has `service` answer the call in `request`, and signs the answer or the refusal. For an [`InstitutionQuestion`], it
    /// must be the service of that institution.
    pub async fn testify(
        &self,
        service: &impl Validator,
        request: Request<WitnessRequest>,
    ) -> Result<Testimony, Status> {
        let (metadata, extensions, WitnessRequest { question, .. }) = request.into_parts();
        let call = match Question::call_in(&question) {
            Some(Call::ForInstitution(inner)) => Question::call_in(&inner.question),
            call => call,
        };
        let unknown = || Status::invalid_argument("the question names no known call");
        let outer = Request::from_parts(metadata, extensions, ());
        let answer = match call.ok_or_else(unknown)? {
            Call::ForInstitution(_) => return Err(unknown()),
            Call::GetRows(call) => encoded(service.get_rows(outer.map(|()| call)).await),
            Call::GetLine(call) => encoded(service.get_line(outer.map(|()| call)).await),
            Call::Submit(call) => encoded(service.submit(outer.map(|()| call)).await),
            Call::GetAccounts(call) => encoded(service.get_accounts(outer.map(|()| call)).await),
            Call::GetBlock(call) => encoded(service.get_block(outer.map(|()| call)).await),
            Call::GetReceipt(call) => encoded(service.get_receipt(outer.map(|()| call)).await),
            Call::GetOutcomes(call) => encoded(service.get_outcomes(outer.map(|()| call)).await),
            Call::GetNames(call) => encoded(service.get_names(outer.map(|()| call)).await),
            Call::GetHolds(call) => encoded(service.get_holds(outer.map(|()| call)).await),
            Call::GetMemberAccounts(call) => encoded(service.get_member_accounts(outer.map(|()| call)).await),
            Call::GetCurrencies(call) => encoded(service.get_currencies(outer.map(|()| call)).await),
            Call::GetAncestry(call) => encoded(service.get_ancestry(outer.map(|()| call)).await),
            Call::GetRoster(call) => encoded(service.get_roster(outer.map(|()| call)).await),
            Call::GetStatus(call) => encoded(service.get_status(outer.map(|()| call)).await),
            Call::GetHandoffs(call) => encoded(service.get_handoffs(outer.map(|()| call)).await),
            Call::GetHeightAt(call) => encoded(service.get_height_at(outer.map(|()| call)).await),
            Call::GetMovementsDigest(call) => {
                encoded(service.get_movements_digest(outer.map(|()| call)).await)
            }
        };
        let (refused, answer) = match answer {
            Ok(reply) => (false, reply),
            Err(status) => (true, Refusal::from_status(&status).ok_or(status)?.encode_to_vec()),
        };
        let (validator, epoch, generation) =
            (self.validator.into(), self.epoch, self.generation.0.to_vec().into());
        let unsigned = Testimony {
            validator,
            epoch,
            generation,
            refused,
            answer: answer.into(),
            ..Testimony::default()
        };
        let signature = self.key.sign(&context(self.network), &unsigned.message(&question));
        Ok(Testimony { signature: signature.0.to_vec().into(), ..unsigned })
    }
}

impl Question {
    /// That of an encoded one.
    pub fn call_in(question: &Bytes) -> Option<Call> {
        Self::decode(question.clone()).ok()?.call
    }
}

impl Call {
    /// The same, as the witness would answer it to this `institution`.
    #[must_use]
    pub fn for_institution(self, institution: &str) -> Self {
        let question = Question { challenge: Bytes::new(), call: Some(self) }.encode_to_vec().into();
        Self::ForInstitution(InstitutionQuestion { institution: institution.into(), question })
    }
}

fn encoded(reply: Result<Response<impl Message>, Status>) -> Result<Vec<u8>, Status> {
    reply.map(|reply| reply.get_ref().encode_to_vec())
}

fn context(network: &Digest) -> Context {
    Context::new(Purpose::Witness, network)
}

impl Testimony {
    /// Whether the holder of `key` gave this answer to this very question, in the generation that it names.
    pub fn is_signed_by(&self, key: &PublicKey, network: &Digest, question: &[u8]) -> bool {
        let verifies = |bytes| key.verifies(&context(network), &self.message(question), &Signature(bytes));
        self.signature[..].try_into().is_ok_and(verifies)
    }

    fn message(&self, question: &[u8]) -> Vec<u8> {
        let (question, answer) = (QUESTION.hash(question), ANSWER.hash(&self.answer));
        [&self.validator.to_le_bytes()[..], &question.0, &[self.refused.into()], &answer.0, &self.generation]
            .concat()
    }
}
