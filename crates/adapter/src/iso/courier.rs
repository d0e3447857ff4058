//! Carries messages to another bank's adapter, over one HTTP/2 connection.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::http::{is_loopback, read_certificates};
use crate::tag::Tag;

pub const DELIVERY_PATH: &str = "/v1/peer/deliveries";
pub const REMINDER_PATH: &str = "/v1/peer/reminders";
pub const DELIVERY_TYPE: &str = "application/octet-stream";
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A connection that is silent for this long is given up, which leaves time for another within an instant payment.
const SILENCE_MAX: Duration = Duration::from_secs(2);

type Link = SendRequest<Full<Bytes>>;

pub struct Courier {
    uri: Uri,
    reminder_uri: Uri,
    tls: Option<TlsConnector>,
    /// Its lock is held while dialling, so an adapter that is down gets one call at a time however many messages wait.
    link: Mutex<Option<Link>>,
}

impl Courier {
    /// The adapter's certificate must be in the file `trusted`, or be signed by one that is.
    pub fn new(url: &str, trusted: Option<PathBuf>) -> Result<Self, String> {
        let [uri, reminder_uri]: [Uri; 2] = [DELIVERY_PATH, REMINDER_PATH]
            .map(|path| format!("{}{path}", url.trim_end_matches('/')).parse().unwrap_or_default());
        let tls = match (uri.scheme_str(), trusted) {
            (Some("http"), None) if uri.host().is_some_and(is_loopback) => None,
            (Some("https"), Some(trusted)) => Some(connector(trusted).map_err(|error| error.to_string())?),
            _ => return Err(
                "its adapter needs an https:// address and a certificate, or an http:// address on loopback"
                    .into(),
            ),
        };
        Ok(Self { uri, reminder_uri, tls, link: Mutex::default() })
    }

    /// Tries until the other adapter has stored the delivery or has refused it, and says which.
    pub async fn deliver(&self, delivery: Bytes) -> bool {
        self.post(&self.uri, delivery).await
    }

    /// Tries until the other adapter has delivered its message under `key` again or has refused to.
    pub async fn remind(&self, key: Tag) {
        self.post(&self.reminder_uri, key.0.to_vec().into()).await;
    }

    async fn post(&self, uri: &Uri, body: Bytes) -> bool {
        loop {
            let request =
                Request::post(uri).header("content-type", DELIVERY_TYPE).body(Full::new(body.clone()));
            match self.link().await.send_request(request.expect("its parts are valid")).await {
                Ok(response) if !response.status().is_server_error() => {
                    return response.status().is_success();
                }
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn link(&self) -> Link {
        let mut link = self.link.lock().await;
        loop {
            if let Some(open) = link.as_ref().filter(|link| !link.is_closed()) {
                return open.clone();
            }
            match timeout(SILENCE_MAX, Box::pin(self.dial())).await {
                Ok(Some(new)) => *link = Some(new),
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn dial(&self) -> Option<Link> {
        let (host, usual_port) =
            (self.uri.host()?.trim_matches(['[', ']']), if self.tls.is_some() { 443 } else { 80 });
        let socket = TcpStream::connect((host, self.uri.port_u16().unwrap_or(usual_port))).await.ok()?;
        socket.set_nodelay(true).ok()?;
        match &self.tls {
            Some(tls) => {
                greet(tls.connect(ServerName::try_from(host.to_string()).ok()?, socket).await.ok()?).await
            }
            None => greet(socket).await,
        }
    }
}

async fn greet(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Option<Link> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(SILENCE_MAX / 2).keep_alive_timeout(SILENCE_MAX);
    let (link, connection) = builder.handshake(TokioIo::new(stream)).await.ok()?;
    tokio::spawn(connection);
    Some(link)
}

fn connector(trusted: PathBuf) -> Result<TlsConnector, Box<dyn Error>> {
    let mut roots = RootCertStore::empty();
    read_certificates(&trusted)?.into_iter().try_for_each(|certificate| roots.add(certificate))?;
    let builder = ClientConfig::builder_with_provider(switchyard_trust::PROVIDER.clone());
    let mut tls =
        builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(tls).into())
}
