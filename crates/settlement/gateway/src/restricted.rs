//! What a client may do that only a suspended member's record admits. A lost block may have withdrawn its certificate, so it
//! sees no accounts and no payments. It may be the member's own, so it can do all that it takes to resume.

use switchyard_api::question::Call;
use switchyard_api::*;
use switchyard_trust::Role;
use switchyard_types::Glance;
use tonic::Request;

pub const RESTRICTED: &str = "only the record of a member that has been suspended since a rollback admits this client. It may give \
     orders, but can neither pay nor read accounts or blocks until that member runs `switchyard member resume`";

pub fn is_restricted<T>(request: &Request<T>) -> bool {
    request.extensions().get() == Some(&Role::Restricted)
}

/// Bytes that are no submission pass, so that they get their own refusal.
pub fn may_submit(submission: &[u8]) -> bool {
    Glance::at(submission).is_none_or(|its| matches!(its.scope, switchyard_types::Scope::Member(_)))
}

/// Without any account, it asks only for a header.
pub fn may_get_accounts(request: &AccountsRequest) -> bool {
    request.accounts.is_empty()
}

pub fn may_get_receipt(request: &ReceiptRequest) -> bool {
    matches!(request.scope, Some(receipt_request::Scope::Member(_)))
}

pub fn may_get_names(request: &NamesRequest) -> bool {
    request.queries.iter().all(|query| matches!(query.scope, Some(name_query::Scope::Member(_))))
}

/// For a question that is passed on to another validator.
pub fn may_ask(call: &Call) -> bool {
    match call {
        Call::Submit(request) => may_submit(&request.submission),
        Call::GetAccounts(request) => may_get_accounts(request),
        Call::GetReceipt(request) => may_get_receipt(request),
        Call::GetNames(request) => may_get_names(request),
        Call::GetHandoffs(_)
        | Call::GetHeightAt(_)
        | Call::GetCurrencies(_)
        | Call::GetRoster(_)
        | Call::GetAncestry(_)
        | Call::GetStatus(_) => true,
        Call::ForInstitution(inner) => Question::call_in(&inner.question)
            .is_some_and(|its| !matches!(its, Call::ForInstitution(_)) && may_ask(&its)),
        Call::GetBlock(_)
        | Call::GetRows(_)
        | Call::GetLine(_)
        | Call::GetMovementsDigest(_)
        | Call::GetHolds(_)
        | Call::GetMemberAccounts(_)
        | Call::GetOutcomes(_) => false,
    }
}
