//! Connections to the validators' client APIs. Each opens on first use and reopens by itself.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use switchyard_api::{REPLY_HANDOFFS_MAX, ValidatorClient};
use switchyard_types::ValidatorId;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tower::ServiceExt;

use crate::file::read_text;
use crate::line::{Line, Watched};
use crate::{Credentials, Error, Network};

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(5);
/// Only clears away connections to machines that have vanished: failing over does not wait for it.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Only a commit, or a page of a large network's handoffs, is longer. A liar's reply grows 50-fold as it is decoded.
const SHORT_REPLY_BYTES_MAX: usize = 4 << 20;
/// Two keys, a seal and a rejoin in each.
const HANDOFF_PAGE_BYTES_PER_VALIDATOR: usize = REPLY_HANDOFFS_MAX * 192;

pub(crate) type Api = ValidatorClient<Channel>;

/// One for each validator. Needs a Tokio runtime.
pub(crate) fn open_all(network: &Network) -> Result<Vec<(Api, Arc<Line>)>, Error> {
    let tls = network.tls.as_ref().map(tls_config).transpose()?;
    let reply_bytes_max =
        SHORT_REPLY_BYTES_MAX.max(HANDOFF_PAGE_BYTES_PER_VALIDATOR * network.committee().size());
    let open = |validator: ValidatorId| {
        let address = &network.validators[validator.index()].api;
        let unusable = |reason| Error::Address { validator, address: address.clone(), reason };
        let (api, line) = open(address, tls.clone()).map_err(unusable)?;
        Ok((api.max_decoding_message_size(reply_bytes_max), line))
    };
    network.committee().validators().map(open).collect()
}

fn tls_config(credentials: &Credentials) -> Result<ClientTlsConfig, Error> {
    let identity = Identity::from_pem(read_text(&credentials.certificate)?, read_text(&credentials.key)?);
    let authorities = Certificate::from_pem(read_text(&credentials.ca)?);
    Ok(ClientTlsConfig::new().ca_certificate(authorities).identity(identity))
}

fn open(address: &str, tls: Option<ClientTlsConfig>) -> Result<(Api, Arc<Line>), String> {
    let scheme = if tls.is_some() { "https" } else { "http" };
    let endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
        .ok()
        .filter(|endpoint| endpoint.uri().port().is_some())
        .ok_or("it is not of the form host:port")?
        .connect_timeout(CONNECT_WAIT_MAX)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE);
    let endpoint = match tls {
        Some(tls) => endpoint.tls_config(tls).map_err(
            |_| "api-ca.pem, client.pem and client.key must be PEM, with a key that fits the certificate",
        )?,
        None if endpoint.uri().host().is_some_and(is_loopback) => endpoint,
        None => {
            return Err(
                "off loopback, the network's folder needs api-ca.pem, client.pem and client.key".into()
            );
        }
    };
    let (mut dialler, line) = (HttpConnector::new(), Arc::<Line>::default());
    dialler.enforce_http(false);
    dialler.set_nodelay(true);
    // It shares this time among a name's addresses.
    dialler.set_connect_timeout(Some(CONNECT_WAIT_MAX));
    let watched = line.clone();
    let watch =
        move |socket: TokioIo<_>| TokioIo::new(Watched { socket: socket.into_inner(), line: watched });
    let channel = endpoint.connect_with_connector_lazy(dialler.map_response(watch));
    Ok((ValidatorClient::new(channel), line))
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn plain_text_is_for_loopback_only() {
        for address in ["127.0.0.1:7001", "localhost:7001", "[::1]:7001"] {
            assert!(open(address, None).is_ok(), "{address}");
        }
        assert!(open("validator.invalid:7001", None).unwrap_err().contains("api-ca.pem"));
        assert!(open("127.0.0.1", None).unwrap_err().contains("host:port"));
    }
}
