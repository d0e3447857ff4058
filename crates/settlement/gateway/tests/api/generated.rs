//! Seeded boundary values for every field of every call, in every role. The requests follow the API's own description, so a
//! new call or field is covered at once. `scripts/known-issues/mended/no_request_ends_a_process.py` covers the signed bytes within.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use http_body_util::{BodyExt, Full};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{FileDescriptorProto, FileDescriptorSet};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use switchyard_api::{DESCRIPTORS, INSTITUTION_HEADER};
use switchyard_gateway::Tls;
use switchyard_types::*;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tonic::codegen::http::Request;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity};
use tower::ServiceExt;

use crate::chain::*;
use crate::crowds::identity;
use crate::validator::*;

const BIC: &str = "AAAADEFFXXX";
const REQUESTS_PER_CALL_AND_ROLE: usize = 40;
const EDGES: [u64; 8] = [99, 100, 1 << 16, 1 << 29, u32::MAX as u64, 1 << 32, i64::MAX as u64, u64::MAX];

struct Generator {
    random: StdRng,
    api: FileDescriptorProto,
    /// Real ones, for the fields of bytes.
    samples: Vec<Vec<u8>>,
}

impl Generator {
    fn message(&mut self, type_name: &str, depth: usize) -> Vec<u8> {
        let name = type_name.rsplit('.').next().unwrap();
        let described = self.api.message_type.iter().find(|its| its.name() == name).unwrap().clone();
        let mut bytes = Vec::new();
        let choices = Vec::from_iter(
            described.field.iter().filter(|its| its.oneof_index.is_some() && !its.proto3_optional()),
        );
        let chosen = Vec::from_iter((0..described.oneof_decl.len() as i32).filter_map(|group| {
            let group = Vec::from_iter(choices.iter().filter(|its| its.oneof_index == Some(group)));
            group.choose(&mut self.random).map(|its| its.number())
        }));
        for field in &described.field {
            let count = match field.label() {
                Label::Repeated => *[0, 1, 1, 2, 17].choose(&mut self.random).unwrap(),
                _ if choices.contains(&field) => usize::from(chosen.contains(&field.number())),
                _ => usize::from(self.random.random_bool(0.7)),
            };
            for _ in 0..count {
                let contents = match field.r#type() {
                    Type::Message => self.message(field.type_name(), depth + 1),
                    Type::Bytes if field.name() == "question" && depth < 3 => {
                        self.message("Question", depth + 1)
                    }
                    Type::Bytes => self.samples.choose(&mut self.random).unwrap().clone(),
                    Type::String => {
                        [BIC, "file", "", "é"].choose(&mut self.random).unwrap().as_bytes().into()
                    }
                    _ => {
                        encode_key(field.number() as u32, WireType::Varint, &mut bytes);
                        encode_varint(self.number(), &mut bytes);
                        continue;
                    }
                };
                prost::encoding::bytes::encode(field.number() as u32, &contents, &mut bytes);
            }
        }
        bytes
    }

    /// The chain's heights, lines, members and epochs all end among the small ones.
    fn number(&mut self) -> u64 {
        if self.random.random_bool(0.8) {
            self.random.random_range(0..6)
        } else {
            *EDGES.choose(&mut self.random).unwrap()
        }
    }
}

