//! The sample messages, and what their replies must hold.

use super::service::Http;

pub const SETTLED: &str = "<TxSts>ACSC</TxSts><Fctv";
pub const REPEATED: &str = "<TxSts>ACSC</TxSts><StsRsnInf><AddtlInf>This repeats";

/// The sample message of this `kind`, with the UETR that ends in `number`.
pub fn message(kind: &str, number: u32) -> String {
    let sample = std::fs::read_to_string(format!("../adapter/samples/pacs.{kind}.xml")).unwrap();
    sample.replace("-000000000000", &format!("-{number:012}"))
}

pub fn rejected(reason: &str) -> String {
    format!("Sts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{reason}<")
}

/// With `ADAPTER_MESSAGES`, each message that an adapter has written is saved in that folder, for a check against ISO's schemas.
#[track_caller]
pub fn expect(written: &str, part: &str) {
    if let Ok(folder) = std::env::var("ADAPTER_MESSAGES") {
        std::fs::write(format!("{folder}/{}.xml", rand::random::<u64>()), written).unwrap();
    }
    assert!(written.contains(part), "no {part} in {written}");
}

pub fn send(to: &Http, message: &str) -> String {
    to.call("POST", "/v1/iso20022/messages", message.as_bytes()).map(|reply| reply.body).unwrap_or_default()
}
