//! Carries messages to another bank's adapter, over one HTTP/2 connection.

use std::error::Error;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Response, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::peer_trust::connector;
use crate::http::is_loopback;
use crate::tag::Tag;

pub const DELIVERY_PATH: &str = "/v1/peer/deliveries";
pub const REDELIVERY_PATH: &str = "/v1/peer/redeliveries";
pub const REMINDER_PATH: &str = "/v1/peer/reminders";
pub const RECALL_PATH: &str = "/v1/peer/recalls";
pub const RECALLED_PATH: &str = "/v1/peer/recalled";
pub const BICS_PATH: &str = "/v1/peer/bics";
pub const OWNERSHIP_PATH: &str = "/v1/peer/ownerships";
pub const DELIVERY_TYPE: &str = "application/octet-stream";
const BICS_BYTES_MAX: usize = 4 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A connection that is silent for this long is given up, which leaves time for another within an instant payment.
const SILENCE_MAX: Duration = Duration::from_secs(2);

type Link = SendRequest<Full<Bytes>>;
type Dialled = Result<Link, Box<dyn Error + Send + Sync>>;

/// The other adapter has not answered, which says nothing of what it has.
pub struct Silence;

pub struct Courier {
    uri: Uri,
    /// What comes before each path.
    base: String,
    tls: Option<TlsConnector>,
    log: fn(&str),
    /// Why the last try to dial has failed. The log gets each new reason.
    failure: parking_lot::Mutex<Option<String>>,
    /// Its lock is held while dialling, so an adapter that is down gets one call at a time however many messages wait.
    link: Mutex<Option<(Link, Instant)>>,
    answered_recalls: AtomicU64,
}

impl Courier {
    /// The adapter's certificate must be in the file `trusted`, or be signed by one that is.
    pub fn new(url: &str, trusted: Option<PathBuf>, log: fn(&str)) -> Result<Self, String> {
        let base = url.trim_end_matches('/').to_string();
        let uri: Uri = format!("{base}{DELIVERY_PATH}").parse().unwrap_or_default();
        let tls = match (uri.scheme_str(), trusted) {
            (Some("http"), None) if uri.host().is_some_and(is_loopback) => None,
            (Some("https"), Some(trusted)) => Some(connector(trusted).map_err(|error| error.to_string())?),
            _ => return Err(
                "its adapter needs an https:// address and a certificate, or an http:// address on loopback"
                    .into(),
            ),
        };
        Ok(Self {
            uri,
            base,
            tls,
            log,
            failure: Default::default(),
            link: Mutex::default(),
            answered_recalls: 0.into(),
        })
    }

    /// Tries until the other adapter has stored the delivery or has refused it, and says which.
    pub async fn deliver(&self, delivery: Bytes) -> bool {
        self.post(DELIVERY_PATH, delivery).await
    }

    /// As [`Self::deliver`]. The first delivery may have gone to an adapter that is no longer behind the address.
    pub async fn redeliver(&self, redelivery: Bytes) -> bool {
        self.hang_up(SILENCE_MAX).await;
        self.post(REDELIVERY_PATH, redelivery).await
    }

    /// Tries until the other adapter has delivered its message under `key` again or has refused to.
    pub async fn remind(&self, key: Tag) {
        self.post(REMINDER_PATH, key.0.to_vec().into()).await;
    }

    /// Tries until the other adapter has answered a [recall](super::recall). That serves them in turn, so it counts as silent only
    /// if it answers none at all within the `patience`.
    pub async fn recall(&self, recall: Bytes, patience: Duration) -> Result<(), Silence> {
        let mut answer = pin!(self.post(RECALL_PATH, recall));
        loop {
            let before = self.answered_recalls.load(Relaxed);
            if timeout(patience, &mut answer).await.is_ok() {
                self.answered_recalls.fetch_add(1, Relaxed);
                return Ok(());
            }
            if self.answered_recalls.load(Relaxed) == before {
                return Err(Silence);
            }
        }
    }

    pub async fn hand_back(&self, recalled: Bytes) {
        self.post(RECALLED_PATH, recalled).await;
    }

    /// Those that the other adapter knows. One of release 0.7.0 gives none.
    pub async fn bics_of(&self, question: Bytes) -> Vec<String> {
        let response = self.exchange(BICS_PATH, question).await;
        let body = Limited::new(response.into_body(), BICS_BYTES_MAX).collect().await;
        body.ok().and_then(|body| borsh::from_slice(&body.to_bytes()).ok()).unwrap_or_default()
    }

    /// Whether the other adapter [bears witness](super::witnesses). One of release 0.7.0 does not.
    pub async fn confirms(&self, ownership: Bytes) -> bool {
        self.post(OWNERSHIP_PATH, ownership).await
    }

    async fn post(&self, path: &str, body: Bytes) -> bool {
        self.exchange(path, body).await.status().is_success()
    }

    async fn exchange(&self, path: &str, body: Bytes) -> Response<Incoming> {
        loop {
            let request = Request::post([&self.base, path].concat())
                .header("content-type", DELIVERY_TYPE)
                .body(Full::new(body.clone()));
            match self.link().await.send_request(request.expect("its parts are valid")).await {
                Ok(response) if !response.status().is_server_error() => return response,
                _ => sleep(RETRY_PAUSE).await,
            }
            self.hang_up(RETRY_PAUSE).await;
        }
    }

    /// Has the next request dial again if the connection has this `age`, since the address may lead to a standby by now.
    /// Requests that are under way keep the old connection.
    async fn hang_up(&self, age: Duration) {
        self.link.lock().await.take_if(|(_, opened)| opened.elapsed() >= age);
    }

    async fn link(&self) -> Link {
        let mut link = self.link.lock().await;
        loop {
            if let Some((open, _)) = link.as_ref().filter(|(link, _)| !link.is_closed()) {
                return open.clone();
            }
            let dialled =
                timeout(SILENCE_MAX, Box::pin(self.dial())).await.unwrap_or_else(|late| Err(late.into()));
            let failure = dialled.as_ref().err().map(ToString::to_string);
            if std::mem::replace(&mut *self.failure.lock(), failure.clone()) != failure
                && let Some(reason) = failure
            {
                (self.log)(&format!("cannot reach {}: {reason}", self.uri));
            }
            match dialled {
                Ok(new) => *link = Some((new, Instant::now())),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn dial(&self) -> Dialled {
        let (host, usual_port) = (
            self.uri.host().unwrap_or_default().trim_matches(['[', ']']),
            if self.tls.is_some() { 443 } else { 80 },
        );
        let socket = TcpStream::connect((host, self.uri.port_u16().unwrap_or(usual_port))).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => greet(tls.connect(ServerName::try_from(host.to_string())?, socket).await?).await,
            None => greet(socket).await,
        }
    }
}

async fn greet(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Dialled {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(SILENCE_MAX / 2).keep_alive_timeout(SILENCE_MAX);
    let (link, connection) = builder.handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(link)
}
