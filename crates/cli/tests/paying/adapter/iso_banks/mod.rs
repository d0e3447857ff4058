//! Three banks with euros and dollars, each behind a load balancer, and small messages for them.

mod clerk;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread::{JoinHandle, spawn};

use serde_json::Value;

use self::clerk::Clerk;
use super::messages::send;
use super::service::{Adapter, Http};
use crate::fixture::Folder;

pub const A: &str = "AAAADEFF";
pub const B: &str = "BBBBFRPP";
pub const C: &str = "CCCCITMM";

/// It passes each new connection on to the adapter that was started last, and leaves the open ones alone.
struct Balancer {
    address: String,
    target: Arc<Mutex<String>>,
    /// All that it has passed on, either way.
    traffic: Arc<Mutex<Vec<u8>>>,
}

impl Balancer {
    fn start() -> Self {
        let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<String>>::default());
        let (address, traffic) =
            (listener.local_addr().unwrap().to_string(), Arc::<Mutex<Vec<u8>>>::default());
        let balancer = Self { address, target: target.clone(), traffic: traffic.clone() };
        spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&*target.lock().unwrap()) else { continue };
                for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
                {
                    let (traffic, mut bytes) = (traffic.clone(), [0; 8192]);
                    spawn(move || {
                        while let Ok(count @ 1..) = from.read(&mut bytes) {
                            traffic.lock().unwrap().extend(&bytes[..count]);
                            if to.write_all(&bytes[..count]).is_err() {
                                break;
                            }
                        }
                        to.shutdown(Shutdown::Both).ok();
                    });
                }
            }
        });
        balancer
    }
}

pub struct Banks {
    balancers: [Balancer; 3],
    /// Adapters get these entries as they start, with the histories that the `clerk` adds.
    pub directory: String,
    clerk: Mutex<Clerk>,
    pub instant_seconds: u16,
}

impl Banks {
    pub fn new() -> Self {
        let mut banks = Self {
            balancers: [(); 3].map(|()| Balancer::start()),
            directory: String::new(),
            clerk: Mutex::default(),
            instant_seconds: 600,
        };
        banks.directory = [A, B, C].iter().zip(0..).map(|(bic, member)| banks.entry(bic, member)).collect();
        banks
    }

    /// Gives a bank a new BIC.
    pub fn rename(&mut self, old: &str, new: &str) {
        self.directory = self.directory.replace(&format!("'{old}'"), &format!("'{new}'"));
        self.clerk.lock().unwrap().replaced.push((old.into(), new.into()));
    }

    /// The next directories lack all that the earlier ones had.
    pub fn forget(&mut self) {
        self.clerk = Mutex::default();
    }

    /// The text of `directory.toml`.
    pub fn stated(&self) -> String {
        self.clerk.lock().unwrap().state(&self.directory)
    }

    /// Whether another adapter has sent this `text` to the member's.
    pub fn has_carried(&self, member: usize, text: &str) -> bool {
        String::from_utf8_lossy(&self.balancers[member].traffic.lock().unwrap()).contains(text)
    }

    pub fn entry(&self, bic: &str, member: usize) -> String {
        let (dollars, address) = (member + 4, &self.balancers[member].address);
        format!(
            "[[banks]]\nbic = '{bic}'\naccounts = {{ EUR = {member}, USD = {dollars} }}\nadapter = 'http://{address}'\n"
        )
    }

    /// That of a bank which has only this `account` in euros.
    pub fn entry_with(&self, bic: &str, account: u32) -> String {
        let address = &self.balancers[account as usize % 4].address;
        format!("[[banks]]\nbic = '{bic}'\naccounts.EUR = {account}\nadapter = 'http://{address}'\n")
    }

    pub fn start(&self, folder: &Folder, member: usize, dir: &str) -> Adapter {
        self.start_by(|line| folder.command(line), folder, member, dir)
    }

    pub fn start_by(
        &self,
        command: impl Fn(&str) -> Command,
        folder: &Folder,
        member: usize,
        dir: &str,
    ) -> Adapter {
        let adapter = self.launch(command, folder, member, dir);
        adapter.accept_any_rollback();
        await_status(&adapter, 200);
        adapter
    }

    /// It does not wait until the adapter is ready.
    pub fn launch(
        &self,
        command: impl Fn(&str) -> Command,
        folder: &Folder,
        member: usize,
        dir: &str,
    ) -> Adapter {
        let adapter = self.launch_unlisted(command, folder, member, dir);
        self.lead_to(member, &adapter);
        adapter
    }

    pub fn lead_to(&self, member: usize, adapter: &Http) {
        adapter.address.clone_into(&mut self.balancers[member].target.lock().unwrap());
    }

