use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Child;
use std::thread;
use std::time::{Duration, Instant};

use switchyard_client::{Addresses, Network};
use switchyard_harness::ports::Host;
use switchyard_node::Listen;

use crate::fixture::*;

/// It is killed when dropped.
pub struct Observer {
    pub child: Option<Child>,
    pub line: String,
    pub api: SocketAddr,
    http: SocketAddr,
}

impl Observer {
    pub fn start(folder: &Folder, options: &str) -> Self {
        let Listen { api, http, .. } = Host::free_on_loopback(1).unwrap()[0].listen();
        let line = format!("observer --listen-api {api} --listen-http {http} {options}");
        Self { child: Some(folder.spawn(&line)), line, api, http }
    }

    pub fn ready(folder: &Folder, options: &str) -> Self {
        let mut observer = Self::start(folder, options);
        observer.await_ready(true);
        observer
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    pub fn restart(&mut self, folder: &Folder) {
        self.kill();
        self.child = Some(folder.spawn(&self.line));
    }

    pub fn restart_with(&mut self, folder: &Folder, more_options: &str) {
        self.line += more_options;
        self.restart(folder);
    }

    pub fn process(&self) -> &Child {
        self.child.as_ref().unwrap()
    }

    pub fn await_exit(&mut self) -> Ran {
        await_that("the observer ends", || self.has_ended());
        Ran::of(self.child.take().unwrap())
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.as_mut().unwrap().try_wait().unwrap().is_some()
    }

    /// Empty until it listens.
    pub fn page(&self, path: &str) -> String {
        let get = |mut stream: TcpStream| {
            write!(stream, "GET {path} HTTP/1.0\r\n\r\n").and_then(|()| io::read_to_string(stream))
        };
        TcpStream::connect(self.http).and_then(get).unwrap_or_default()
    }

    pub fn metric(&self, name: &str) -> Option<f64> {
        let start = format!("switchyard_{name} ");
        self.page("/metrics").lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
    }

    #[track_caller]
    pub fn await_metric(&mut self, name: &str, is_wanted: impl Fn(f64) -> bool) {
        await_that(name, || {
            assert!(!self.has_ended(), "{:?}", self.await_exit());
            self.metric(name).is_some_and(&is_wanted)
        });
    }

    #[track_caller]
    pub fn await_ready(&mut self, is_ready: bool) {
        self.await_metric("ready", |ready| (ready > 0.0) == is_ready);
    }

    /// Runs a command that can reach no validator.
    pub fn read(&self, folder: &Folder, line: &str) -> Ran {
        if !folder.path("walled").exists() {
            std::fs::create_dir(folder.path("walled")).unwrap();
            walled_off(folder).save(&folder.path("walled")).unwrap();
        }
        folder.run(&format!("{line} --net walled --observer {}", self.api))
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        self.kill();
    }
}

/// The folder's network, with nobody at the validators' addresses.
pub fn walled_off(folder: &Folder) -> Network {
    let nowhere: Addresses = Host::free_on_loopback(1).unwrap()[0].addresses();
    Network { validators: vec![nowhere; 4], ..Network::load(&folder.path("")).unwrap() }
}

pub fn api_of(folder: &Folder, validator: usize) -> String {
    Network::load(&folder.path("")).unwrap().validators[validator].api.clone()
}

#[track_caller]
pub fn await_that(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it has waited in vain: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// The address of a relay to `api`, whose answers pass through `meddle`.
pub fn meddler(api: String, meddle: impl Fn(&mut [u8]) + Clone + Send + 'static) -> SocketAddr {
    fn carry(mut from: TcpStream, mut to: TcpStream, meddle: impl Fn(&mut [u8])) -> io::Result<()> {
        let mut chunk = vec![0; 1 << 16];
        while let bytes @ 1.. = from.read(&mut chunk)? {
            meddle(&mut chunk[..bytes]);
            to.write_all(&chunk[..bytes])?;
        }
        to.shutdown(Shutdown::Both)
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming() {
            let (client, server, meddle) = (client?, TcpStream::connect(&api)?, meddle.clone());
            let (asker, asked) = (client.try_clone()?, server.try_clone()?);
            thread::spawn(move || carry(asker, asked, |_| {}));
            thread::spawn(move || carry(server, client, meddle));
        }
        io::Result::Ok(())
    });
    address
}

/// Changes one bit of `truth` wherever it passes.
pub fn forging(truth: Vec<u8>) -> impl Fn(&mut [u8]) + Clone {
    move |bytes| {
        while let Some(place) = bytes.windows(truth.len()).position(|window| window == truth) {
            bytes[place] ^= 1;
        }
    }
}
