use switchyard_types::Timestamp;

use crate::acceptance::{accepts, refuse_disputed};
use crate::fault::Result;
use crate::message::{Form, Message, Origin, decode};
use crate::terms::{Network, Terms};
use crate::xml::{DECLARATION, Rules};

const PAYMENT: &str = include_str!("../../adapter/samples/pacs.008.xml");
const RETURN: &str = include_str!("../../adapter/samples/pacs.004.xml");
const RECALL: &str = include_str!("../../adapter/samples/camt.056.xml");
const ANSWER: &str = include_str!("../../adapter/samples/pacs.002.xml");

fn at(time: &str) -> Timestamp {
    Timestamp(time.parse::<jiff::Timestamp>().unwrap().as_microsecond().try_into().unwrap())
}

/// The reason code, or `pays`, on the morning of the samples' day.
fn verdict(terms: &Result<Terms>) -> &'static str {
    let network = Network { name: "Tidewater", is_test: false };
    let met = terms.clone().and_then(|terms| terms.require_met(at("2027-01-04T09:30:00Z"), network));
    met.map_or_else(|problem| problem.kind.reason(), |()| "pays")
}

/// That of each transaction.
fn verdicts(message: &str) -> Vec<&'static str> {
    match decode(message.as_bytes(), Rules::Present, &mut Origin::default()).unwrap() {
        Message::Payments(all) => all.iter().map(|one| verdict(&one.terms)).collect(),
        Message::Notice(_) => unreachable!("a notice has no terms"),
        Message::Answers(mut all) | Message::Enquiries(mut all) => {
            refuse_disputed(&mut all, |_| None);
            all.iter().map(|one| if accepts(&one.status) { verdict(&one.terms) } else { "no" }).collect()
        }
    }
}

/// Writes `a/b=c` as `<a><b>c</b></a>`, for each word.
fn xml(words: &str) -> String {
    let element = |word: &str| {
        let (path, text) = word.split_once('=').unwrap();
        path.rsplit('/').fold(text.to_string(), |inner, name| format!("<{name}>{inner}</{name}>"))
    };
    words.split_whitespace().map(element).collect()
}

fn adding(message: &str, before: &str, words: &str) -> String {
    assert!(message.contains(before));
    message.replacen(before, &(xml(words) + before), 1)
}

fn enveloped(message: &str, header: &str) -> String {
    format!("<E><AppHdr>{}</AppHdr>{}</E>", xml(header), message.strip_prefix(DECLARATION).unwrap())
}

#[test]
fn only_a_clearing_pays() {
    for (method, expected) in
        [("CLRG", "pays"), ("COVE", "AG03"), ("INDA", "AG03"), ("INGA", "AG03"), ("", "AG03")]
    {
        for sample in [PAYMENT, RETURN] {
            assert_eq!(verdicts(&sample.replace("CLRG", method)), [expected], "{method}");
        }
    }
    for (words, expected) in [
        ("ClrSys/Prtry=TIDEWATER", "pays"),
        ("ClrSys/Prtry=RT1", "AG03"),
        ("ClrSys/Cd=TGT", "AG03"),
        ("ClrSys/ClrSysId=ABE", "AG03"),
        ("SttlmMtd=COVE", "AG03"),
        ("InstgRmbrsmntAgt/FinInstnId/BICFI=CCCCITMM", "AG03"),
        ("SttlmAcct/Id/IBAN=DE00", "AG03"),
    ] {
        assert_eq!(verdicts(&adding(PAYMENT, "</SttlmInf>", words)), [expected], "{words}");
    }
}

#[test]
fn a_code_stops_a_payment_in_the_header_as_in_the_transaction() {
    for (words, expected) in [
        ("PmtTpInf/SvcLvl/Cd=SEPA", "pays"),
        ("PmtTpInf/ClrChanl=RTGS", "pays"),
        ("PmtTpInf/ClrChanl=BOOK", "AG03"),
        ("PmtTpInf/SvcLvl/Cd=BKTR", "AG03"),
        ("PmtTpInf/SvcLvl/Cd=SEPA PmtTpInf/SvcLvl/Cd=wfsm", "AG03"),
        ("PmtTpInf/LclInstrm/Prtry=ADV", "AG03"),
        ("PmtTpInf/CtgyPurp/Cd=RVPM", "AG03"),
        ("PmtTpInf/CtgyPurp=DVPM", "AG03"),
        ("PmtTpInf/OnlyIf=sunny", "AG03"),
        ("IntrBkSttlmDate=2030-01-01", "AG03"),
        ("XpryDtTm=2027-01-04T09:29:59Z", "TM01"),
        ("XpryDtTm=2027-01-04T10:30:01+01:00", "pays"),
        ("XpryDtTm=9999-12-31T23:59:59Z", "pays"),
        ("XpryDtTm=soon", "DT01"),
    ] {
        for place in ["</GrpHdr>", "</CdtTrfTxInf>"] {
            assert_eq!(verdicts(&adding(PAYMENT, place, words)), [expected], "{words} before {place}");
        }
    }
    let foreign = PAYMENT.replace("</CdtTrfTxInf>", "<Note xmlns='urn:bank'>x</Note></CdtTrfTxInf>");
    assert_eq!(verdicts(&foreign), ["pays"]);
}

