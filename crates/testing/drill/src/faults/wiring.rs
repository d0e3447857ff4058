//! Relays between every two validators, so that a drill can partition them without privileges. Clients are not affected.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use switchyard_client::Network;
use switchyard_harness::testnet::validator_folder;
use switchyard_types::ValidatorId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 << 10;

/// Holds each validator's side. Two validators reach each other only while their sides are equal.
pub struct Wiring(watch::Sender<Vec<usize>>);

impl Wiring {
    /// Starts the relays, and gives each validator's configuration their addresses in place of its peers'.
    pub async fn install(folder: &Path, network: &Network) -> Result<Self> {
        let sides = watch::Sender::new(vec![0; network.validators.len()]);
        let all = || network.committee().validators();
        for pair in all().flat_map(|a| all().filter(move |b| a < *b).map(move |b| [a, b])) {
            let wire = Wire { pair, sides: sides.subscribe() };
            let ((first, first_udp), (second, second_udp)) = (bind().await?, bind().await?);
            let ends = [
                (pair, first, &first_udp, &second_udp),
                ([pair[1], pair[0]], second, &second_udp, &first_udp),
            ];
            for ([from, to], listener, near, far) in ends {
                let (peer, config) = (
                    &network.validators[to.index()].peer,
                    validator_folder(folder, from).join("config.toml"),
                );
                let relay = format!("\"{}\"", listener.local_addr()?);
                std::fs::write(
                    &config,
                    std::fs::read_to_string(&config)?.replace(&format!("\"{peer}\""), &relay),
                )?;
                tokio::spawn(wire.clone().relay_connections(listener, peer.parse()?));
                tokio::spawn(wire.clone().relay_datagrams(near.clone(), far.clone(), peer.parse()?));
            }
        }
        Ok(Self(sides))
    }

    pub fn set_side(&self, validators: &[ValidatorId], side: usize) {
        self.0.send_modify(|sides| validators.iter().for_each(|validator| sides[validator.index()] = side));
    }
}

/// A free port for both connections and datagrams.
async fn bind() -> io::Result<(TcpListener, Arc<UdpSocket>)> {
    loop {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        match UdpSocket::bind(listener.local_addr()?).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            socket => return Ok((listener, Arc::new(socket?))),
        }
    }
}

/// While it is cut, it loses datagrams and holds streams back. It closes nothing, as a broken cable would not.
#[derive(Clone)]
struct Wire {
    pair: [ValidatorId; 2],
    sides: watch::Receiver<Vec<usize>>,
}

impl Wire {
    fn joins(&self, sides: &[usize]) -> bool {
        sides[self.pair[0].index()] == sides[self.pair[1].index()]
    }

    async fn whole(&self) {
        self.sides.clone().wait_for(|sides| self.joins(sides)).await.ok();
    }

    /// Datagrams leave by the socket of the way back, so that they come from the address which the peer knows.
    async fn relay_datagrams(self, near: Arc<UdpSocket>, far: Arc<UdpSocket>, peer: SocketAddr) {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length) = near.recv(&mut buffer).await {
            if self.joins(&self.sides.borrow()) {
                far.try_send_to(&buffer[..length], peer).ok();
            }
        }
    }

    async fn relay_connections(self, listener: TcpListener, peer: SocketAddr) {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(self.clone().relay_connection(near, peer));
        }
    }

    async fn relay_connection(self, mut near: TcpStream, peer: SocketAddr) -> io::Result<()> {
        self.whole().await;
        let mut far = TcpStream::connect(peer).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::select! {
            ended = self.copy(from_near, to_far) => ended,
            ended = self.copy(from_far, to_near) => ended,
        }
    }

    async fn copy(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let read = from.read(&mut buffer).await;
            self.whole().await;
            match read? {
                0 => return Ok(()),
                length => to.write_all(&buffer[..length]).await?,
            }
        }
    }
}
