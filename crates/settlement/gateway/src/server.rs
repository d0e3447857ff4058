//! The listener: TLS, health and reflection around the service.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use switchyard_api::validator_server::{SERVICE_NAME, ValidatorServer};
use switchyard_api::{Cause, DESCRIPTORS, Refusal};
use tokio::net::TcpStream;
use tonic::Request;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

use crate::connection::{Home, Services};
use crate::context::Context;
use crate::limits::*;
use crate::private::{AskedFor, Private};
use crate::service::Service;
use crate::{StartError, connection};

/// Packets to and from clients then have at most 1,280 bytes, so they pass a tunnel that silently drops larger ones.
const SEGMENT_BYTES_MAX: u32 = 1_220;

/// Checks the settings, and returns the task that serves.
pub fn prepare(
    listener: TcpListener,
    context: &Arc<Context>,
) -> Result<impl Future<Output = ()> + use<>, StartError> {
    let (address, context) = (listener.local_addr()?, context.clone());
    if context.config.tls.is_none() && !address.ip().is_loopback() {
        return Err(StartError::TlsRequired { address });
    }
    let (reporter, health_service) = health_reporter();
    let service = || Service(context.clone());
    let of_institutions = ValidatorServer::with_interceptor(Private(service()), require_institution);
    let [members, institutions] =
        [Routes::new(ValidatorServer::new(service())), Routes::new(of_institutions)]
            .map(|routes| with_reflection(routes).add_service(health_service.clone()).prepare());
    let routes = Services { members, institutions };
    listener.set_nonblocking(true)?;
    if !address.ip().is_loopback() {
        socket2::SockRef::from(&listener).set_tcp_mss(SEGMENT_BYTES_MAX)?;
    }
    Ok(async move {
        let accepting = accept(listener, routes, &context);
        tokio::join!(biased; report_health(&context, reporter), accepting);
    })
}

async fn report_health(context: &Context, reporter: HealthReporter) {
    let mut reported = None;
    loop {
        context.sources.figures.oldest_height.store(context.sources.reader.history().oldest().0, Relaxed);
        let is_ready = (context.sources.health)().problems.is_empty();
        if reported.replace(is_ready) != Some(is_ready) {
            let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
            for service in ["", SERVICE_NAME] {
                reporter.set_service_status(service, status).await;
            }
        }
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}

async fn accept(listener: TcpListener, routes: Services, context: &Arc<Context>) {
    let listener = tokio::net::TcpListener::from_std(listener).expect("a bound listener can be polled");
    loop {
        match listener.accept().await.and_then(|(socket, from)| Ok((configure(socket)?, from))) {
            Ok((socket, from)) => context.room.admit(from.ip(), |caller| {
                let home = Home { caller, address: from.ip(), context: context.clone() };
                tokio::spawn(connection::serve(socket, context.config.tls.clone(), routes.clone(), home))
                    .abort_handle()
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

fn configure(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    Ok(socket)
}

/// The cause is `behind`, since the record that would admit the call may have been posted a moment ago.
fn require_institution(request: Request<()>) -> tonic::Result<Request<()>> {
    let detail = "this client may act only for an institution whose record lists its certificate. Give that BIC, as with --as-institution";
    match request.extensions().get::<AskedFor>() {
        Some(_) => Ok(request),
        None => Err(Refusal::new(Cause::Behind, 0, detail).into()),
    }
}

fn with_reflection(routes: Routes) -> Routes {
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    routes
        .add_service(reflection().build_v1().expect("the descriptors are generated"))
        .add_service(reflection().build_v1alpha().expect("the descriptors are generated"))
}
