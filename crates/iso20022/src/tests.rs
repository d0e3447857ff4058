use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fault::Result;
use crate::message::{Instruction, Message, Origin, decode};
use crate::status::{Status, Transaction, report};
use crate::xml::{self, Rules, Writer};

const PAYMENT: &str = include_str!("../../adapter/samples/pacs.008.xml");
const SAMPLES: [&str; 5] = [
    PAYMENT,
    include_str!("../../adapter/samples/pacs.009.xml"),
    include_str!("../../adapter/samples/pacs.004.xml"),
    include_str!("../../adapter/samples/pacs.028.xml"),
    include_str!("../../adapter/samples/pacs.002.xml"),
];

fn payments(message: impl AsRef<[u8]>) -> Result<Vec<Instruction>> {
    let Message::Payments(all) = decode(message.as_ref(), Rules::Present, &mut Origin::default())? else {
        panic!("no payment")
    };
    Ok(all)
}

fn document() -> &'static str {
    PAYMENT.strip_prefix(xml::DECLARATION).unwrap()
}

#[test]
fn every_spelling_of_a_message_gives_the_same_payment() {
    let prefixed = document().replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns=", "xmlns:p=");
    let utf_16 = |bytes: fn(u16) -> [u8; 2]| {
        format!("\u{feff}{}", PAYMENT.replace("UTF-8", "UTF-16")).encode_utf16().flat_map(bytes).collect()
    };
    let spellings: [Vec<u8>; _] = [
        format!("<Envelope xmlns='urn:bank'><Route>7</Route>{prefixed}</Envelope>").into(),
        prefixed.into(),
        format!("\u{feff}\r\n{}", PAYMENT.replace('\n', "\r\n")).into(),
        PAYMENT.replace("10.50", "1<!-- ten -->0.<![CDATA[5]]>&#48;").into(),
        utf_16(u16::to_le_bytes),
        utf_16(u16::to_be_bytes),
    ];
    spellings.iter().for_each(|spelling| assert_eq!(payments(spelling).unwrap(), payments(PAYMENT).unwrap()));
    let terms = |text: &str| {
        payments(text)
            .unwrap()
            .pop()
            .map(|its| (its.summary.ids, its.summary.payer, its.summary.payee, its.amount))
    };
    assert_eq!(terms(&PAYMENT.replace("001.08", "001.02").replace("BICFI", "BIC")), terms(PAYMENT));
    assert_eq!(terms(&PAYMENT.replace("001.08", "001.13").replace("10.50", " 010.50000 ")), terms(PAYMENT));
}

#[test]
fn a_faulty_message_gets_its_reason_code() {
    let nested = |depth| format!("{}{}</Cdtr>", "<a>".repeat(depth), "</a>".repeat(depth));
    let cases = [
        ("<NbOfTxs>1", "<NbOfTxs>2", "AM18"),
        ("</NbOfTxs>", "</NbOfTxs><CtrlSum>10.51</CtrlSum>", "AM10"),
        ("</NbOfTxs>", "</NbOfTxs><TtlIntrBkSttlmAmt Ccy='EUR'>1050</TtlIntrBkSttlmAmt>", "AM10"),
        ("</NbOfTxs>", "</NbOfTxs><TtlIntrBkSttlmAmt Ccy='USD'>10.5</TtlIntrBkSttlmAmt>", "AM03"),
        ("10.50", "10,50", "AM12"),
        ("10.50", "-10.50", "AM12"),
        ("10.50", "1<b/>0", "FF01"),
        ("<ChrgBr>", "<IntrBkSttlmAmt Ccy='EUR'>99</IntrBkSttlmAmt><ChrgBr>", "FF01"),
        ("<ChrgBr>", "<IntrBkSttlmDt>2027-02-30</IntrBkSttlmDt><ChrgBr>", "DT01"),
        (" Ccy=", " xml:Ccy='JPY' Ccy=", "FF01"),
        ("UTF-8", "ISO-8859-1", "FF01"),
        (
            "<Document",
            &(0..8_000).fold("<Document".into(), |tag: String, n| tag + &format!(" xmlns:p{n}='u'")),
            "FF01",
        ),
        ("BBBBFRPP", &"B".repeat(60_000), "FF01"),
        ("-4f6e-", "-1f6e-", "FF01"),
        ("INV-17", &"x".repeat(36), "FF01"),
        ("Flour Mill", &"x".repeat(70_000), "FF01"),
        ("FIToFICstmrCdtTrf", "CstmrCdtTrfInitn", "FF01"),
        ("<Document", "<!DOCTYPE d [<!ENTITY a 'b'>]><Document", "FF01"),
        ("</Cdtr>", &nested(30), "FF01"),
        ("</Cdtr>", &nested(400_000), "FF01"),
        (document(), &format!("<Batch>{0}{0}</Batch>", document()), "FF01"),
    ];
    for (from, to, reason) in cases {
        assert_eq!(payments(PAYMENT.replace(from, to)).unwrap_err().kind.reason(), reason, "{to:.80}");
    }
}

