//! Who is served, in which role, and for how long.

use std::time::{Duration, SystemTime};

use prost::Message;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use switchyard_api::*;
use switchyard_gateway::{StartError, Tls};
use tokio::sync::watch;
use tokio::time::timeout;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity};

use crate::guards::health;
use crate::validator::{Validator, cause};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn off_loopback_it_does_not_start_without_tls() {
    assert!(matches!(Validator::start("0.0.0.0:0", None), Err(StartError::TlsRequired { .. })));
    assert!(matches!(Tls::new(b"none", b"none", b"none", b""), Err(StartError::Tls { .. })));
}

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn new() -> Self {
        Self::with(CertificateParams::default())
    }

    fn with(mut parameters: CertificateParams) -> Self {
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap())
    }

    /// A certificate and its key.
    fn issue(&self) -> (String, String) {
        let (key, parameters) = (KeyPair::generate().unwrap(), CertificateParams::new(["127.0.0.1".into()]));
        (parameters.unwrap().signed_by(&key, &self.0).unwrap().pem(), key.serialize_pem())
    }

    fn client(&self) -> Identity {
        let (certificate, key) = self.issue();
        Identity::from_pem(certificate, key)
    }
}

#[tokio::test]
async fn with_tls_only_authorised_clients_are_admitted() {
    let (servers, clients, strangers) = (Authority::new(), Authority::new(), Authority::new());
    let (certificate, key) = servers.issue();
    let tls = Tls::new(certificate.as_bytes(), key.as_bytes(), clients.0.pem().as_bytes(), b"").unwrap();
    let validator = Validator::start("127.0.0.1:0", Some(watch::channel(tls).1)).unwrap();
    let anonymous = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(servers.0.pem()));
    let secure = |tls| {
        let endpoint = Channel::from_shared(format!("https://{}", validator.address)).unwrap();
        endpoint.tls_config(tls).unwrap().connect_lazy()
    };

    assert!(health(validator.channel()).await.is_err());
    for unadmitted in [anonymous.clone(), anonymous.clone().identity(strangers.client())] {
        let status = health(secure(unadmitted)).await.unwrap_err();
        assert!(format!("{status:?}").to_lowercase().contains("alert"), "{status:?}");
    }
    let mut admitted = ValidatorClient::new(secure(anonymous.identity(clients.client())));
    assert_eq!(admitted.get_block(BlockRequest { height: 0 }).await.unwrap().get_ref().height, 0);
}

/// A validator, and a client whose authority it lists at first as a writer.
struct Pair {
    validator: Validator,
    api: ValidatorClient<Channel>,
    servers: Authority,
    change: watch::Sender<Tls>,
}

impl Pair {
    fn new(clients: &Authority) -> Self {
        let servers = Authority::new();
        let (change, tls) = watch::channel(listing(&servers, &clients.0.pem(), ""));
        let validator = Validator::start("127.0.0.1:0", Some(tls)).unwrap();
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(servers.0.pem()));
        let endpoint = Channel::from_shared(format!("https://{}", validator.address)).unwrap();
        let channel = endpoint.tls_config(tls.identity(clients.client())).unwrap().connect_lazy();
        Self { validator, api: ValidatorClient::new(channel), servers, change }
    }
}

fn listing(servers: &Authority, writers: &str, readers: &str) -> Tls {
    let (certificate, key) = servers.issue();
    Tls::new(certificate.as_bytes(), key.as_bytes(), writers.as_bytes(), readers.as_bytes()).unwrap()
}

#[tokio::test]
async fn a_follower_loses_its_stream_when_its_authority_expires() {
    let mut parameters = CertificateParams::default();
    parameters.not_after = (SystemTime::now() + Duration::from_secs(6)).into();
    let mut pair = Pair::new(&Authority::with(parameters));
    let mut blocks = pair.api.follow_blocks(Span::default()).await.unwrap().into_inner();

    assert!(timeout(PATIENCE, blocks.message()).await.unwrap().is_err());
    // This client would resume its session if it had been given one.
    let status = pair.api.get_block(BlockRequest { height: 0 }).await.unwrap_err();
    assert!(Refusal::from_status(&status).is_none(), "{status:?}");
}

#[tokio::test]
async fn a_writer_that_becomes_a_reader_loses_its_stream_and_can_change_nothing() {
    let clients = Authority::new();
    let Pair { mut validator, mut api, servers, change } = Pair::new(&clients);
    let mut answers = api.submit_stream(tokio_stream::pending()).await.unwrap().into_inner();

    change.send_replace(listing(&servers, "", &clients.0.pem()));

    assert!(timeout(PATIENCE, answers.message()).await.unwrap().is_err());
    api.get_block(BlockRequest { height: 0 }).await.unwrap();
    let close = HeightAtRequest { time_us: validator.chain.tip().time.0 + 1, close: true };
    assert_eq!(cause(api.submit(SubmitRequest::default()).await), Cause::ReadOnly);
    assert_eq!(cause(api.submit_stream(tokio_stream::pending()).await), Cause::ReadOnly);
    assert_eq!(cause(api.recover(RecoverRequest::default()).await), Cause::ReadOnly);
    assert_eq!(cause(api.get_height_at(close).await), Cause::ReadOnly);
    for call in [question::Call::Submit(SubmitRequest::default()), question::Call::GetHeightAt(close)] {
        let question = Question { call: Some(call), ..Question::default() }.encode_to_vec().into();
        let carried = WitnessRequest { question, validator: Some(1) };
        assert_eq!(cause(api.witness(carried.clone()).await), Cause::ReadOnly);
        let testimony =
            api.witness(WitnessRequest { validator: None, ..carried }).await.unwrap().into_inner();
        assert_eq!(Refusal::decode(testimony.answer).unwrap().cause(), Cause::ReadOnly);
    }
    assert!(validator.inputs.try_recv().is_err());
}