#[test]
fn a_payment_keeps_to_its_times() {
    for (words, expected) in [
        ("SttlmTmReq/FrTm=09:30:00Z", "pays"),
        ("SttlmTmReq/FrTm=09:30:01Z", "DT01"),
        ("SttlmTmReq/FrTm=10:00:00+01:00", "pays"),
        ("SttlmTmReq/FrTm=23:00:00Z IntrBkSttlmDt=2027-01-03", "pays"),
        ("SttlmTmReq/RjctTm=09:29:59.999Z", "TM01"),
        ("SttlmTmReq/RjctTm=24:00:00Z", "pays"),
        ("SttlmTmReq/TillTm=23:00:00Z IntrBkSttlmDt=2027-01-03", "TM01"),
        ("SttlmTmReq/CLSTm=10:00:00+01:00", "TM01"),
        ("SttlmTmReq/CLSTm=09:00:00", "TM01"),
        ("SttlmTmReq/CLSTm=9", "DT01"),
        ("AddtlDtTm/XpryDtTm=2027-01-04T09:00:00Z", "TM01"),
        ("SttlmTmIndctn/DbtDtTm=2027-01-04T08:00:00Z SttlmPrty=URGT", "pays"),
    ] {
        assert_eq!(verdicts(&adding(PAYMENT, "</CdtTrfTxInf>", words)), [expected], "{words}");
    }
    let dated = adding(PAYMENT, "</CdtTrfTxInf>", "IntrBkSttlmDt=2027-01-04");
    for (day, expected) in [("04", "pays"), ("05", "DT01")] {
        assert_eq!(
            verdicts(&adding(&dated, "</GrpHdr>", &format!("IntrBkSttlmDt=2027-01-{day}"))),
            [expected]
        );
    }
}

#[test]
fn a_copy_an_advice_or_a_test_moves_nothing() {
    for (header, expected) in [
        ("BizSvc=swift.cbprplus.cov.03 PssblDplct=true Rltd/CpyDplct=COPY", "pays"),
        ("BizSvc=swift.cbprplus.adv.03", "AG03"),
        ("BizSvc=TEST", "AG03"),
        ("CpyDplct=COPY", "AG03"),
        ("CpyDplct=CODU", "AG03"),
        ("CpyDplct=DUPL", "AG03"),
        ("BizPrcgDt=2027-01-04T09:00:00Z", "pays"),
        ("BizPrcgDt=2027-01-04T10:00:00Z", "DT01"),
    ] {
        for sample in [PAYMENT, RETURN, ANSWER] {
            assert_eq!(verdicts(&enveloped(sample, header)), [expected], "{header}");
        }
    }
}

#[test]
fn no_bank_stands_in_for_a_nearer_one() {
    let bank = |role| format!("{role}/FinInstnId/BICFI=CCCCITMM ");
    for (roles, expected) in [
        (&["PrvsInstgAgt1"][..], "CH21"),
        (&["PrvsInstgAgt1", "InstgAgt"], "pays"),
        (&["IntrmyAgt2"], "CH21"),
        (&["IntrmyAgt1", "IntrmyAgt2"], "pays"),
    ] {
        let words = String::from_iter(roles.iter().map(bank));
        assert_eq!(verdicts(&adding(PAYMENT, "</CdtTrfTxInf>", &words)), [expected], "{words}");
    }
}

#[test]
fn only_a_credit_transfer_is_returned() {
    for (place, words, expected) in [
        ("</TxInf>", "OrgnlGrpInf/OrgnlMsgNmId=pacs.009.001.08", "pays"),
        ("</TxInf>", "OrgnlGrpInf/OrgnlMsgNmId=pacs.003.001.08", "AG03"),
        ("<TxInf>", "OrgnlGrpInf/OrgnlMsgNmId=pacs.004.001.10", "AG03"),
        ("</TxInf>", "OrgnlGrpInf/OrgnlMsgNmId=pain.008.001.02", "AG03"),
        ("<TxInf>", "OrgnlGrpInf/OnlyIf=sunny", "AG03"),
        ("</TxInf>", "OrgnlTxRef/PmtMtd=DD", "AG03"),
        ("</GrpHdr>", "GrpRtr=false Authstn/Cd=AUTH", "pays"),
        ("</GrpHdr>", "GrpRtr=true", "AG03"),
        ("</GrpHdr>", "Authstn/Cd=FDET", "AG03"),
    ] {
        assert_eq!(verdicts(&adding(RETURN, place, words)), [expected], "{words}");
    }
}

