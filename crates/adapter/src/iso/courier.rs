//! Carries messages to another bank's adapter, over one HTTP/2 connection.

use std::error::Error;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Response, StatusCode, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::ServerName;
use serde::Deserialize;
use switchyard_types::Digest;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::peer_trust::{connector, pinning_connector};
use crate::http::is_loopback;
use crate::problem::{Kind, Problem};
use crate::tag::Tag;

pub const DELIVERY_PATH: &str = "/v1/peer/deliveries";
pub const REDELIVERY_PATH: &str = "/v1/peer/redeliveries";
pub const REMINDER_PATH: &str = "/v1/peer/reminders";
pub const RECALL_PATH: &str = "/v1/peer/recalls";
pub const RECALLED_PATH: &str = "/v1/peer/recalled";
pub const SUMMARY_PATH: &str = "/v1/peer/summaries";
pub const NOTICE_PATH: &str = "/v1/peer/notices";
pub const NOTICE_CHECK_PATH: &str = "/v1/peer/notice-checks";
pub const KEY_CHECK_PATH: &str = "/v1/peer/key-checks";
pub const MIRROR_PATH: &str = "/v1/peer/mirror";
pub const DELIVERY_TYPE: &str = "application/octet-stream";
const ANSWER_BYTES_MAX: usize = 16 << 10;
const FAILURES_LOGGED_MAX: usize = 16;
/// Each further address of a name is dialled this much later, as RFC 8305 advises.
const ADDRESS_DELAY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A connection that is silent for this long is given up, which leaves time for another within an instant payment.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// So long a question may wait for its answer to begin, and then for each further piece.
const ANSWER_SILENCE_MAX: Duration = Duration::from_secs(10);

type Link = SendRequest<Full<Bytes>>;
type Failure = Box<dyn Error + Send + Sync>;
type Dialled = Result<Link, Failure>;

/// The body of an adapter's error.
#[derive(Deserialize)]
struct Refusal {
    error: String,
    #[serde(rename = "reason")]
    _reason: String,
    message: String,
}

impl Refusal {
    fn words(&self) -> String {
        tame(&format!("{}: {}", self.error, self.message))
    }
}

/// The other adapter has not answered, which says nothing of what it has.
pub struct Silence;

pub struct Courier {
    uri: Uri,
    /// What comes before each path.
    base: String,
    tls: Option<TlsConnector>,
    log: fn(&str),
    /// Why calls have failed since the last success.
    failures: parking_lot::Mutex<Vec<String>>,
    /// Its lock is held while dialling, so an adapter that is down gets one call at a time however many messages wait.
    link: Mutex<Option<(Link, Instant)>>,
    answered_recalls: AtomicU64,
    failed_calls: AtomicU64,
}

/// Says why other adapters could not use what a record is to give.
pub fn check_posted_address(url: &str, fingerprints: &[Digest], is_test_network: bool) -> Result<(), String> {
    Courier::posted(url, fingerprints, is_test_network).map(drop)
}

impl Courier {
    /// The adapter's certificate must be in the file `trusted`, or be signed by one that is.
    pub fn new(url: &str, trusted: Option<PathBuf>, log: fn(&str)) -> Result<Self, String> {
        Self::with(url, trusted.map(connector).transpose().map_err(|error| error.to_string())?, log)
    }

    /// For an address on the chain. The adapter's certificate must have one of these `fingerprints`.
    pub fn posted(url: &str, fingerprints: &[Digest], is_test_network: bool) -> Result<Self, String> {
        // Any sponsor can post an address, and must not have every adapter call a port of its own machine in the clear.
        if !url.starts_with("https://") && !is_test_network {
            return Err("an adapter's address must start with https://".into());
        }
        let tls = (url.starts_with("https://") && !fingerprints.is_empty())
            .then(|| pinning_connector(fingerprints));
        Self::with(url, tls.transpose().map_err(|error| error.to_string())?, |line| tracing::warn!("{line}"))
    }

    fn with(url: &str, tls: Option<TlsConnector>, log: fn(&str)) -> Result<Self, String> {
        let base = url.trim_end_matches('/').to_string();
        let uri: Uri = format!("{base}{DELIVERY_PATH}").parse().unwrap_or_default();
        match (uri.scheme_str(), &tls) {
            (Some("http"), None) if uri.host().is_some_and(is_loopback) => {}
            (Some("https"), Some(_)) => {}
            _ => return Err(
                "its adapter needs an https:// address and a certificate, or an http:// address on loopback"
                    .into(),
            ),
        }
        Ok(Self {
            uri,
            base,
            tls,
            log,
            failures: Default::default(),
            link: Mutex::default(),
            answered_recalls: 0.into(),
            failed_calls: 0.into(),
        })
    }

