//! Connections to the validators' client APIs. Each opens on first use and reopens by itself.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use switchyard_api::{REPLY_HANDOFFS_MAX, ValidatorClient};
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{BankNames, Committee, SubmissionError, ValidatorId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, ServiceExt, service_fn};

use crate::chain::Chain;
use crate::connection::{Connection, Watched};
use crate::tls::Tls;
use crate::{Error, Network};

/// The library wants an address for each channel. It is never dialled.
const NOWHERE: &str = "http://validator.invalid";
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

/// The bare gRPC client of one source.
pub type Api = ValidatorClient<InterceptedService<Channel, NamesInstitution>>;

/// Adds the header that names the client's institution, if it has one.
#[derive(Clone)]
pub struct NamesInstitution(Option<AsciiMetadataValue>);

impl Interceptor for NamesInstitution {
    fn call(&mut self, mut request: tonic::Request<()>) -> tonic::Result<tonic::Request<()>> {
        if let Some(bic) = &self.0 {
            request.metadata_mut().insert(switchyard_api::INSTITUTION_HEADER, bic.clone());
        }
        Ok(request)
    }
}

/// One for each validator and observer.
pub(crate) struct Channels {
    pub chain: Arc<Chain>,
    observers: BTreeMap<ValidatorId, String>,
    tls: Option<Arc<Tls>>,
    institution: NamesInstitution,
    pub runtime: Handle,
    opened: Box<[OnceLock<Box<Opened>>]>,
}

type Opened = (Api, Arc<Connection>);

impl Channels {
    /// Needs a Tokio runtime. It fails if a listed address cannot be used.
    pub fn new(network: &Network, chain: Arc<Chain>) -> Result<Arc<Self>, Error> {
        let tls = network.tls.as_ref().map(Tls::new).transpose()?;
        let validators =
            (0..).map(ValidatorId).zip(network.validators.iter().map(|validator| &validator.api));
        let is_needed =
            |(validator, address): &(_, &String)| network.committee().has(*validator) || !address.is_empty();
        let observers = network.observers.iter().map(|address| (ValidatorId::OBSERVER, address));
        for (validator, address) in validators.filter(is_needed).chain(observers) {
            let unusable = |reason| Error::Address { validator, address: address.clone(), reason };
            if network.validators.len() + network.observers.len() > VALIDATORS_MAX {
                return Err(unusable(format!(
                    "a client takes at most {VALIDATORS_MAX} validators and observers"
                )));
            }
            parse(address, tls.is_some()).map_err(unusable)?;
        }
        let observers = network.observer_numbers().zip(network.observers.clone()).collect();
        let opened = (0..VALIDATORS_MAX).map(|_| OnceLock::new()).collect();
        let is_bic = |bic: &&String| {
            BankNames { bics: vec![bic.to_string()], clearing_ids: Vec::new() }.flaw().is_none()
        };
        let no_bic = SubmissionError::Inconsistent {
            reason: "an institution's BIC has 8 or 11 capital letters and digits",
        };
        let header = |bic| Some(bic).filter(is_bic).and_then(|its| its.parse().ok()).ok_or(no_bic);
        let institution = NamesInstitution(network.institution.as_ref().map(header).transpose()?);
        Ok(Self { chain, observers, tls, institution, runtime: Handle::current(), opened }.into())
    }

    pub fn committee(&self) -> Committee {
        self.chain.seats.get()
    }

    pub fn is_observer(&self, source: ValidatorId) -> bool {
        self.observers.contains_key(&source)
    }

    pub fn observers(&self) -> impl Iterator<Item = ValidatorId> {
        self.observers.keys().copied()
    }

    pub fn api(&self, source: ValidatorId) -> Api {
        self.get(source).0.clone()
    }

    pub fn get(&self, source: ValidatorId) -> &Opened {
        self.opened[source.index()]
            .get_or_init(|| self.open(source, self.observers.get(&source).cloned()).into())
    }

