//! HTTP: connections, callers, bodies, and the description of the routes.

mod body;
mod certificate;
mod connection;
mod gate;
mod parameters;
mod reply;
mod room;
mod server;
mod shutdown;

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn_with_state, map_request_with_state};
use axum::routing::get;
use bytes::Bytes;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;

pub use self::body::BodyRule;
pub use self::certificate::{Certificate, read_certificates};
pub use self::connection::Visit;
pub use self::gate::{Path, Query, is_loopback};
pub use self::reply::{Error, Json};
pub use self::room::{Holder, Rooms};
pub use self::server::{Farewell, Server};
pub use self::shutdown::{STOP_WAIT_MAX, Shutdown};
use crate::problem::Kind;
use crate::service::Adapter;

pub type Shared = axum::extract::State<Arc<Adapter>>;
pub type Routes = OpenApiRouter<Arc<Adapter>>;

#[derive(OpenApi)]
#[openapi(info(title = "Switchyard adapter"), security(("token" = [])))]
struct Description;

pub fn router(adapter: Arc<Adapter>) -> Router {
    let routes =
        Routes::with_openapi(Description::openapi()).merge(crate::json::routes()).merge(crate::iso::routes());
    let (router, mut description) = routes.split_for_parts();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", token);
    let known = Arc::new(parameters::Parameters::of(&description));
    let description = Bytes::from(description.to_pretty_json().expect("a description is plain data"));
    router
        .route("/openapi.json", get(([("content-type", reply::JSON)], description)))
        .route_layer(map_request_with_state(known, parameters::refuse_unknown))
        .fallback(async || Kind::NoSuchRoute.because("there is no such route. /openapi.json lists them"))
        .layer(from_fn_with_state(adapter.clone(), crate::monitor::observe))
        .with_state(adapter)
}
