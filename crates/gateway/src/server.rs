//! The listener: TLS, health and reflection around the service.

use std::error::Error;
use std::net::TcpListener;
use std::sync::Arc;

use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use switchyard_api::validator_server::{SERVICE_NAME, ValidatorServer};
use switchyard_api::{DESCRIPTORS, REQUEST_BYTES_MAX};
use tokio_rustls::TlsAcceptor;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

use crate::context::Context;
use crate::limits::*;
use crate::room::Room;
use crate::service::Service;
use crate::{StartError, Tls, connection};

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
    let address = listener.local_addr()?;
    let tls = match &context.config.tls {
        Some(tls) => Some(mutual(tls).map_err(StartError::Tls)?),
        None if address.ip().is_loopback() => None,
        None => return Err(StartError::TlsRequired { address }),
    };
    let (reporter, health_service) = health_reporter();
    let routes = routes(context).add_service(health_service).prepare();
    listener.set_nonblocking(true)?;
    Ok((accept(listener, tls, routes, context.room.clone()), Health(reporter)))
}

/// A connection that finds no place is closed at once, so that its client tries another validator.
async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Routes, room: Arc<Room>) {
    let listener = tokio::net::TcpListener::from_std(listener).expect("a bound listener can be polled");
    loop {
        match listener.accept().await.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
            Ok(socket) => room.admit(|caller| {
                tokio::spawn(connection::serve(socket, tls.clone(), routes.clone(), caller)).abort_handle()
            }),
            Err(error) => {
                tracing::warn!(%error, "a client's connection was not accepted");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        // A connection that has given way is gone before the next comes.
        tokio::task::yield_now().await;
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange")]
fn mutual(tls: &Tls) -> Result<TlsAcceptor, Box<dyn Error + Send + Sync>> {
    let certificates = |pem| CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    let (provider, mut admitted) = (Arc::new(ring::default_provider()), RootCertStore::empty());
    admitted.add_parsable_certificates(certificates(&tls.client_authority)?);
    let verifier = WebPkiClientVerifier::builder_with_provider(admitted.into(), provider.clone()).build()?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(certificates(&tls.certificate)?, PrivateKeyDer::from_pem_slice(&tls.key)?)?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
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