    /// The bank's address does not lead to it.
    pub fn launch_unlisted(
        &self,
        command: impl Fn(&str) -> Command,
        folder: &Folder,
        member: usize,
        dir: &str,
    ) -> Adapter {
        std::fs::create_dir_all(folder.path(dir)).unwrap();
        folder.write(&format!("{dir}/directory.toml"), &self.stated());
        folder.write(&format!("{dir}/adapter.toml"), &format!("instant_seconds = {}", self.instant_seconds));
        let line = format!("adapter --member {member} --dir {dir} --listen 127.0.0.1:0 --timeout 100");
        Adapter::start(command(&line))
    }
}

pub fn await_status(bank: &Http, status: u16) {
    let has_it = |_| {
        std::thread::sleep(std::time::Duration::from_millis(20));
        bank.get("/v1/status").status == status
    };
    assert!((0..5000).any(has_it), "the adapter's status never became {status}");
}

pub fn element(path: &str, contents: &str) -> String {
    path.rsplit('/').fold(contents.into(), |inner, name| format!("<{name}>{inner}</{name}>"))
}

pub fn agent(role: &str, bic: &str) -> String {
    element(&format!("{role}/FinInstnId/BICFI"), bic)
}

pub fn agents(sender: &str, receiver: &str) -> String {
    agent("InstgAgt", sender) + &agent("InstdAgt", receiver)
}

/// Names a bank by its clearing `id`, which `message` has in the place of a BIC.
pub fn by_clearing_id(message: &str, id: &str) -> String {
    message.replace(&element("BICFI", id), &element("ClrSysMmbId/MmbId", id))
}

pub fn uetr(number: u32) -> String {
    element("UETR", &format!("5b0e7c1a-3d42-4f6e-9a10-{number:012}"))
}

/// The same `ids`, as a later message gives them.
pub fn original(ids: &str) -> String {
    ids.replace('<', "<Orgnl").replace("<Orgnl/", "</Orgnl")
}

pub fn about(message_id: &str, kind: &str) -> String {
    let name = element("OrgnlMsgNmId", &format!("pacs.{kind}.001.08"));
    element("OrgnlGrpInf", &(element("OrgnlMsgId", message_id) + &name))
}

fn document(root: &str, body: &str) -> String {
    element(
        &format!("Document/{root}"),
        &format!("<GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>{body}"),
    )
}

/// Of five euros, with the `MsgId` M.
pub fn pacs_009(payer: &str, payee: &str, ids: &str) -> String {
    let terms = format!("<PmtId>{ids}</PmtId><IntrBkSttlmAmt Ccy='EUR'>5.00</IntrBkSttlmAmt>");
    document("FICdtTrf", &element("CdtTrfTxInf", &(terms + &agents(payer, payee))))
}

pub fn pacs_008(payer: &str, payee: &str, ids: &str) -> String {
    pacs_009(payer, payee, ids).replace("FICdtTrf", "FIToFICstmrCdtTrf")
}

/// Of one euro.
pub fn pacs_004(payer: &str, payee: &str, ids: &str) -> String {
    let terms = format!("{ids}<RtrdIntrBkSttlmAmt Ccy='EUR'>1.00</RtrdIntrBkSttlmAmt>");
    document("PmtRtr", &element("TxInf", &(terms + &agents(payer, payee))))
}

pub fn pacs_028(parts: &[&str]) -> String {
    document("FIToFIPmtStsReq", &element("TxInf", &parts.concat()))
}

pub fn pacs_002(status: &str, parts: &[&str]) -> String {
    document("FIToFIPmtStsRpt", &element("TxInfAndSts", &(parts.concat() + &element("TxSts", status))))
}

pub fn inbox(bank: &Http, query: &str) -> Value {
    bank.get(&format!("/v1/iso20022/inbox?{query}")).json(200)
}

/// Reads on from the `cursor` until a message has this `part`.
#[track_caller]
pub fn await_inbox_message(bank: &Http, cursor: &mut String, part: &str) -> Value {
    loop {
        let page = inbox(bank, &format!("after={cursor}&wait=60"));
        let inbox_messages = page["letters"].as_array().unwrap();
        assert!(!inbox_messages.is_empty(), "no message with {part} has come");
        *cursor = page["cursor"].as_str().unwrap().into();
        if let Some(inbox_message) =
            inbox_messages.iter().find(|its| its["message"].as_str().unwrap().contains(part))
        {
            return inbox_message.clone();
        }
    }
}

/// Sends a pacs.008, and waits for its message. The thread gives the payer's report.
pub fn hold(payer: &Http, payee: &Http, message: String) -> JoinHandle<String> {
    let (payer, mut cursor) = (payer.clone(), inbox(payee, "after=now")["cursor"].as_str().unwrap().into());
    let paying = spawn(move || send(&payer, &message));
    await_inbox_message(payee, &mut cursor, "FIToFICstmrCdtTrf");
    paying
}
