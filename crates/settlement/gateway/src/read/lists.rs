//! Requests that hold a list, which can take twenty times its bytes once decoded. Each is counted before it waits.

use switchyard_api::*;
use switchyard_limits::Charge;
use switchyard_types::limits::NAME_BYTES_MAX;

use crate::context::Context;
use crate::room::Caller;

/// The most that one name adds to a request as it is held, and to the list of a reply.
const QUERY_BYTES: usize = 128 + NAME_BYTES_MAX;

/// What one id takes while its call waits. Its finding is counted when the reply is made.
const ID_BYTES: usize = 64;

pub trait List {
    /// What the list takes while its call is served, or else the limit that it passes.
    fn bytes(&self) -> Result<usize, String>;
}

pub fn hold(context: &Context, caller: &Caller, request: &impl List) -> Result<Charge, Refusal> {
    let held = caller.calls.charge(request.bytes().map_err(|limit| context.refusal(Cause::TooLarge, limit))?);
    caller.enforce();
    Ok(held)
}

impl List for AccountsRequest {
    fn bytes(&self) -> Result<usize, String> {
        let count = self.accounts.len();
        let count_max = if self.without_proofs { READ_ACCOUNTS_MAX } else { READ_PROOFS_MAX };
        if count > count_max {
            return Err(format!("this read takes up to {count_max} accounts, not {count}"));
        }
        Ok((self.accounts.capacity() + count) * size_of::<u32>())
    }
}

impl List for OutcomesRequest {
    fn bytes(&self) -> Result<usize, String> {
        match self.accounts.len() + self.indexes.len().max(self.height_steps.len()) {
            count @ ..=READ_OUTCOMES_MAX => Ok(count * ID_BYTES),
            count => Err(format!("this read takes up to {READ_OUTCOMES_MAX} ids, not {count}")),
        }
    }
}

impl List for NamesRequest {
    fn bytes(&self) -> Result<usize, String> {
        if self.queries.len() > READ_NAMES_MAX
            || self.queries.iter().any(|query| query.name.len() > NAME_BYTES_MAX)
        {
            return Err(format!(
                "this read takes up to {READ_NAMES_MAX} names of up to {NAME_BYTES_MAX} bytes"
            ));
        }
        Ok(self.queries.len() * QUERY_BYTES)
    }
}
