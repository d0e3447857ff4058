//! Finds what a call was and how it ended, from the outside, so that no handler has to report it.

use std::sync::LazyLock;

use foldhash::HashSet;
use prost::Message;
use prost_types::FileDescriptorSet;
use switchyard_api::{DESCRIPTORS, Refusal, Testimony};
use tonic::codegen::http::{HeaderMap, Response};
use tonic::{Code, Status};

use super::{Outcome, Visit};

static METHODS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let files = FileDescriptorSet::decode(DESCRIPTORS).expect("the descriptors are generated").file;
    let methods = files.into_iter().flat_map(|file| file.service).flat_map(|service| service.method);
    methods.filter_map(|method| method.name).collect()
});

/// A call that has not been answered yet. It is noted when this is dropped.
pub struct OpenCall {
    visit: Visit,
    verdict: Verdict,
}

/// A testimony succeeds as a call even if it signs a refusal, so its response carries this as an extension.
#[derive(Clone, Copy)]
pub struct Verdict {
    call: &'static str,
    outcome: Outcome,
}

impl Verdict {
    pub fn of_testimony(testimony: &Testimony, is_read: bool) -> Self {
        let cause = || Refusal::decode(&testimony.answer[..]).unwrap_or_default().cause();
        Self {
            call: if is_read { "Witness" } else { "WitnessWrite" },
            outcome: if testimony.refused { Outcome::Refused(cause()) } else { Outcome::Answered },
        }
    }
}

impl OpenCall {
    /// The path is the client's text, so only a known name is taken from it.
    pub fn new(visit: &Visit, path: &str) -> Self {
        let call = match path.rsplit_once('/') {
            Some(("/switchyard.v1.Validator", method)) => {
                METHODS.get(method).map_or("unknown", String::as_str)
            }
            _ if path.starts_with("/grpc.health.") => "health",
            _ if path.starts_with("/grpc.reflection.") => "reflection",
            _ => "unknown",
        };
        Self { visit: visit.clone(), verdict: Verdict { call, outcome: Outcome::Cancelled } }
    }

    /// Returns what to call with the trailers, since a stream that has begun well may still end in a refusal.
    pub fn answered<B>(mut self, response: &Response<B>) -> impl Fn(&HeaderMap) + use<B> {
        self.verdict.outcome = failure(response.headers()).unwrap_or(Outcome::Answered);
        self.verdict = response.extensions().get().copied().unwrap_or(self.verdict);
        let (visit, call) = (self.visit.clone(), self.verdict.call);
        move |trailers| failure(trailers).into_iter().for_each(|outcome| visit.note(call, outcome, 1))
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.visit.note_call(self.verdict.call, self.verdict.outcome);
    }
}

fn failure(headers: &HeaderMap) -> Option<Outcome> {
    headers.get(Status::GRPC_STATUS).filter(|code| Code::from_bytes(code.as_bytes()) != Code::Ok)?;
    let refusal = Refusal::from_status(&Status::from_header_map(headers)?);
    Some(refusal.map_or(Outcome::Failed, |refusal| Outcome::Refused(refusal.cause())))
}
