//! More clients, and more cancelled calls, than the libraries allow by default.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use switchyard_api::*;
use switchyard_gateway::Tls;
use switchyard_types::ValidatorId;
use tokio::sync::watch;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::validator::*;

/// Half of the room, at 64 KiB each.
const PLACES: usize = CONNECTIONS_BYTES / 2 / (64 << 10);

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Written by hand, so that all of it waits in the socket at once, as after a pause of the validator's.
#[test]
fn calls_that_timed_out_during_a_pause_leave_the_connection_open() {
    const RESET: u8 = 3;
    const PING: u8 = 6;
    const GO_AWAY: u8 = 7;
    let (validator, path) = (Validator::new(), b"/switchyard.v1.Validator/GetStatus");
    // POST, http and the path, by their places in HPACK's fixed table.
    let headers = [&[0x83, 0x86, 0x04, path.len() as u8][..], path].concat();
    let cancelled =
        |call: u32| [frame(1, 4, 2 * call + 1, &headers), frame(RESET, 0, 2 * call + 1, &[0, 0, 0, 8])];
    let calls = (0..10_000).flat_map(cancelled).flatten().collect();
    let script = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(4, 0, 0, &[]),
        calls,
        frame(PING, 0, 0, &[0; 8]),
    ];
    let mut socket = TcpStream::connect(validator.address).unwrap();
    let mut writer = socket.try_clone().unwrap();
    std::thread::spawn(move || writer.write_all(&script.concat()));
    let mut head = [0; 9];
    while head[3] != PING {
        socket.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        socket.read_exact(&mut payload).unwrap();
        assert_ne!(head[3], GO_AWAY, "{}", String::from_utf8_lossy(&payload));
    }
}

#[tokio::test]
async fn a_client_past_the_last_place_is_told_so_and_gets_that_of_an_idle_one() {
    let (validator, mut callers) = (Validator::new(), Vec::new());
    for _ in 0..PLACES {
        let (mut api, (requests, sent)) = (validator.api(), tokio::sync::mpsc::channel(1));
        let replies = api.submit_stream(tokio_stream::wrappers::ReceiverStream::new(sent)).await.unwrap();
        callers.push((api, Some((requests, replies))));
    }
    let (mut late, genesis) = (validator.api(), BlockRequest { height: 0 });
    let refusal = Refusal::from_status(&late.get_block(genesis).await.unwrap_err()).unwrap();
    assert!(refusal.cause() == Cause::Busy && refusal.detail.contains(&format!("all {PLACES} connections")));

    callers[7].1 = None;
    let served = async {
        while late.get_block(genesis).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), served).await.unwrap();
}

/// A self-signed certificate and its key.
pub fn identity(subject: String) -> (String, String) {
    let (key, mut parameters) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    parameters.distinguished_name.push(rcgen::DnType::CommonName, subject);
    (parameters.self_signed(&key).unwrap().pem(), key.serialize_pem())
}

#[tokio::test]
async fn thousands_of_clients_are_admitted_and_one_that_is_struck_off_loses_its_stream() {
    let (certificate, key) = identity("validator".into());
    let clients: Vec<_> =
        (0..3_000).map(|number| identity(format!("switchyard client {number:016x}"))).collect();
    let admitting = |clients: &[(String, String)]| {
        let list: String = clients.iter().map(|(certificate, _)| certificate.as_str()).collect();
        Tls::new(certificate.as_bytes(), key.as_bytes(), list.as_bytes(), b"").unwrap()
    };
    let (change, tls) = watch::channel(admitting(&clients));
    let validator = Validator::start("127.0.0.1:0", Some(tls)).unwrap();
    let open = async |(own, key): &(String, String)| {
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&certificate));
        let endpoint = Channel::from_shared(format!("https://{}", validator.address)).unwrap();
        let channel = endpoint.tls_config(tls.identity(Identity::from_pem(own, key))).unwrap().connect_lazy();
        let (requests, sent) = tokio::sync::mpsc::channel(1);
        let replies = ValidatorClient::new(channel)
            .submit_stream(tokio_stream::wrappers::ReceiverStream::new(sent))
            .await;
        replies.map(|replies| (requests, replies.into_inner()))
    };
    let (mut struck, mut kept) = (open(&clients[0]).await.unwrap(), open(&clients[2_999]).await.unwrap());

    change.send(admitting(&clients[1..])).ok().unwrap();

    assert!(struck.1.message().await.is_err() && open(&clients[0]).await.is_err());
    let mut junk = Submissions::default();
    junk.submissions.push(Default::default());
    kept.0.send(junk).await.unwrap();
    assert_eq!(kept.1.message().await.unwrap().unwrap().answers.len(), 1);
}

#[tokio::test]
async fn one_sponsors_institutions_with_a_certificate_for_each_place_keep_no_member_out() {
    let (certificate, key) = identity("validator".into());
    let clients: Vec<_> = (0..PLACES + 4).map(|number| identity(format!("client {number}"))).collect();
    let ([listed, overseer, sponsor, last_bank], banks) = clients.split_first_chunk().unwrap();
    let print = |(pem, _): &(String, String)| {
        switchyard_trust::fingerprint(&CertificateDer::from_pem_slice(pem.as_bytes()).unwrap())
    };
    let posted = [(print(overseer), ValidatorId(3)), (print(sponsor), ValidatorId(1))];
    let record = |bank| (print(bank), vec![("AAAADEFFXXX".into(), ValidatorId(1))]);
    let institutions = Arc::new(banks.iter().chain([last_bank]).map(record).collect());
    let files = [certificate.as_bytes(), key.as_bytes(), listed.0.as_bytes(), b""];
    let tls = watch::channel(Tls::admitting(files, posted, [], institutions).unwrap()).1;
    let validator = Validator::start("127.0.0.1:0", Some(tls)).unwrap();
    let keep_calling = async |(own, key): &(String, String)| {
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&certificate));
        let endpoint = Channel::from_shared(format!("https://{}", validator.address)).unwrap();
        let channel = endpoint.tls_config(tls.identity(Identity::from_pem(own, key))).unwrap().connect_lazy();
        HealthClient::new(channel).watch(HealthCheckRequest::default()).await
    };
    let mut open = Vec::new();
    for bank in banks {
        open.push(keep_calling(bank).await.unwrap());
    }
    assert_eq!(cause(keep_calling(last_bank).await), Cause::Busy);

    for member in [listed, overseer, sponsor].repeat(5) {
        open.push(keep_calling(member).await.unwrap());
    }
}
