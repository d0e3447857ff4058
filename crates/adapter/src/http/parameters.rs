//! Refuses whatever a route would ignore. The routes' description says what each takes, so a new route needs no check of its
//! own. The types of JSON bodies refuse unknown fields themselves.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use tokio::time::timeout;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use super::body::ARRIVAL_MAX;
use crate::problem::{Kind, Result, require};

/// The names that each method of each path takes in its query.
pub struct Parameters(HashMap<Method, HashMap<String, Vec<String>>>);

impl Parameters {
    pub fn of(description: &OpenApi) -> Self {
        let mut all = HashMap::<_, HashMap<_, _>>::new();
        for (path, item) in &description.paths.paths {
            let operations = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::PUT, &item.put),
                (Method::POST, &item.post),
            ];
            for (method, operation) in operations {
                let listed = operation.iter().flat_map(|its| &its.parameters).flatten();
                let names = listed.filter_map(|its| match its {
                    RefOr::T(its) if its.parameter_in == ParameterIn::Query => Some(its.name.clone()),
                    _ => None,
                });
                all.entry(method).or_default().insert(path.clone(), names.collect());
            }
        }
        Self(all)
    }

    fn check_query(&self, request: &Request) -> Result<()> {
        let path = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let taken =
            self.0.get(request.method()).and_then(|paths| paths.get(path)).map_or(&[][..], Vec::as_slice);
        let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
            .map_err(|error| Kind::Malformed.because(error.body_text()))?;
        let Some((unknown, _)) = given.iter().find(|(name, _)| !taken.contains(name)) else { return Ok(()) };
        let taken =
            if taken.is_empty() { "none".into() } else { format!("only `{}`", taken.join("` and `")) };
        Err(Kind::Malformed.because(format!(
            "the query has the unknown parameter `{unknown:.64}`. This route takes {taken}"
        )))
    }
}

pub async fn refuse_unknown(State(known): State<Arc<Parameters>>, mut request: Request) -> Result<Request> {
    if request.uri().query().is_some() {
        known.check_query(&request)?;
    }
    if request.method().is_safe() && !request.body().is_end_stream() {
        let read = timeout(ARRIVAL_MAX, axum::body::to_bytes(std::mem::take(request.body_mut()), 0)).await;
        require!(read.is_ok_and(|read| read.is_ok()), Malformed, "this route takes no body");
    }
    Ok(request)
}
