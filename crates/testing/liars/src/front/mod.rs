//! A gRPC server that takes a validator's place before its clients, and passes their calls on to it.

mod cheat;
mod service;

use std::net::{Ipv4Addr, TcpListener};

use switchyard_api::validator_server::ValidatorServer;
use switchyard_api::{REPLY_BYTES_MAX, ValidatorClient};
use switchyard_node::{ApiTls, Config};
use switchyard_types::{Height, NetworkId};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Certificate, Endpoint, Identity, Server, ServerTlsConfig};

use self::cheat::Cheat;
use self::service::Front;
use crate::LiarError;

/// Serves at the validator's address, and changes `config` to move the validator's own server behind it.
pub fn start(config: &mut Config, network: NetworkId, from_height: Height) -> Result<(), LiarError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.enter();
    let incoming = TcpIncoming::bind(config.listen.api)?.with_nodelay(Some(true));
    config.listen.api = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
    let mut server = match config.api_tls.take() {
        Some(files) => Server::builder().tls_config(read_tls(&files)?)?,
        None => Server::builder(),
    };
    let channel = Endpoint::from_shared(format!("http://{}", config.listen.api))?.connect_lazy();
    let validator = ValidatorClient::new(channel).max_decoding_message_size(REPLY_BYTES_MAX);
    let key = switchyard_client::key_file::read(&config.key)?;
    let front =
        Front { validator, cheat: Cheat::new(from_height).into(), network, me: config.validator, key };
    let serve = server.add_service(ValidatorServer::new(front)).serve_with_incoming(incoming);
    drop(context);
    std::thread::Builder::new().name("front".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}

fn read_tls(files: &ApiTls) -> std::io::Result<ServerTlsConfig> {
    let identity = Identity::from_pem(std::fs::read(&files.certificate)?, std::fs::read(&files.key)?);
    let clients = Certificate::from_pem(std::fs::read(&files.client_authority)?);
    Ok(ServerTlsConfig::new().identity(identity).client_ca_root(clients))
}
