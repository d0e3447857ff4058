//! The listener: TLS, health and reflection around the service.

use std::net::TcpListener;
use std::sync::Arc;

use switchyard_api::validator_server::{SERVICE_NAME, ValidatorServer};
use switchyard_api::{DESCRIPTORS, REQUEST_BYTES_MAX};
use tonic::service::Routes;
use tonic::transport::{Certificate, Identity, Server, ServerTlsConfig};
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

use crate::context::Context;
use crate::limits::*;
use crate::service::Service;
use crate::{StartError, Tls, connection, meter};

pub struct Health(HealthReporter);

impl Health {
    pub async fn set(&self, serving: bool) {
        let status = if serving { ServingStatus::Serving } else { ServingStatus::NotServing };
        for service in ["", SERVICE_NAME] {
            self.0.set_service_status(service, status).await;
        }
    }
}

/// Checks the settings, and returns the task that serves.
pub fn prepare(
    listener: TcpListener,
    context: &Arc<Context>,
) -> Result<(impl Future<Output = ()> + use<>, Health), StartError> {
    let server = Server::builder()
        .max_concurrent_streams(CONNECTION_CALLS_MAX)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(CONNECTION_WINDOW_BYTES)
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    let address = listener.local_addr()?;
    let server = match &context.config.tls {
        Some(tls) => server.tls_config(mutual(tls)).map_err(StartError::Tls)?,
        None if address.ip().is_loopback() => server,
        None => return Err(StartError::TlsRequired { address }),
    };
    let (reporter, health_service) = health_reporter();
    let routes = routes(context).add_service(health_service).prepare();
    let service = tower::service_fn(move |request| meter::serve(routes.clone(), request));
    listener.set_nonblocking(true)?;
    let serve = async move {
        let listener = tokio::net::TcpListener::from_std(listener).expect("a bound listener can be polled");
        if let Err(error) = server.serve_with_incoming(service, connection::accept(listener)).await {
            tracing::error!(%error, "the client API has stopped");
        }
    };
    Ok((serve, Health(reporter)))
}

fn mutual(tls: &Tls) -> ServerTlsConfig {
    ServerTlsConfig::new()
        .identity(Identity::from_pem(&tls.certificate, &tls.key))
        .client_ca_root(Certificate::from_pem(&tls.client_authority))
        .timeout(HANDSHAKE_TIME_MAX)
}

fn routes(context: &Arc<Context>) -> Routes {
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Routes::new(ValidatorServer::new(Service(context.clone())).max_decoding_message_size(REQUEST_BYTES_MAX))
        .add_service(reflection().build_v1().expect("the descriptors are generated"))
        .add_service(reflection().build_v1alpha().expect("the descriptors are generated"))
}
