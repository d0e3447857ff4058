//! Relays between a folder's clients and its validators.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::thread;

use switchyard_client::Network;

use crate::fixture::Folder;

/// Each connection that it `admits` gets a `relay` for either direction, from the first socket to the second.
pub fn interpose(
    folder: &Folder,
    admits: impl Fn() -> bool + Clone + Send + 'static,
    relay: impl Fn(TcpStream, TcpStream) -> io::Result<()> + Clone + Send + 'static,
) {
    let mut network = Network::load(&folder.path("")).unwrap();
    for addresses in &mut network.validators {
        let (listener, admits, relay) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), admits.clone(), relay.clone());
        let api = std::mem::replace(&mut addresses.api, listener.local_addr().unwrap().to_string());
        thread::spawn(move || {
            for client in listener.incoming().flatten().filter(|_| admits()) {
                let validator = TcpStream::connect(&api).unwrap();
                for (from, to) in [(&client, &validator), (&validator, &client)] {
                    let (from, to, relay) =
                        (from.try_clone().unwrap(), to.try_clone().unwrap(), relay.clone());
                    thread::spawn(move || relay(from, to));
                }
            }
        });
    }
    network.save(&folder.path("")).unwrap();
}