    pub fn failed_calls(&self) -> u64 {
        self.failed_calls.load(Relaxed)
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

    pub async fn hand_back(&self, path: &str, recalled: Bytes) {
        self.post(path, recalled).await;
    }

    /// Tries until the other adapter itself has answered, and says whether it has agreed.
    pub async fn post(&self, path: &str, body: Bytes) -> bool {
        loop {
            match self.call(path, body.clone()).await {
                Ok(Ok(())) => break self.note(None),
                Ok(Err(refusal)) => {
                    // Most other calls only ask, and it is usual that there is nothing to be had.
                    if [DELIVERY_PATH, NOTICE_PATH].contains(&path) {
                        self.note(Some(format!("it refuses a message: {}", refusal.words())));
                    }
                    return false;
                }
                Err(failure) => self.note(Some(failure.to_string())),
            }
            sleep(RETRY_PAUSE).await;
            self.hang_up(RETRY_PAUSE).await;
        }
        true
    }

    /// Tries once, and gives an answer of up to `bytes_max`, or None for a refusal. The answer may take any time while its
    /// bytes keep coming, so a narrow uplink only delays it.
    pub async fn ask(&self, path: &str, body: Bytes, bytes_max: usize) -> Result<Option<Vec<u8>>, Problem> {
        let silence = |_| Failure::from("it does not answer");
        let answer = async {
            let response = timeout(ANSWER_SILENCE_MAX, self.send(path, body)).await.map_err(silence)??;
            if response.status() != StatusCode::OK {
                return refusal_in(response).await.map(|_| None);
            }
            let (mut body, mut bytes) = (Limited::new(response.into_body(), bytes_max), Vec::new());
            while let Some(frame) = timeout(ANSWER_SILENCE_MAX, body.frame()).await.map_err(silence)? {
                bytes.extend_from_slice(&frame?.into_data().unwrap_or_default());
            }
            Ok::<_, Failure>(Some(bytes))
        };
        let answer = answer.await.map_err(|failure| Kind::Unavailable.because(failure));
        // Whoever holds the lock is dialling, so there is no connection to give up.
        if let (Err(_), Ok(mut link)) = (&answer, self.link.try_lock()) {
            link.take_if(|(_, opened)| opened.elapsed() >= RETRY_PAUSE);
        }
        answer
    }

    async fn call(&self, path: &str, body: Bytes) -> Result<Result<(), Refusal>, Failure> {
        match self.send(path, body).await? {
            response if response.status() == StatusCode::NO_CONTENT => Ok(Ok(())),
            response => refusal_in(response).await.map(Err),
        }
    }

    async fn send(&self, path: &str, body: Bytes) -> Result<Response<Incoming>, Failure> {
        let request = Request::post([&self.base, path].concat()).header("content-type", DELIVERY_TYPE);
        let sent = self.link().await.send_request(request.body(Full::new(body))?).await;
        sent.map_err(|error| format!("a call in HTTP/2 has failed: {error}").into())
    }

    /// Logs a `failure`, unless it has come before since the last success.
    fn note(&self, failure: Option<String>) {
        self.failed_calls.fetch_add(failure.is_some().into(), Relaxed);
        let mut logged = self.failures.lock();
        match failure {
            None => logged.clear(),
            Some(reason) if logged.len() < FAILURES_LOGGED_MAX && !logged.contains(&reason) => {
                (self.log)(&format!("cannot reach {}: {reason}", self.uri));
                logged.push(reason);
            }
            Some(_) => {}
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
            match Box::pin(self.dial()).await {
                Ok(new) => *link = Some((new, Instant::now())),
                Err(failure) => {
                    self.note(Some(failure.to_string()));
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn dial(&self) -> Dialled {
        let (host, usual_port) = (
            self.uri.host().unwrap_or_default().trim_matches(['[', ']']),
            if self.tls.is_some() { 443 } else { 80 },
        );
        let addresses = lookup_host((host, self.uri.port_u16().unwrap_or(usual_port))).await?;
        self.dial_any(host, addresses).await
    }

    /// An address that drops packets holds up no other.
    async fn dial_any(&self, host: &str, addresses: impl Iterator<Item = SocketAddr>) -> Dialled {
        let tries = Vec::from_iter(addresses.zip(0..).map(|(address, place)| {
            Box::pin(async move {
                sleep(ADDRESS_DELAY * place).await;
                timeout(SILENCE_MAX, self.dial_one(host, address)).await?
            })
        }));
        if tries.is_empty() {
            return Err("its name has no address".into());
        }
        Ok(select_ok(tries).await?.0)
    }

    async fn dial_one(&self, host: &str, address: SocketAddr) -> Dialled {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some(tls) => greet(tls.connect(ServerName::try_from(host.to_string())?, socket).await?).await,
            None => greet(socket).await,
        }
    }
}

/// A proxy may stand before the other adapter, and answer with any status. So it fails unless the answer has an adapter's form.
async fn refusal_in(response: Response<Incoming>) -> Result<Refusal, Failure> {
    let status = response.status();
    let body = timeout(SILENCE_MAX, Limited::new(response.into_body(), ANSWER_BYTES_MAX).collect()).await;
    match body.ok().and_then(|body| serde_json::from_slice::<Refusal>(&body.ok()?.to_bytes()).ok()) {
        Some(refusal) if status.is_client_error() => Ok(refusal),
        Some(Refusal { error, .. }) => Err(format!("it answers {status} with {}", tame(&error)).into()),
        None => Err(format!("something that is no adapter answers {status}").into()),
    }
}

/// Another's text, fit for one line of the log.
fn tame(text: &str) -> String {
    text.chars().filter(|it| !it.is_control()).take(300).collect()
}

async fn greet(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Dialled {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(SILENCE_MAX / 2).keep_alive_timeout(SILENCE_MAX);
    let (link, connection) = builder.handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(link)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Arc;

    use hyper::service::service_fn;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);
    const REFUSAL: &str = r#"{"error":"mismatch","reason":"AM09","message":"no"}"#;

    /// It gives these answers in turn, and then none.
    async fn serve(answers: &[(u16, &'static str)]) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let answers = Arc::new(parking_lot::Mutex::new(Vec::from(answers).into_iter()));
        let address = listener.local_addr().unwrap();
        let service = service_fn(move |_| {
            let (status, body) = answers.lock().next().expect("the courier has called too often");
            let answer = Response::builder().status(status).body(Full::new(Bytes::from(body)));
            async { Ok::<_, Infallible>(answer.unwrap()) }
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
                tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
            }
        });
        address
    }

    fn courier(address: SocketAddr, log: fn(&str)) -> Courier {
        Courier::new(&format!("http://{address}"), None, log).unwrap()
    }

    #[tokio::test]
    async fn only_the_adapters_own_answer_ends_a_delivery() {
        let others = [(429, ""), (403, r#"{"error":"denied"}"#), (302, ""), (200, "Welcome"), (503, REFUSAL)];
        for (last, is_stored) in [((204, ""), true), ((400, REFUSAL), false)] {
            let courier = courier(serve(&[&others[..], &[last]].concat()).await, |_| ());
            assert_eq!(timeout(PATIENCE, courier.deliver(Bytes::new())).await, Ok(is_stored));
        }
    }

    /// The pieces come over a pipe in memory, since a paused clock does not wait for sockets.
    #[tokio::test(start_paused = true)]
    async fn an_answer_may_take_any_time_while_its_bytes_keep_coming() {
        for (pause, expected) in
            [(ANSWER_SILENCE_MAX / 2, Some(vec![7; 100])), (ANSWER_SILENCE_MAX * 2, None)]
        {
            let service = service_fn(move |_| async move {
                let piece = move |_| async move {
                    sleep(pause).await;
                    Ok::<_, Infallible>(hyper::body::Frame::data(Bytes::from_static(&[7])))
                };
                let pieces = futures_util::StreamExt::then(futures_util::stream::iter(0..100), piece);
                Ok::<_, Infallible>(Response::new(http_body_util::StreamBody::new(pieces)))
            });
            let (near, far) = tokio::io::duplex(1 << 16);
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(server.serve_connection(TokioIo::new(far), service));
            let courier = courier(([127, 0, 0, 1], 1).into(), |_| ());
            *courier.link.lock().await = Some((greet(near).await.unwrap(), Instant::now()));
            assert_eq!(courier.ask(MIRROR_PATH, Bytes::new(), 100).await.ok().flatten(), expected);
        }
    }

    #[tokio::test]
    async fn the_log_gives_each_reason_once() {
        static LOG: parking_lot::Mutex<Vec<String>> = parking_lot::Mutex::new(Vec::new());
        let address = serve(&[(429, ""), (502, ""), (429, ""), (400, REFUSAL)]).await;
        courier(address, |line| LOG.lock().push(line.into())).deliver(Bytes::new()).await;
        let log = LOG.lock();
        assert!(
            log.len() == 3 && log.iter().zip(["429", "502", "mismatch"]).all(|(its, why)| its.contains(why))
        );
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_holds_up_no_other() {
        // Linux drops what comes to a listener whose backlog is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full = socket.listen(0).unwrap();
        let (dead, live) = (full.local_addr().unwrap(), serve(&[(204, "")]).await);
        let _waiting = TcpStream::connect(dead).await.unwrap();
        let courier = courier(live, |_| ());
        let link = courier.dial_any("localhost", [dead, live].into_iter()).await.unwrap();
        *courier.link.lock().await = Some((link, Instant::now()));
        assert!(matches!(timeout(PATIENCE, courier.call(DELIVERY_PATH, Bytes::new())).await, Ok(Ok(Ok(())))));
    }
}
