//! ISO 20022 between two banks' adapters, of which the payee's has TLS and a token.

use std::thread::scope;

use switchyard_crypto::HashDomain;
use switchyard_harness::ports::Host;
use switchyard_types::{Outcome, Receipt, encode};

use super::access::{bearer, write_credentials};
use super::messages::*;
use super::service::{Adapter, Http};
use super::start_net;
use crate::fixture::Folder;
use crate::{OPENING, balance};

struct Banks<'a> {
    folder: &'a Folder,
    port: u16,
    adapters: [Option<Adapter>; 2],
    a: Http,
    b: Http,
}

impl<'a> Banks<'a> {
    fn start(folder: &'a Folder) -> Self {
        let (port, (certificate, tls)) =
            (Host::free_on_loopback(1).unwrap()[0].port, write_credentials(folder, "1"));
        std::fs::create_dir(folder.path("0")).unwrap();
        folder.write("0/adapter.toml", "instant_seconds = 600");
        folder.write(
            "1/adapter.toml",
            &format!("{tls}\ncallers = [{{ token_file = 'x.token', accounts = '1' }}]"),
        );
        let at_b = format!("adapter = 'https://localhost:{}', certificate = '../1/tls.pem'", port + 1);
        let directory = format!(
            "full_history = true
             banks = [{{ bic = 'AAAADEFF', accounts.EUR = 0, adapter = 'http://127.0.0.1:{port}' }},
             {{ bic = 'BBBBFRPPXXX', clearing_ids = ['USABA:0210'], accounts.EUR = 1, {at_b} }},
             {{ bic = 'CCCCITMM', accounts.EUR = 9, {at_b} }}]"
        );
        ["0", "1"].iter().for_each(|dir| folder.write(&format!("{dir}/directory.toml"), &directory));
        let adapters = [0, 1].map(|member| Self::adapter(folder, port, member));
        let b = adapters[1].trusting(certificate.der()).with("authorization", &bearer("x"));
        Self { folder, port, a: adapters[0].http.clone(), b, adapters: adapters.map(Some) }
    }

    fn adapter(folder: &Folder, port: u16, member: u16) -> Adapter {
        Adapter::start(folder.command(&format!(
            "adapter --member {member} --dir {member} --listen 127.0.0.1:{}",
            port + member
        )))
    }

    fn lose(&mut self, member: u16) {
        self.adapters[usize::from(member)] = None;
        std::fs::remove_dir_all(self.folder.path(format!("{member}/data"))).unwrap();
    }

    fn restart(&mut self, member: u16) {
        self.adapters[usize::from(member)] = Some(Self::adapter(self.folder, self.port, member));
    }

    /// Returns the inbox message that the payee has read, and both banks' reports.
    fn pay(&self, payment: &str, answer: &str) -> [String; 3] {
        let cursor = inbox_end(&self.b);
        scope(|scope| {
            let paying = scope.spawn(|| send(&self.a, payment));
            [next_inbox_message(&self.b, &cursor), send(&self.b, answer), paying.join().unwrap()]
        })
    }
}

fn inbox_end(bank: &Http) -> String {
    bank.get("/v1/iso20022/inbox").json(200)["cursor"].as_str().unwrap().into()
}

fn next_inbox_message(bank: &Http, cursor: &str) -> String {
    let page = bank.get(&format!("/v1/iso20022/inbox?after={cursor}&wait=60")).json(200);
    assert_eq!(page["letters"].as_array().unwrap().len(), 1);
    page["letters"][0]["message"].as_str().unwrap().into()
}

