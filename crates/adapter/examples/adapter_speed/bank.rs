//! An adapter's process, and connections to it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rand::seq::IndexedRandom;
use tokio::net::TcpStream;

const CONNECTIONS: usize = 4;

pub struct Bank {
    process: Child,
    links: Vec<SendRequest<Full<Bytes>>>,
}

impl Bank {
    /// Returns once it pays.
    pub async fn start(binary: &Path, net: &Path, member: u16, address: &str, directory: &str) -> Self {
        let folder = net.join(format!("adapter-{member}"));
        std::fs::create_dir(&folder)
            .and_then(|()| std::fs::write(folder.join("directory.toml"), directory))
            .unwrap();
        let line = format!("adapter --net . --member {member} --dir adapter-{member} --listen {address}");
        let process = Command::new(binary)
            .args(line.split(' '))
            .current_dir(net)
            .stdout(Stdio::piped())
            .stderr(std::fs::File::create(folder.join("log")).unwrap())
            .spawn()
            .unwrap();
        let mut bank = Self { process, links: Vec::new() };
        BufReader::new(bank.process.stdout.take().unwrap()).lines().next();
        for _ in 0..CONNECTIONS {
            let socket = TcpStream::connect(address).await.unwrap();
            socket.set_nodelay(true).unwrap();
            let (link, connection) = handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
            tokio::spawn(connection);
            bank.links.push(link);
        }
        while !bank.call("GET", "/v1/status", String::new()).await.contains(r#""ready""#) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        bank
    }

    pub async fn call(&self, method: &str, path: &str, body: String) -> String {
        let kind = if method == "POST" { "application/xml" } else { "application/json" };
        let request = Request::builder()
            .method(method)
            .uri(format!("http://localhost{path}"))
            .header("content-type", kind);
        let mut link = self.links.choose(&mut rand::rng()).unwrap().clone();
        let response = link.send_request(request.body(body.into()).unwrap()).await.unwrap();
        String::from_utf8(response.collect().await.unwrap().to_bytes().into()).unwrap()
    }

    pub fn processor_time(&self) -> Duration {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.process.id())).unwrap();
        Duration::from_millis(
            stat.split(' ').skip(13).take(2).map(|ticks| 10 * ticks.parse::<u64>().unwrap()).sum(),
        )
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}