#[test]
fn an_answer_accepts_only_if_all_of_it_agrees() {
    let counted = |status| {
        format!("<NbOfTxsPerSts>{}</NbOfTxsPerSts>", xml(&format!("DtldNbOfTxs=1 DtldSts={status}")))
    };
    let group =
        |words: &str, more: &str| format!("<OrgnlGrpInfAndSts>{}{more}</OrgnlGrpInfAndSts>", xml(words));
    let [first_accepted, first_rejected, second_rejected] =
        ["1 GrpSts=ACCP", "1 GrpSts=RJCT", "2 GrpSts=RJCT"].map(|it| group(&format!("OrgnlMsgId={it}"), ""));
    let (of_first, accepted) = ("OrgnlGrpInf/OrgnlMsgId=1", "TxSts=ACCP");
    let both = &*format!("{of_first} {accepted}");
    for (groups, own, expected) in [
        (first_accepted.clone(), "", "pays"),
        (first_accepted.clone(), of_first, "pays"),
        (first_accepted.clone(), "OrgnlGrpInf/OrgnlMsgId=2", "CH21"),
        (first_accepted.clone(), "TxStatus=RJCT", "AG03"),
        (first_rejected.clone(), accepted, "FF01"),
        (first_rejected.clone() + &first_accepted, of_first, "FF01"),
        (first_accepted.clone() + &second_rejected, both, "pays"),
        (first_accepted.clone() + &second_rejected, accepted, "FF01"),
        (group("OrgnlMsgId=NOTPROVIDED GrpSts=RJCT", ""), both, "FF01"),
        (group("GrpSts=RCVD", ""), accepted, "FF01"),
        (group("GrpSts=PART", &counted("RJCT")), accepted, "pays"),
        (group("GrpSts=ACTC", &counted("RJCT")), "", "CH21"),
        (group("GrpSts=ACTC", &counted("ACCP")), "", "pays"),
        (String::new(), "TxSts=ACCP OrgnlGrpInf/GrpSts=RJCT", "AG03"),
        (String::new(), "TxSts=ACCP OrgnlTxRef/SttlmInf/SttlmMtd=COVE", "AM09"),
        (String::new(), "TxSts=ACCP FctvIntrBkSttlmDt/Dt=2027-01-06", "DT01"),
        (String::new(), "TxSts=ACCP FctvIntrBkSttlmDt/DtTm=2027-01-04T09:31:00Z", "pays"),
    ] {
        let message = ANSWER
            .replace("<TxSts>ACCP</TxSts>", &xml(own))
            .replace("</GrpHdr>", &format!("</GrpHdr>{groups}"));
        assert_eq!(verdicts(&message), [expected], "{groups} {own}");
    }
    let one = &ANSWER[ANSWER.find("<TxInfAndSts>").unwrap()..ANSWER.find("</FIToFI").unwrap()];
    let beside = |other: String| verdicts(&ANSWER.replace(one, &(one.to_string() + &other)));
    assert_eq!(beside(one.replace("ACCP", "RJCT")), ["FF01", "no"]);
    assert_eq!(beside(one.replace("ACCP", "RJCT").replace("-9a10-", "-9a11-")), ["pays", "no"]);
}