#[test]
fn any_text_stays_text() {
    let read_back = |text: &str| {
        let written = Writer::document("test", "Nm", |out| out.text(text));
        xml::Element(Some(xml::parse(&written, Rules::Present).unwrap().root_element()))
            .required("Nm")
            .unwrap()
    };
    let markup = "</Nm><TxSts>ACSC</TxSts> ]]> &amp; <!-- \"é\" \r\n\t.";
    assert_eq!(read_back(markup), markup);
    assert_eq!(read_back("a\0\u{1b}\u{ffff}"), "a\u{fffd}\u{fffd}\u{fffd}");
}

#[test]
fn a_damaged_message_is_refused_in_good_xml_or_reaches_the_payee_unchanged() {
    let scraps = [
        "<",
        ">",
        "&lt;",
        "&#13;",
        "&#1;",
        "\0",
        "é",
        " ",
        ".",
        "9999999999",
        "<!---->",
        "<x xmlns='y' a='&quot;\n'>z</x>",
        "<x xmlns=''/>",
    ];
    let (random, mut accepted) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..20_000 {
        let mut bytes = SAMPLES.choose(random).unwrap().as_bytes().to_vec();
        for _ in 0..random.random_range(1..3) {
            let (at, other) = (random.random_range(0..bytes.len()), SAMPLES.choose(random).unwrap());
            let scrap = match random.random_range(0..8) {
                0 => vec![random.random()],
                1 => Vec::from_iter(other.lines()).choose(random).unwrap().as_bytes().into(),
                _ => scraps.choose(random).unwrap().as_bytes().into(),
            };
            bytes.splice(at..bytes.len().min(at + [0, 0, 1, 9].choose(random).unwrap()), scrap);
        }
        let mut origin = Origin::default();
        let reply = match decode(&bytes, Rules::Present, &mut origin) {
            Ok(Message::Payments(all)) => {
                assert_eq!(payments(all[0].alone()).unwrap(), all);
                accepted += 1;
                let one = Transaction {
                    origin: origin.clone(),
                    ids: all[0].ids.clone(),
                    status: Status::default(),
                };
                report(&origin, &Status::default(), &[one])
            }
            Ok(_) => continue,
            Err(problem) => report(
                &origin,
                &Status { code: "RJCT", notes: vec![problem.message], ..Status::default() },
                &[],
            ),
        };
        xml::parse(&reply, Rules::Present).unwrap();
    }
    assert!(accepted > 500, "only {accepted} damaged payments were whole enough to test");
}

#[test]
fn the_payees_copy_keeps_what_other_schemas_need() {
    let note =
        r#"<n:Note xmlns="urn:types" xmlns:n="urn:notes" i:type="Long"><n:b>a</n:b> <n:c>t:X</n:c></n:Note>"#;
    let message = PAYMENT
        .replace("<Document", "<Document xmlns:i='http://www.w3.org/2001/XMLSchema-instance' xmlns:t='urn:t'")
        .replace("</CdtrAcct>", &format!("</CdtrAcct><SplmtryData><Envlp>{note}</Envlp></SplmtryData>"));
    let all = payments(message).unwrap();
    let copy = all[0].alone();
    let kept = r#"xmlns:ns0="urn:types" i:type="ns0:Long"><b>a</b> <c xmlns:t="urn:t">t:X</c></Note>"#;
    assert!(copy.contains(kept), "{copy}");
    assert_eq!(payments(copy).unwrap(), all);
}

