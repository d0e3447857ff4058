//! Connections to the validators' client APIs. Each opens on first use and reopens by itself.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use switchyard_api::{REPLY_HANDOFFS_MAX, ValidatorClient};
use switchyard_types::ValidatorId;
use switchyard_types::limits::VALIDATORS_MAX;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::transport::{Channel, Endpoint};
use tower::{BoxError, ServiceExt};

use crate::line::{Line, Watched};
use crate::tls::Tls;
use crate::{Error, Network};

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(5);
/// Only clears away connections to machines that have vanished: failing over does not wait for it.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// What a validator may send on one stream before this client reads it, and so what an unread follower holds.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// The most that HTTP/2 allows. Unread streams count against it, and would otherwise stop all others on their connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

/// Holds 1,000 accounts with the longest proofs. Only a commit, or a page of a large network's handoffs, is longer.
/// A liar's reply grows 50-fold as it is decoded.
const SHORT_REPLY_BYTES_MAX: usize = 6 << 20;
/// Two keys, a seal and a rejoin in each.
const HANDOFF_PAGE_BYTES_PER_VALIDATOR: usize = REPLY_HANDOFFS_MAX * 192;

pub(crate) type Api = ValidatorClient<Channel>;

/// One for each validator, and then for each observer. Needs a Tokio runtime.
pub(crate) fn open_all(network: &Network) -> Result<Vec<(Api, Arc<Line>)>, Error> {
    let tls = network.tls.as_ref().map(Tls::new).transpose()?;
    let reply_bytes_max =
        SHORT_REPLY_BYTES_MAX.max(HANDOFF_PAGE_BYTES_PER_VALIDATOR * network.committee().size());
    let addresses = network.validators.iter().map(|validator| &validator.api).chain(&network.observers);
    let open = |(validator, address): (ValidatorId, &String)| {
        let unusable = |reason| Error::Address {
            validator: if validator.index() < network.validators.len() {
                validator
            } else {
                ValidatorId::OBSERVER
            },
            address: address.clone(),
            reason,
        };
        if validator.index() >= VALIDATORS_MAX {
            return Err(unusable(format!(
                "a client takes at most {VALIDATORS_MAX} validators and observers"
            )));
        }
        let (api, line) = open(address, tls.clone()).map_err(unusable)?;
        Ok((api.max_decoding_message_size(reply_bytes_max), line))
    };
    (0..).map(ValidatorId).zip(addresses).map(open).collect()
}

fn open(address: &str, tls: Option<Arc<Tls>>) -> Result<(Api, Arc<Line>), String> {
    // The dialler adds TLS itself, because the library's settings for it are fixed when a channel is made.
    let endpoint = Endpoint::from_shared(format!("http://{address}"))
        .ok()
        .filter(|endpoint| endpoint.uri().port().is_some())
        .ok_or("it is not of the form host:port")?
        .connect_timeout(CONNECT_WAIT_MAX)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE);
    let host = endpoint.uri().host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
    let (mut dialler, line) = (HttpConnector::new(), Arc::<Line>::default());
    dialler.enforce_http(false);
    dialler.set_nodelay(true);
    // It shares this time among a name's addresses.
    dialler.set_connect_timeout(Some(CONNECT_WAIT_MAX));
    let watched = line.clone();
    let dialler = dialler
        .map_response(move |socket: TokioIo<_>| Watched { socket: socket.into_inner(), line: watched });
    let channel = match tls {
        Some(tls) => {
            let name = ServerName::try_from(host).map_err(|error| error.to_string())?;
            let secure = move |socket| async move {
                Ok::<_, BoxError>(TokioIo::new(tls.connector()?.connect(name, socket).await?))
            };
            let origin = format!("https://{address}").parse().expect("only the scheme differs");
            endpoint
                .origin(origin)
                .connect_with_connector_lazy(dialler.map_err(BoxError::from).and_then(secure))
        }
        None if is_loopback(&host) => {
            endpoint.connect_with_connector_lazy(dialler.map_response(TokioIo::new))
        }
        None => {
            return Err(
                "off loopback, the network's folder needs api-ca.pem, client.pem and client.key".into()
            );
        }
    };
    Ok((ValidatorClient::new(channel), line))
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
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