    /// The dialler finds the address and adds TLS itself, because the library's settings are fixed when a channel is made.
    pub fn open(&self, source: ValidatorId, fixed: Option<String>) -> Opened {
        let connection = Arc::<Connection>::default();
        let dialler = Arc::new(Dialler {
            source,
            fixed,
            chain: self.chain.clone(),
            tls: self.tls.clone(),
            connection: connection.clone(),
        });
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let origin =
            dialler.addresses().iter().find_map(|address| format!("{scheme}://{address}").parse().ok());
        let _entered = self.runtime.enter();
        let channel = Endpoint::from_static(NOWHERE)
            .origin(origin.unwrap_or(Uri::from_static(NOWHERE)))
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE)
            .keep_alive_timeout(KEEP_ALIVE)
            .connect_with_connector_lazy(service_fn(move |_| dialler.clone().connect()));
        let reply_bytes_max =
            SHORT_REPLY_BYTES_MAX.max(HANDOFF_PAGE_BYTES_PER_VALIDATOR * self.chain.directory.numbers());
        (
            ValidatorClient::with_interceptor(channel, self.institution.clone())
                .max_decoding_message_size(reply_bytes_max),
            connection,
        )
    }
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

struct Dialler {
    source: ValidatorId,
    /// The only address, if the chain's records are not to count.
    fixed: Option<String>,
    chain: Arc<Chain>,
    tls: Option<Arc<Tls>>,
    connection: Arc<Connection>,
}

impl Dialler {
    fn addresses(&self) -> Vec<String> {
        self.fixed
            .clone()
            .map_or_else(|| self.chain.directory.addresses(self.source), |address| vec![address])
    }

    /// If no address will do, the error is that of the first.
    async fn connect(self: Arc<Self>) -> Result<TokioIo<Box<dyn Socket>>, BoxError> {
        let mut failure = None;
        for address in self.addresses() {
            let timed_out = |_| Err(std::io::Error::from(std::io::ErrorKind::TimedOut).into());
            match timeout(CONNECT_WAIT_MAX, self.connect_to(&address)).await.unwrap_or_else(timed_out) {
                Ok(socket) => return Ok(TokioIo::new(socket)),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.unwrap_or_else(|| "this client has yet to learn its address".into()))
    }

    async fn connect_to(&self, address: &str) -> Result<Box<dyn Socket>, BoxError> {
        let ((uri, name), mut dialler) = (parse(address, self.tls.is_some())?, HttpConnector::new());
        dialler.set_nodelay(true);
        // It shares this time among a name's addresses.
        dialler.set_connect_timeout(Some(CONNECT_WAIT_MAX));
        let socket = Watched::new(dialler.oneshot(uri).await?.into_inner(), self.connection.clone());
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        let posted = self.chain.directory.contact(self.source).api_certificates;
        let posted = posted.filter(|_| self.fixed.is_none()).unwrap_or_default();
        Ok(Box::new(tls.connector(&posted)?.connect(name, socket).await?))
    }
}

/// Says why no client could dial `address`, if that is so.
pub fn check_address(address: &str) -> Result<(), String> {
    parse(address, true).map(drop)
}

fn parse(address: &str, has_tls: bool) -> Result<(Uri, ServerName<'static>), String> {
    let uri = format!("http://{address}").parse().ok().filter(|uri: &Uri| uri.port().is_some());
    let uri = uri.ok_or("it is not of the form host:port")?;
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
    if !has_tls && !is_loopback(&host) {
        return Err("off loopback, the network's folder needs api-ca.pem, client.pem and client.key".into());
    }
    Ok((uri, ServerName::try_from(host).map_err(|error| error.to_string())?))
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_text_is_for_loopback_only() {
        for address in ["127.0.0.1:7001", "localhost:7001", "[::1]:7001"] {
            assert!(parse(address, false).is_ok(), "{address}");
        }
        assert!(parse("validator.invalid:7001", false).unwrap_err().contains("api-ca.pem"));
        assert!(parse("127.0.0.1", false).unwrap_err().contains("host:port"));
    }
}