#[test]
fn the_digest_covers_what_it_has_in_every_release() {
    let message = SAMPLES[1].replace("</Cdtr>", "</Cdtr><N xmlns='n' xml:lang='en' a='1'>x<b>\"\n</b></N>");
    let end = r#"</Cdtr><N xmlns="n" a="1"><b>&quot;&#10;</b></N></CdtTrfTxInf>"#;
    let essence = &payments(message).unwrap()[0].essence;
    assert!(essence.starts_with("<CdtTrfTxInf><PmtId><EndToEndId>") && essence.ends_with(end), "{essence}");
}

#[test]
fn sound_messages_within_the_limits_are_read() {
    let note = |text: &str| {
        format!("<SplmtryData><Envlp><N xmlns='n'>{text}</N></Envlp></SplmtryData></CdtTrfTxInf>")
    };
    let one = &document()[document().find("<CdtTrfTxInf>").unwrap()..document().find("</FIToFI").unwrap()];
    let many = document().replace(one, &one.repeat(2_000)).replace("Txs>1<", "Txs>2000<");
    let prefixes = String::from_iter((0..20).map(|n| format!(" xmlns:p{n}='urn:{n}'")));
    let chained = SAMPLES[2]
        .replace("<InstgAgt>", "<RtrChain><InstgAgt>")
        .replace("</InstdAgt>", "</InstdAgt></RtrChain>");
    for (message, count, payer) in [
        (format!("<E{prefixes}>{}</E>", many.replace("</CdtTrfTxInf>", &note("x"))), 2_000, "AAAADEFF"),
        (
            PAYMENT.replace("</CdtTrfTxInf>", &note(&format!("<![CDATA[{}]]>", "\"&".repeat(30_000)))),
            1,
            "AAAADEFF",
        ),
        (SAMPLES[1].replace("FICdtTrf", "pacs.009.001.01").replace("UTF-8", "ISO-8859-1"), 1, "AAAADEFF"),
        (chained.replace("InstgAgt", "DbtrAgt").replace("InstdAgt", "CdtrAgt"), 1, "BBBBFRPP"),
    ] {
        let all = payments(message).unwrap();
        assert_eq!((all.len(), &*all[0].payer), (count, payer));
        assert_eq!(payments(all[0].envelope()).unwrap(), all[..1]);
    }
}

#[test]
fn a_date_begins_in_its_own_zone() {
    let start = |date: &str, creation| {
        let dated = PAYMENT.replace("<ChrgBr>", &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>"));
        crate::date::show(payments(dated.replace(":00Z", creation)).unwrap()[0].date.unwrap().start)
    };
    assert_eq!(start("2027-01-05Z", ":00+14:00"), "2027-01-05T00:00:00.000000Z");
    assert_eq!(start("2027-01-05-05:00", ":00Z"), "2027-01-05T05:00:00.000000Z");
    assert_eq!(start("2027-01-05", ":00+14:00"), "2027-01-04T10:00:00.000000Z");
}

/// A known issue: the payee gets the header with each transaction, so a delivery's size must bound it.
#[test]
#[should_panic(expected = "at most 65536 bytes")]
fn a_message_with_a_long_application_header_is_read() {
    payments(format!("<E><AppHdr><Sgntr>{}</Sgntr></AppHdr>{}</E>", "x".repeat(70_000), document())).unwrap();
}

/// A known issue: the parser searches the prefixes in force for each name.
#[test]
#[should_panic(expected = "at most 128 prefixes")]
fn a_message_with_many_prefixes_is_read() {
    let prefixes = String::from_iter((0..30).map(|n| format!(" xmlns:p{n}='urn:{n}'")));
    let open =
        String::from_iter((0..5).map(|n| format!("<E{}>", prefixes.replace(":p", &format!(":p{n}-")))));
    payments(format!("{open}{}{}", document(), "</E>".repeat(5))).unwrap();
}

/// A known issue: the adapter decodes only UTF-8 and UTF-16.
#[test]
#[should_panic(expected = "neither UTF-8, nor UTF-16")]
fn a_message_in_latin_1_is_read() {
    let text = PAYMENT.replace("UTF-8", "ISO-8859-1").replace("Flour Mill", "Mühle");
    payments(Vec::from_iter(text.chars().map(|it| u8::try_from(it).unwrap_or(b'?')))).unwrap();
}
