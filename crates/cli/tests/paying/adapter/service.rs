//! A running adapter, and the least that it takes to call one.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;

pub struct Adapter {
    pub process: Child,
    pub http: Http,
    /// Its metrics and probes, if it serves those.
    pub pages: Option<Http>,
}

impl Adapter {
    /// Returns as soon as it listens, which is before it can pay.
    pub fn start(command: Command) -> Self {
        Self::try_start(command).unwrap()
    }

    /// Gives the error of an adapter that does not start.
    pub fn try_start(mut command: Command) -> Result<Self, Value> {
        let mut process =
            command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // The output of a test that fails then has all but the adapter's routine lines.
        let (log, id) = (BufReader::new(process.stderr.take().unwrap()).lines(), process.id());
        std::thread::spawn(move || {
            let lines = log.map_while(Result::ok).filter(|line| !line.contains("\"INFO\""));
            lines.for_each(|line| eprintln!("adapter {id}: {line}"));
        });
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let said: Value = serde_json::from_str(&line).unwrap();
        let Some((_, address)) = said["url"].as_str().and_then(|url| url.split_once("//")) else {
            process.wait().unwrap();
            return Err(said);
        };
        let at = |address: &str| Http { address: address.into(), headers: Vec::new(), tls: None };
        let pages = said["http_url"].as_str().map(|url| at(url.trim_start_matches("http://")));
        Ok(Self { process, http: at(address), pages })
    }
}

/// Runs `sql` on the database of a stopped adapter.
pub fn edit_database(path: &Path, sql: &str) {
    rusqlite::Connection::open(path).unwrap().execute_batch(sql).unwrap();
    let_go_of(path);
}

/// Moves a database that this process has written to new files. A child that another test is spawning may have inherited the old
/// ones, and its closing them would stop the next adapter.
pub fn let_go_of(path: &Path) {
    let copy = path.with_extension("copy");
    for file in [path.into(), path.with_extension("db-wal")].iter().filter(|file| file.exists()) {
        assert!(Command::new("cp").args([file, &copy]).status().unwrap().success());
        std::fs::rename(&copy, file).unwrap();
    }
}

impl std::ops::Deref for Adapter {
    type Target = Http;

    fn deref(&self) -> &Http {
        &self.http
    }
}

impl Drop for Adapter {
    fn drop(&mut self) {
        if let Ok(Some(status)) = self.process.try_wait() {
            eprintln!("adapter {} had ended: {status}", self.process.id());
        }
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

#[derive(Clone)]
pub struct Http {
    pub address: String,
    headers: Vec<(&'static str, String)>,
    tls: Option<Arc<ClientConfig>>,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub head: String,
    pub body: String,
}

impl Reply {
    #[track_caller]
    pub fn json(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.body);
        serde_json::from_str(&self.body).unwrap()
    }

    #[track_caller]
    pub fn fails(&self, status: u16, error: &str) {
        assert_eq!(self.json(status)["error"], error, "{}", self.body);
    }
}

impl Http {
    pub fn with(&self, name: &'static str, value: &str) -> Self {
        Self { headers: [&self.headers[..], &[(name, value.into())]].concat(), ..self.clone() }
    }

    pub fn trusting(&self, certificate: &CertificateDer) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(switchyard_trust::PROVIDER.clone());
        let tls = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        Self { tls: Some(tls.with_no_client_auth().into()), ..self.clone() }
    }

    pub fn get(&self, path: &str) -> Reply {
        self.call("GET", path, b"").unwrap()
    }

    pub fn put(&self, path: &str, body: &Value) -> Reply {
        self.call("PUT", path, body.to_string().as_bytes()).unwrap()
    }

    pub fn pay(&self, key: &str, order: &Value) -> Reply {
        self.put(&format!("/v1/payments/{key}"), order)
    }

    /// The command that the status names, once the adapter waits for its operator.
    #[track_caller]
    pub fn await_gaps(&self) -> String {
        self.await_verdict().expect("the adapter has no gap")
    }

    /// Runs that command, and gives it.
    #[track_caller]
    pub fn run_accept_gap(&self) -> String {
        let command = self.await_gaps();
        let words = command.split(' ').skip(1);
        let ran = Command::new(env!("CARGO_BIN_EXE_switchyard")).args(words).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        command
    }

    /// Runs that command, and waits until the adapter pays.
    #[track_caller]
    pub fn accept_gaps(&self) {
        let command = self.run_accept_gap();
        let is_ready = |_| {
            std::thread::sleep(Duration::from_millis(50));
            let status = self.get("/v1/status");
            status.status == 200 || status.body.contains("accounts have been suspended")
        };
        assert!((0..2000).any(is_ready), "after `{command}`: {}", self.get("/v1/status").body);
    }

    /// For an adapter that has just started, on a chain that may have had a rollback.
    pub fn accept_any_rollback(&self) {
        for _ in 0..5000 {
            match self.get("/v1/status") {
                status if status.body.contains("-undone-") => return self.accept_gaps(),
                status if status.status == 200 => return,
                _ => std::thread::sleep(Duration::from_millis(20)),
            }
        }
    }

    /// None if it does not come. An adapter may take a moment to hear of a rollback, and is ready until then.
    fn await_verdict(&self) -> Option<String> {
        let began = std::time::Instant::now();
        while began.elapsed() < Duration::from_secs(100) {
            let status: Value = serde_json::from_str(&self.get("/v1/status").body).unwrap();
            if status["error"] == "history_missing" {
                return status["message"].as_str()?.rsplit('`').nth(1).map(Into::into);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        None
    }

    /// Reads the feed to its end, and moves the `cursor` there.
    pub fn follow(&self, cursor: &mut String) -> Vec<Value> {
        let mut entries = Vec::new();
        loop {
            let page = self.get(&format!("/v1/feed?after={cursor}")).json(200);
            entries.extend(page["entries"].as_array().unwrap().iter().cloned());
            *cursor = page["cursor"].as_str().unwrap().into();
            if page["more"] == false {
                return entries;
            }
        }
    }

    pub fn call(&self, method: &str, path: &str, body: &[u8]) -> io::Result<Reply> {
        let kind = if method == "POST" { "application/xml" } else { "application/json" };
        let usual = [("host", "localhost"), ("connection", "close"), ("content-type", kind)];
        let mut headers = std::collections::BTreeMap::from(usual);
        headers.extend(self.headers.iter().map(|(name, value)| (*name, value.as_str())));
        let headers = String::from_iter(headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")));
        let head = format!("{method} {path} HTTP/1.1\r\n{headers}content-length: {}\r\n\r\n", body.len());
        let (request, socket) = ([head.as_bytes(), body].concat(), TcpStream::connect(&self.address)?);
        socket.set_read_timeout(Some(Duration::from_secs(120)))?;
        match &self.tls {
            None => exchange(socket, &request),
            Some(tls) => {
                let session = ClientConnection::new(tls.clone(), "localhost".try_into().unwrap()).unwrap();
                exchange(StreamOwned::new(session, socket), &request)
            }
        }
    }
}

/// The adapter may answer and hang up before it has read a request that it refuses.
fn exchange(mut stream: impl Read + Write, request: &[u8]) -> io::Result<Reply> {
    let mut bytes = Vec::new();
    drop((stream.write_all(request), stream.read_to_end(&mut bytes)));
    let text = String::from_utf8(bytes).map_err(io::Error::other)?;
    let whole = text.split_once("\r\n\r\n").filter(|(head, body)| {
        head.starts_with("HTTP/1.1 204") || head.contains(&format!("length: {}\r", body.len()))
    });
    let (head, body) = whole.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(Reply { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() })
}