#[test]
fn an_instant_payment_is_accepted_rejected_timed_out_or_returned() {
    let net = start_net();
    let mut banks = Banks::start(&net.folder);
    it_is_accepted_once(&banks);
    a_payee_is_never_told_that_its_payment_is_unknown(&banks);
    it_is_rejected(&banks);
    it_is_returned_once(&banks);
    a_delivery_must_agree_with_its_receipt(&banks);
    an_old_version_pays_by_its_transaction_id(&banks);
    each_payment_of_a_message_has_its_own_status_and_reader(&banks);
    it_outlasts_the_loss_of_either_database(&mut banks);
    it_times_out(&mut banks);
    a_new_directory_changes_no_earlier_status(&mut banks);

    let statement = banks.b.get("/v1/iso20022/accounts/1/statement?since=2020-01-01").body;
    expect(&statement, r#"CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">10031.50<"#);
    assert_eq!(
        [0, 1, 9].map(|account| balance(&net.folder, account)),
        [OPENING - 4200, OPENING + 3150, OPENING + 1050]
    );
    let notified = banks.b.get("/v1/iso20022/accounts/1/notifications");
    assert_eq!([&statement, &notified.body].map(|text| text.matches("<Ntry>").count()), [5, 5]);
    let cursor = notified.head.lines().find_map(|line| line.strip_prefix("switchyard-cursor: ")).unwrap();
    let path = format!("/v1/iso20022/accounts/1/notifications?after={cursor}");
    expect(&banks.b.get(&path).body, "</Acct></Ntfctn>");
    net.folder.run("transfer --from 2 --to 1 --amount 1").done();
    net.folder.run("transfer --from 2 --to 1 --amount 1 --reference </Ntry>& --tag 00000000-0000-0000-0000-000000000001").done();
    expect(&banks.b.get(&path).body, "<EndToEndId>&lt;/Ntry&gt;&amp;</EndToEndId><TxId>0000");
}

#[test]
fn money_moves_only_when_the_message_says_so() {
    let net = start_net();
    let banks = Banks::start(&net.folder);
    let adding =
        |message: String, more: &str| message.replace("</CdtTrfTxInf>", &format!("{more}</CdtTrfTxInf>"));
    let expiry = |seconds| {
        let time = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(seconds);
        format!("<XpryDtTm>{time}</XpryDtTm>")
    };
    let copy_of = |message: &str| {
        format!("<E><AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr>{}</E>", message.split_once("?>").unwrap().1)
    };
    // None of these uses the key up, so the cover can still pay under it.
    let cover = adding(message("009", 1), &expiry(3_600));
    let two_payees =
        "BBBBFRPP</BICFI><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>0210</MmbId></ClrSysMmbId>";
    for (unpaid, reason) in [
        (cover.replace("CLRG", "COVE"), "AG03"),
        (copy_of(&cover), "AG03"),
        (adding(message("009", 1), &expiry(-1)), "TM01"),
        (cover.replace("BBBBFRPP</BICFI>", &two_payees.replace("BBBBFRPP", "CCCCITMM")), "RC01"),
    ] {
        expect(&send(&banks.a, &unpaid), &rejected(reason));
    }
    assert_eq!(balance(&net.folder, 0), OPENING);
    let cover = cover.replace("BBBBFRPP</BICFI>", two_payees);
    expect(&send(&banks.a, &cover), "<TxSts>ACSC<");
    expect(&send(&banks.a, &copy_of(&cover)), REPEATED);
    let paid = OPENING - balance(&net.folder, 0);

    let return_of = |amount: u64| {
        let original = format!(
            "<OrgnlIntrBkSttlmAmt Ccy='EUR'>{}.{:02}</OrgnlIntrBkSttlmAmt>",
            amount / 100,
            amount % 100
        );
        message("004", 1).replace("-9a10-", "-9a19-").replace("<RtrdIntr", &(original + "<RtrdIntr"))
    };
    expect(&send(&banks.b, &return_of(paid + 1)), &rejected("AM09"));
    expect(&send(&banks.b, &return_of(paid)), "<TxSts>ACSC<");
    let before = balance(&net.folder, 1);

    // The adapter would hold it for ten minutes. An answer that contradicts itself leaves it to its own time limit.
    let group = "</GrpHdr><OrgnlGrpInfAndSts><GrpSts>RJCT</GrpSts></OrgnlGrpInfAndSts>";
    let [_, answered, result] =
        banks.pay(&adding(message("008", 2), &expiry(8)), &message("002", 2).replace("</GrpHdr>", group));
    expect(&answered, "GrpSts is RJCT");
    expect(&result, &rejected("AB05"));
    assert_eq!(balance(&net.folder, 1), before);
}

#[test]
fn a_delivered_message_outlasts_the_loss_of_the_database() {
    let net = start_net();
    let mut banks = Banks::start(&net.folder);
    let rename = |from, to| std::fs::rename(net.folder.path(from), net.folder.path(to)).unwrap();
    let return_of = |number| message("004", number).replace("-9a10-", "-9a19-");
    let deliver = |bank: &Http, message: &str| {
        let mut replies = std::iter::repeat_with(|| send(bank, message));
        expect(&replies.find(|reply| !reply.contains("undelivered")).unwrap(), "<TxSts>ACSC<");
    };
    deliver(&banks.a, &message("009", 1));
    let first_cursor = inbox_end(&banks.b);
    // A standby takes over with no data, and the payer has only what is on its disk.
    banks.adapters = [None, None];
    rename("1/data", "1/first");
    banks.restart(1);
    banks.restart(0);
    expect(&next_inbox_message(&banks.b, "0"), "FUNDING-1");

    // The first comes back, as a backup would. It gets only the message that has gone to the standby.
    deliver(&banks.a, &message("009", 2).replace("FUNDING-1", "SECOND"));
    deliver(&banks.b, &return_of(1));
    let cursor = inbox_end(&banks.b);
    banks.lose(1);
    rename("1/first", "1/data");
    banks.restart(1);
    expect(&next_inbox_message(&banks.b, &first_cursor), "SECOND");
    // The standby's cursor does not show that the bank has read the first adapter's inbox message.
    let inbox_messages =
        |cursor| banks.b.get(&format!("/v1/iso20022/inbox?after={cursor}")).json(200)["letters"].take();
    assert_eq!(
        (inbox_messages(&*cursor), inbox_messages("0").as_array().unwrap().len()),
        (inbox_messages("0"), 2)
    );

    // The sender has lost its copy of the first return, which does not hold up the second. A repeat brings that one too.
    deliver(&banks.b, &return_of(2).replace("R-1", "R-2"));
    banks.lose(0);
    banks.restart(0);
    expect(&next_inbox_message(&banks.a, "0"), "<RtrId>R-2<");
    let cursor = inbox_end(&banks.a);
    deliver(&banks.b, &return_of(1));
    expect(&next_inbox_message(&banks.a, &cursor), "<RtrId>R-1<");
    assert_eq!(balance(&net.folder, 1), OPENING);
}

#[test]
fn a_message_that_the_payers_standby_lacks_comes_once_its_first_adapter_is_back() {
    let net = start_net();
    let mut banks = Banks::start(&net.folder);
    let rename = |from, to| std::fs::rename(net.folder.path(from), net.folder.path(to)).unwrap();
    while send(&banks.a, &message("009", 1)).contains("undelivered") {}
    banks.adapters[0] = None;
    rename("0/data", "0/first");
    banks.restart(0);
    while send(&banks.a, &message("009", 2).replace("FUNDING-1", "SECOND")).contains("undelivered") {}
    // The payee asks for both at once, and the standby has only the second.
    banks.lose(1);
    banks.restart(1);
    expect(&next_inbox_message(&banks.b, "0"), "SECOND");
    let cursor = inbox_end(&banks.b);
    banks.lose(0);
    rename("0/first", "0/data");
    banks.restart(0);
    expect(&next_inbox_message(&banks.b, &cursor), "FUNDING-1");
}

fn it_is_accepted_once(banks: &Banks) {
    let [inbox_message, payee, payer] = banks.pay(&message("008", 1), &message("002", 1));
    expect(&inbox_message, "<Nm>Bäckerei &amp; Café</Nm>");
    expect(&payee, "<TxSts>ACSC</TxSts><OrgnlTxRef>");
    expect(&payer, SETTLED);
    expect(&send(&banks.a, &message("008", 1)), REPEATED);
    expect(&send(&banks.b, &message("002", 1)), REPEATED);
    for (amount, reply) in [("10.5", REPEATED), ("9000", "</OrgnlUETR><StsRsnInf><Rsn><Cd>AM09<")] {
        let named =
            format!("</TxSts><OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt></OrgnlTxRef>");
        expect(&send(&banks.b, &message("002", 1).replace("</TxSts>", &named)), reply);
    }
    expect(&send(&banks.b, &message("002", 1).replace("ACCP", "RJCT")), "<TxSts>ACSC<");
    expect(&send(&banks.a, &message("008", 1).replace("Flour Mill", "Another")), &rejected("AM05"));
    expect(&send(&banks.a, &message("028", 1)), SETTLED);
    let payer = "<OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef></TxInf>";
    expect(&send(&banks.b, &message("028", 1).replace("</TxInf>", payer)), SETTLED);
    expect(&send(&banks.a, &message("028", 99)), "</OrgnlUETR><StsRsnInf><Rsn><Cd>NOOR<");
}

fn agent(role: &str, bic: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>")
}

fn a_payee_is_never_told_that_its_payment_is_unknown(Banks { a, b, .. }: &Banks) {
    let ask = |whom| {
        let agents = agent("InstgAgt", "BBBBFRPP") + &agent("InstdAgt", whom);
        send(b, &message("028", 1).replace("</GrpHdr>", &(agents + "</GrpHdr>")))
    };
    // It may mean a payment of its own to that bank, such as the next leg of the chain, which it has not made.
    expect(&ask("AAAADEFF"), "</OrgnlUETR><StsRsnInf><Rsn><Cd>CH21<");
    expect(&ask("CCCCITMM"), "</OrgnlUETR><StsRsnInf><Rsn><Cd>CH21<");
    expect(&send(b, &message("028", 1)), "</OrgnlUETR><StsRsnInf><Rsn><Cd>CH21<");
    let by_id = message("028", 1).replace("UETR", "TxId").replace("5b0e7c1a-", "");
    let by_id = by_id.replace("</GrpHdr>", &(agent("InstgAgt", "AAAADEFF") + "</GrpHdr>"));
    expect(&send(a, &by_id), "</OrgnlTxId><StsRsnInf><Rsn><Cd>CH21<");
}

fn it_is_rejected(banks: &Banks) {
    let refusal = message("002", 2)
        .replace("ACCP</TxSts>", "RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>");
    banks.pay(&message("008", 2), &refusal)[1..].iter().for_each(|report| expect(report, &rejected("AC04")));
    let group = "</GrpHdr><OrgnlGrpInfAndSts><GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC01</Cd></Rsn></StsRsnInf></OrgnlGrpInfAndSts>";
    let refusal = message("002", 9).replace("<TxSts>ACCP</TxSts>", "").replace("</GrpHdr>", group);
    expect(&banks.pay(&message("008", 9), &refusal)[2], &rejected("AC01"));
    let cases = [
        ("10.50", "10.505", "CH20"),
        ("10.50", "0", "AM01"),
        ("10.50", "99999", "AM04"),
        ("EUR", "USD", "AM03"),
        ("BBBBFRPP", "ZZZZFRPP", "RC01"),
        ("AAAADEFF", "CCCCITMM", "AG01"),
        ("<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>", "DT01"),
    ];
    for ((from, to, reason), number) in cases.into_iter().zip(20..) {
        expect(&send(&banks.a, &message("008", number).replace(from, to)), &rejected(reason));
    }
    expect(&send(&banks.a, "<nonsense"), "</OrgnlMsgNmId><StsRsnInf><Rsn><Cd>FF01<");

    // The payee's adapter rejects this one itself, or its bank's answer could mean either hold.
    let tag = "--tag 5b0e7c1a-3d42-4f6e-9a10-000000000030";
    banks.folder.run(&format!("hold place --from 2 --to 1 --amount 1 --expires-in 600 {tag}")).done();
    banks.b.follow(&mut "0".into());
    expect(&send(&banks.a, &message("008", 30)), &rejected("AM05"));
}

fn a_delivery_must_agree_with_its_receipt(Banks { folder, b, .. }: &Banks) {
    let (inbox, salt) = (b.get("/v1/iso20022/inbox").json(200), HashDomain::new(""));
    let text = inbox["letters"][0]["message"].as_str().unwrap().replace("000000000001", "000000000040");
    let contents = &text[text.find("<CdtTrfTxInf>").unwrap()..text.find("</FIToFI").unwrap()];
    let digest = salt.hash_value(&("AAAADEFF", "BBBBFRPP", contents));
    let identity = format!("--reference INV-17 --tag 5b0e7c1a-3d42-4f6e-9a10-000000000040 --digest {digest}");
    let placed =
        folder.run(&format!("hold place --from 0 --to 1 --amount 1 --expires-in 600 {identity}")).done();
    let file = b.get(&format!("/v1/receipts/{}/{}", placed["height"], placed["index"])).json(200);
    let receipt: Receipt =
        borsh::from_slice(&hex::decode(file["receipt"].as_str().unwrap()).unwrap()).unwrap();
    let mut altered = receipt.clone();
    altered.inclusion.entry.outcomes[0] = Outcome::Settled;
    for (receipt, text, error, status) in [
        (&altered, &text, "receipt is not valid", "held"),
        (&receipt, &text.replace("10.50", "0.01"), "another message", "held"),
        (&receipt, &text, "another amount", "rejected"),
    ] {
        let (peer, delivery) =
            (b.with("content-type", "application/octet-stream"), encode(&(0u8, receipt, [0u8; 32], text)));
        let reply = peer.call("POST", "/v1/peer/deliveries", &delivery).unwrap();
        assert!(reply.body.contains(error), "{reply:?}");
        assert_eq!(
            b.get(&format!("/v1/holds/{}", placed["hold"].as_str().unwrap())).json(200)["status"],
            status
        );
    }
    assert_eq!(inbox["cursor"], inbox_end(b));
}

fn it_is_returned_once(Banks { a, b, .. }: &Banks) {
    expect(&send(b, &message("004", 1).replace("10.50", "31.50")), &rejected("AM09"));
    expect(&send(b, &message("004", 2)), &rejected("NOOR"));
    expect(&send(b, &message("004", 1)), SETTLED);
    expect(&send(b, &message("004", 1)), REPEATED);
    expect(&send(b, &message("004", 1).replace("R-1", "R-2")), &rejected("AM09"));
    expect(&next_inbox_message(a, "0"), "<RtrRsnInf><Rsn><Cd>FOCR<");
    let about =
        "<OrgnlGrpInf><OrgnlMsgId>M-4</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf>";
    let enquiry =
        message("028", 1).replace("<OrgnlUETR>", &format!("{about}<OrgnlTxId>R-1</OrgnlTxId><OrgnlUETR>"));
    expect(&send(b, &enquiry), SETTLED);
    expect(&send(a, &enquiry.replace("</GrpHdr>", &(agent("InstgAgt", "BBBBFRPP") + "</GrpHdr>"))), SETTLED);
}

fn an_old_version_pays_by_its_transaction_id(banks: &Banks) {
    let old = |kind| message(kind, 3).replace("UETR", "TxId").replace("5b0e7c1a-", "");
    let payer = "<InstdAgt><FinInstnId><BIC>AAAADEFFXXX</BIC></FinInstnId></InstdAgt></GrpHdr>";
    let member = "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>0210</MmbId></ClrSysMmbId>";
    let payment = old("008")
        .replace("<BICFI>BBBBFRPP</BICFI>", member)
        .replace("BICFI", "BIC")
        .replace("001.08", "001.02");
    expect(&banks.pay(&payment, &old("002").replace("</GrpHdr>", payer))[2], SETTLED);
    expect(&send(&banks.a, &payment), REPEATED);
}

fn each_payment_of_a_message_has_its_own_status_and_reader(Banks { a, b, .. }: &Banks) {
    let transaction = |number, payee| {
        let whole = message("009", number).replace("BBBBFRPP", payee);
        whole[whole.find("<CdtTrfTxInf>").unwrap()..whole.find("</FICdtTrf>").unwrap()].to_string()
    };
    let others = format!("{}{}</FICdtTrf>", transaction(5, "CCCCITMM"), transaction(6, "ZZZZFRPP"));
    let three = message("009", 4)
        .replace("</FICdtTrf>", &others)
        .replace("1</NbOfTxs>", "3</NbOfTxs><CtrlSum>31.5</CtrlSum>");
    expect(&send(a, &three.replace("31.5", "31")), "</OrgnlMsgNmId><StsRsnInf><Rsn><Cd>AM10<");
    let (cursor, report) = (inbox_end(b), send(a, &three));
    expect(&report, "<GrpSts>PART<");
    assert_eq!(report.matches(SETTLED).count(), 2);
    let inbox_message = next_inbox_message(b, &cursor);
    expect(&inbox_message, "<NbOfTxs>1</NbOfTxs><SttlmInf>");
    assert!(!inbox_message.contains("CCCC"));
    let with_twins = send(a, &three.replace("005<", "004<"));
    [REPEATED, &rejected("AM05")].iter().for_each(|status| expect(&with_twins, status));
}

fn it_outlasts_the_loss_of_either_database(banks: &mut Banks) {
    let (cursor, a) = (inbox_end(&banks.b), banks.a.clone());
    banks.lose(1);
    scope(|scope| {
        scope.spawn(|| send(&a, &message("008", 7)));
        while !send(&a, &message("028", 7)).contains("PDNG") {}
        banks.lose(0);
    });
    banks.restart(0);
    scope(|scope| {
        let paying = scope.spawn(|| send(&a, &message("008", 7)));
        expect(&send(&a, &message("028", 7)), "<TxSts>PDNG<");
        banks.restart(1);
        next_inbox_message(&banks.b, &cursor);
        banks.lose(1);
        banks.restart(1);
        expect(&send(&banks.b, &message("002", 7)), "<TxSts>ACSC<");
        expect(&paying.join().unwrap(), REPEATED);
    });
    expect(&send(&a, &message("008", 1)), REPEATED);
    expect(&send(&banks.b, &message("004", 1)), REPEATED);
}

fn it_times_out(banks: &mut Banks) {
    banks.folder.write("0/adapter.toml", "instant_seconds = 4");
    banks.lose(0);
    banks.restart(0);
    expect(&send(&banks.a, &message("008", 8)), &rejected("AB05"));
    expect(&send(&banks.b, &message("002", 8)), &rejected("AB05"));
}

fn a_new_directory_changes_no_earlier_status(banks: &mut Banks) {
    banks.folder.write("0/directory.toml", "");
    banks.lose(0);
    banks.restart(0);
    expect(&send(&banks.a, &message("008", 1)), REPEATED);
}
