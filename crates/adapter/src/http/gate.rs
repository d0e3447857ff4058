//! Who is calling, and what its address line says.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use serde::de::DeserializeOwned;

use super::Visit;
use super::room::Holder;
use crate::caller::{Caller, Callers};
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

impl FromRequestParts<Arc<Adapter>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, adapter: &Arc<Adapter>) -> Result<Self> {
        let (token, caller) = match &adapter.callers {
            Callers::Local(caller) => require_local_program(request).map(|()| (None, caller))?,
            Callers::Listed(callers) => {
                let credential = header(request, "authorization").and_then(|value| value.split_once(' '));
                let token = credential.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
                let token = token.map(|(_, token)| blake3::hash(token.trim().as_bytes()));
                let caller = token.and_then(|token| callers.get(&token));
                (
                    token,
                    caller.ok_or_else(|| {
                        Kind::Unauthenticated.because("send `authorization: Bearer YOUR_TOKEN`")
                    })?,
                )
            }
        };
        let visit = request.extensions.get::<Arc<Visit>>().expect("the server has added it");
        visit.is_from(Holder::Caller(token), caller.name());
        Ok(caller.during(visit.clone()))
    }
}

fn header<'a>(request: &'a Parts, name: &str) -> Option<&'a str> {
    request.headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// Any web page can have a browser on this machine call loopback. The browser then names the page's origin or says that a
/// page has asked. A page whose own name has been pointed at loopback may do neither, but that name is then the host.
fn require_local_program(request: &Parts) -> Result<()> {
    let is_from_page = header(request, "origin").is_some()
        || header(request, "sec-fetch-site").is_some_and(|site| site != "none");
    let host =
        request.uri.authority().cloned().or_else(|| header(request, "host")?.parse::<Authority>().ok());
    require!(
        !is_from_page && host.is_some_and(|host| is_loopback(host.host())),
        Forbidden,
        "without [[callers]] in adapter.toml, the adapter serves only programs that call it as localhost, and no web page"
    );
    Ok(())
}

pub fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Defines an extractor that is axum's own of that name, but fails with a [`Problem`].
macro_rules! extractor {
    ($name:ident) => {
        pub struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = Problem;

            async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self> {
                let read = axum::extract::$name::from_request_parts(request, state).await;
                read.map(|read| Self(read.0)).map_err(|error| Kind::Malformed.because(error.body_text()))
            }
        }
    };
}

extractor!(Path);
extractor!(Query);