/// An open institution, lines, an empty block and a second epoch. Returns samples of bytes.
fn build_chain(chain: &mut Chain) -> Vec<Vec<u8>> {
    let generation = Generation::first(&chain.genesis.id());
    let motion =
        RegistryMotion { number: 0, change: RegistryChange::Overseer { member: Some(ValidatorId(0)) } };
    let approve = |member| (member, motion.approve(generation, &TEST.key(TestKey::Operator(member))));
    let approvals = chain.genesis.committee().validators().map(approve).collect();
    let names = BankNames { bics: vec![BIC.into()], clearing_ids: Vec::new() };
    let post = InstitutionPost {
        accounts: vec![AccountId(0)],
        adapter: Some("https://localhost".into()),
        ..Default::default()
    };
    let orders = [
        RegistryOrder::Move(Approved { motion, approvals }),
        RegistryOrder::Enrol { member: ValidatorId(0), names },
        RegistryOrder::Post { institution: InstitutionId(1), post },
    ];
    let orders = orders.map(|order| chain.order(order.into()));
    let payments = [chain.pay_all(name("file"), vec![transfer(0, 1, 1); 2]), chain.pay(1, 0, u64::MAX)];
    let commit = chain.commit([&orders[..], &payments, &payments].map(|its| vec![batch(its)]).into());
    assert_eq!(commit.steps[0].execution.outcomes, [Outcome::Settled; 3]);
    let decision = encode(&Approved { motion: chain.draft(), approvals: Vec::new() });
    chain.recover(&[]);
    let ids = payments.iter().map(|its| encode(&its.content.id));
    let others =
        [Vec::new(), Vec::new(), vec![0; 32], encode(&chain.tip().hash()), encode(&payments[0]), decision];
    ids.chain(others).collect()
}

/// Returns once the first of the answer has come, or the call has waited a while, as a stream for a later block does.
async fn call(channel: Channel, method: String, message: Vec<u8>, names_institution: bool) {
    let mut bytes = vec![0];
    bytes.put_u32(message.len() as u32);
    bytes.extend(message);
    let mut request = Request::post(format!("/switchyard.v1.Validator/{method}"))
        .header("content-type", "application/grpc");
    if names_institution {
        request = request.header(INSTITUTION_HEADER, BIC);
    }
    let request = request.body(tonic::body::Body::new(Full::new(Bytes::from(bytes)))).unwrap();
    let answer = async { channel.oneshot(request).await.unwrap().into_body().frame().await };
    tokio::time::timeout(Duration::from_millis(200), answer).await.ok();
}

#[tokio::test]
async fn no_call_panics_in_any_role() {
    let [server, writer, reader, restricted, institution] =
        ["validator", "writer", "reader", "restricted", "institution"].map(|its| identity(its.into()));
    let print =
        |pem: &str| switchyard_trust::fingerprint(&CertificateDer::from_pem_slice(pem.as_bytes()).unwrap());
    let institutions = Arc::new([(print(&institution.0), vec![(BIC.into(), ValidatorId(0))])].into());
    let files = [&server.0, &server.1, &writer.0, &reader.0].map(String::as_bytes);
    let tls = Tls::admitting(files, [], [(print(&restricted.0), ValidatorId(1))], institutions).unwrap();
    let mut chain = Chain::new();
    let samples = build_chain(&mut chain);
    let mut validator = Validator::start_on(chain, "127.0.0.1:0", Some(watch::channel(tls).1)).unwrap();
    let api = FileDescriptorSet::decode(DESCRIPTORS)
        .unwrap()
        .file
        .into_iter()
        .find(|its| !its.service.is_empty())
        .unwrap();
    let methods = api.service[0].method.clone();
    let mut generator = Generator { random: StdRng::seed_from_u64(1), api, samples };

    for ((own, key), names_institution) in
        [(&writer, false), (&writer, true), (&reader, false), (&restricted, false), (&institution, true)]
    {
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&server.0));
        let endpoint = Channel::from_shared(format!("https://{}", validator.address)).unwrap();
        let channel = endpoint.tls_config(tls.identity(Identity::from_pem(own, key))).unwrap().connect_lazy();
        let mut callers = JoinSet::new();
        for method in &methods {
            // `Witness` carries all the others.
            let count = REQUESTS_PER_CALL_AND_ROLE * if method.name() == "Witness" { 10 } else { 1 };
            for _ in 0..count {
                let message = generator.message(method.input_type(), 0);
                callers.spawn(call(channel.clone(), method.name().into(), message, names_institution));
            }
            validator.run(async { while callers.join_next().await.transpose().unwrap().is_some() {} }).await;
            assert_eq!(validator.figures.panics.load(Relaxed), 0, "in {}", method.name());
        }
    }
}