#[test]
fn a_payment_pays_in_any_envelope_and_not_as_a_quotation() {
    let iso = |name| format!("xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'");
    let (claim, file) = (iso("camt.027.001.07"), iso("head.002.001.01"));
    for (wrapping, expected) in [
        ("<Envelope><Body>@</Body></Envelope>".to_string(), "pays"),
        ("<Document><AppHdr/>@</Document>".into(), "pays"),
        (format!("<Xchg {file}><Pyld>@</Pyld></Xchg>"), "pays"),
        (format!("<Document {claim}><ClmNonRct><SplmtryData>@</SplmtryData></ClmNonRct></Document>"), "AG03"),
        (format!("<File><ClmNonRct {claim}><Undrlyg>@</Undrlyg></ClmNonRct></File>"), "AG03"),
        ("<Document><ClmNonRct><Undrlyg>@</Undrlyg></ClmNonRct></Document>".into(), "AG03"),
        ("<ClmNonRct><SplmtryData><Envlp>@</Envlp></SplmtryData></ClmNonRct>".into(), "AG03"),
        (format!("<Envelope><Document {claim}><ClmNonRct/></Document>@</Envelope>"), "FF01"),
    ] {
        let wrap = |sample: &str| wrapping.replace('@', sample.strip_prefix(DECLARATION).unwrap());
        for sample in [PAYMENT, RETURN] {
            assert_eq!(verdicts(&wrap(sample)), [expected], "{wrapping}");
        }
        for sample in [ANSWER, RECALL] {
            let read = decode(wrap(sample).as_bytes(), Rules::Present, &mut Origin::default());
            assert_eq!(read.map_or_else(|fault| fault.kind.reason(), |_| "pays"), expected, "{wrapping}");
        }
    }
}

#[test]
fn a_message_that_quotes_a_payment_is_not_taken_for_that_payment() {
    let quotation = format!("<SplmtryData><Envlp>{}</Envlp></SplmtryData>", &PAYMENT[DECLARATION.len()..]);
    let read = |sample: &str, end: &str, rules| {
        let message = sample.replace(end, &(quotation.clone() + end));
        let mut origin = Origin::default();
        let read = decode(message.as_bytes(), rules, &mut origin);
        assert!(!origin.name.is_empty() && !origin.name.starts_with("pacs.008"), "{origin:?}");
        read
    };
    for rules in [Rules::Present, Rules::Earlier] {
        assert_eq!(read(RECALL, "</FIToFIPmtCxlReq>", rules).unwrap_err().kind.reason(), "FF01");
        let Ok(Message::Payments(all)) = read(RETURN, "</TxInf>", rules) else { panic!("no payment") };
        assert!(
            matches!(&all[..], [one] if matches!(one.form, Form::Return(_)) && verdict(&one.terms) == "FF01")
        );
    }
}

#[test]
fn a_transaction_without_a_bank_or_a_key_spoils_no_other() {
    let one = &PAYMENT[PAYMENT.find("<CdtTrfTxInf>").unwrap()..PAYMENT.find("</FIToFI").unwrap()];
    for odd in [
        one.replace("<BICFI>BBBBFRPP</BICFI>", "<LEI>52990000000000000055</LEI>"),
        one.replace("UETR>", "ClrSysRef>"),
    ] {
        let message = PAYMENT.replace(one, &[one, &odd].concat()).replace("Txs>1<", "Txs>2<");
        assert_eq!(verdicts(&message), ["pays", "CH21"]);
    }
}

#[test]
fn a_rejection_counts_whatever_its_code() {
    for (words, expected) in
        [("Cd=AC04", "AC04"), ("Cd=650", ""), ("Prtry=X001", "X001"), ("Prtry=closed", "")]
    {
        let message =
            adding(&ANSWER.replace("ACCP", "RJCT"), "</TxInfAndSts>", &format!("StsRsnInf/Rsn/{words}"));
        let read = decode(message.as_bytes(), Rules::Present, &mut Origin::default());
        assert!(matches!(read, Ok(Message::Answers(all)) if all[0].reason == expected), "{words}");
    }
}

#[test]
fn a_private_element_decides_nothing() {
    let private = |words| xml(words).replacen('>', " xmlns='urn:bank'>", 1);
    for (sample, place, words, expected) in [
        (PAYMENT, "</CdtTrfTxInf>", "Routing/IntrmyAgt1/FinInstnId/BICFI=CCCCITMM", "pays"),
        (PAYMENT, "</CdtTrfTxInf>", "Purp/Cd=RENT", "pays"),
        (PAYMENT, "</CdtTrfTxInf>", "IntrmyAgt1/FinInstnId/BICFI=CCCCITMM", "AG03"),
        (PAYMENT, "</GrpHdr>", "InstdAgt/FinInstnId/BICFI=CCCCITMM", "AG03"),
        (PAYMENT, "</PmtId>", "TxId=7", "AG03"),
        (ANSWER, "</TxInfAndSts>", "Note=7", "pays"),
        (&ANSWER.replace("<TxSts>ACCP</TxSts>", ""), "</TxInfAndSts>", "TxSts=ACCP", "AG03"),
    ] {
        assert_eq!(verdicts(&sample.replace(place, &(private(words) + place))), [expected], "{words}");
    }
    assert_eq!(verdicts(&PAYMENT.replace("<CdtTrfTxInf>", "<CdtTrfTxInf xmlns='urn:bank'>")), ["AG03"]);
}
