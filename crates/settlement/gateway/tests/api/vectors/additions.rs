//! What version 5 adds: the registry, institutions' rows, a hold's labels, a rollback, and shorter proofs. Version 6 adds a
//! release's salt.

use std::time::Duration;

use serde_json::{Value, from_value, json};
use switchyard_api::OutcomesDigest;
use switchyard_replica::Settings;
use switchyard_types::*;

use super::write::{approved, hex_of};
use super::{bytes, cases, decode, genesis_in, proves, vectors};
use crate::chain::*;

/// Member 0 is its sponsor, and the overseer.
const BANK: InstitutionId = InstitutionId(1);
const MEMBER: ValidatorId = ValidatorId(0);
const SETTLING: AccountId = AccountId(4);
const BALANCES: [AccountId; 3] = [SETTLING, AccountId(5), AccountId(70)];
const JOINED: [u32; 3] = [1, 2, 5];
const FOLDERS: [&str; 2] = ["5", "6"];

struct Story {
    chain: Chain,
    blocks: Vec<Value>,
}

pub fn make(genesis: &Genesis) -> Value {
    let mut story = Story { chain: Chain::founded(genesis.clone(), Settings::default()), blocks: Vec::new() };
    story.enrol();
    let (hold, joint) = (story.let_a_hold_expire(), story.pay_together());
    let balances = story.balances();
    let decision = story.accept_a_rollback();
    json!({"blocks": story.blocks, "hold": hold, "joint": joint, "balances": balances, "decision": decision})
}

impl Story {
    /// Makes one block, whose first entry must succeed.
    fn settle(&mut self, about: &str, submissions: &[Submission]) -> Block {
        let epochs = &self.chain.epochs;
        let handoffs = epochs.handoffs().between(EpochNumber(1), epochs.current().epoch).to_vec();
        let batches = Vec::from_iter((!submissions.is_empty()).then(|| batch(submissions)));
        let commit = self.chain.commit(vec![batches]);
        let block = commit.steps[0].blocks().remove(0);
        let (height, entry) = (block.header.height, block.entries.first().expect(about).clone());
        assert!(entry.outcomes[0].is_success(), "{about}: {:?}", entry.outcomes);
        let inclusion = Inclusion { height, position: 0, entry, path: block.tree().path(0) };
        let receipt = Receipt { handoffs, finality: commit.finality(height).unwrap(), inclusion };
        let any = self.chain.replica.reader.ledger().read();
        let ledger = any.holding(height).unwrap();
        let registry = ledger.registry_at(height).unwrap();
        let rows = block.header.rows().map(|mark| {
            let (has_rows, mut rows) = (registry.with_rows_at(height), BlockRows::default());
            let owner = |account| ledger.institution_of(account).filter(|its| has_rows[usize::from(its.0)]);
            block.entries.iter().for_each(|its| rows.push(&its.submission, its.index, &its.outcomes, owner));
            let tree = rows.into_tree(mark.institutions);
            let (rows, proof) = tree.rows_of(BANK);
            json!({"rows": hex::encode(rows), "proof": hex_of(&proof)})
        });
        let pages = (0..registry.page_digests().len()).map(|number| hex::encode(registry.page(number)));
        self.blocks.push(json!({
            "about": about,
            "commit": hex_of(&*commit),
            "receipt": hex_of(&receipt),
            "proves": proves(&self.chain.genesis, &encode(&receipt)).unwrap(),
            "registry": pages.collect::<Vec<_>>(),
            "rows": rows,
        }));
        block
    }

    fn order(&mut self, about: &str, order: impl Into<MemberOrder>) {
        let submission = self.chain.order(order.into());
        self.settle(about, &[submission]);
    }

    fn carry(&mut self, about: &str, change: RegistryChange) {
        let motion = RegistryMotion { number: self.chain.tip().motions, change };
        self.order(about, RegistryOrder::Move(*approved(&self.chain, motion)));
    }

    fn enrol(&mut self) {
        let names = |bics: &[&str]| BankNames {
            bics: bics.iter().map(|bic| bic.to_string()).collect(),
            clearing_ids: vec![format!("USABA:{}", &bics[0][..4])],
        };
        let (institution, member) = (BANK, MEMBER);
        self.carry("a motion names the overseer", RegistryChange::Overseer { member: Some(member) });
        self.order("a bank is enrolled", RegistryOrder::Enrol { member, names: names(&["AAAADEFFXXX"]) });
        self.order("another is enrolled", RegistryOrder::Enrol { member, names: names(&["BBBBFRPPXXX"]) });
        self.order(
            "it adopts an account",
            RegistryOrder::Adopt { institution, runs: vec![(AccountId(8), 1)] },
        );
        let post = InstitutionPost {
            accounts: vec![SETTLING],
            adapter: Some("https://bank.example".into()),
            adapter_certificates: Some(vec![Digest([1; 32])]),
            client_certificates: Some(vec![Digest([2; 32])]),
        };
        self.order("a post opens its record", RegistryOrder::Post { institution, post });
        let names = names(&["AAAADEFFXXX", "NNNNDEFFXXX"]);
        self.order("it gets a new BIC", RegistryOrder::Name { institution, names });
        let (key, currency) = (account_key(1_000).public_key(), CurrencyId(0));
        self.order(
            "it opens accounts",
            RegistryOrder::OpenAccounts { institution, member, key, currency, count: 2 },
        );
        let restriction = Restriction { debits: true, credits: false };
        let targets = [
            ("an account is restricted", Target::Account(AccountId(9))),
            ("a member is restricted", Target::Member(ValidatorId(3))),
            ("an institution is restricted", Target::Institution(InstitutionId(2))),
        ];
        for (about, target) in targets {
            self.order(about, RegistryOrder::Restrict { target, restriction });
        }
        for (about, order) in
            [("it signs off", AccountOrder::SIGN_OFF), ("it signs on", AccountOrder::SIGN_ON)]
        {
            let submission = self.chain.act(None, Action::Account { account: SETTLING, order });
            self.settle(about, &[submission]);
        }
        let (account, first_key) = (AccountId(12), account_key(12).public_key());
        self.order("an account gives up its key", MemberOrder::RekeyAccount { account, key });
        self.order("the key returns", MemberOrder::RekeyAccount { account, key: first_key });
        self.carry(
            "it gets another sponsor",
            RegistryChange::Sponsor { institution, member: ValidatorId(1) },
        );
    }

    fn let_a_hold_expire(&mut self) -> Value {
        let until = self.chain.now + Duration::from_secs(10);
        let transfer = Transfer { reference: "invoice 17".into(), ..transfer(5, SETTLING.0, 30) };
        let mut line = Line::new(Operation::Hold { until }, transfer);
        (line.detail.tag, line.detail.digest) = (Some([0xab; 16]), Some(Digest([0xcd; 32])));
        let placing = self.chain.act(None, Action::Lines(vec![line]));
        let id = placing.content.record_ids()[0].unwrap();
        let height = self.settle("a hold with labels", &[placing]).header.height;
        let any = self.chain.replica.reader.ledger().read();
        let ledger = any.holding(height).unwrap();
        let (record, labels) = (ledger.hold(&id, height), ledger.hold_labels(&id, height));
        let (record, labels) = (hex_of(&record.unwrap().unwrap().1), hex_of(&labels.unwrap().unwrap()));
        drop(any);
        self.chain.now = until;
        self.settle("its release has those labels", &[]);
        json!({"height": height, "id": id, "proof": record, "labels_proof": labels})
    }

    fn pay_together(&mut self) -> Value {
        let payments = [1, 2, 4, 5, 6, 8, 10].map(|from| self.chain.pay(from, 70, from.into()));
        let block = self.settle("seven payments, of which two are the bank's", &payments);
        let (tree, mut joiner, mut digest) = (block.tree(), PathJoiner::default(), OutcomesDigest::default());
        for position in JOINED {
            joiner.push(position, &Vec::from_iter(tree.path(position).iter().map(|node| node.0)));
            let Entry { submission: Submission { content, .. }, outcomes, .. } =
                &block.entries[position as usize];
            digest.add(&encode(&(content.scope(), content.id)), 1, &encode(&outcomes[0]));
        }
        let (height, digest) = (block.header.height, hex::encode(digest.finish()));
        json!({"height": height, "positions": JOINED, "path": joiner.finish(), "outcomes_digest": digest})
    }

    fn balances(&self) -> Value {
        let (height, any) = (self.chain.tip().height, self.chain.replica.reader.ledger().read());
        let ledger = any.holding(height).unwrap();
        let leaves =
            BALANCES.map(|account| (account, ledger.prove_balance(account, height).unwrap().unwrap()));
        let proof = AccountsProof::of_balances(ledger.currencies(height).unwrap().summary, leaves);
        let balances = BALANCES.map(|account| ledger.account(account).unwrap().balance);
        json!({"height": height, "accounts": BALANCES, "balances": balances, "proof": hex_of(&proof)})
    }

    fn accept_a_rollback(&mut self) -> Value {
        let (certified, last) = (self.chain.tip(), self.chain.pay(1, 2, 3));
        self.settle("a block that the loss lists as only sealed", &[last]);
        let mut decision = Decision { accepts_loss: true, ..self.chain.draft() };
        let orders = [
            StandingOrder::Dismiss { currency: CurrencyId(0), successor: AccountId(102) },
            StandingOrder::Oversee { overseer: Some(ValidatorId(2)) },
        ];
        let operator_keys = vec![(ValidatorId(3), account_key(1_001).public_key())];
        decision.undone = Undone {
            next_account: 103,
            version: Some(self.chain.genesis.format_version()),
            salvage: Salvage {
                operator_keys,
                orders: orders.map(|its| (MEMBER, its)).into(),
                ..Salvage::default()
            },
            sealed: Some(SealedBlocks::under(&decision.base, &certified, |_| None)),
            sole_holders: vec![ValidatorId(1)],
            kept_seats: vec![ValidatorId(2)],
            ..Undone::default()
        };
        let commit = self.chain.carry_out(&decision);
        self.order("after the loss, a member resumes", MemberOrder::RESUME);
        json!({"decision": decision, "bytes": hex_of(&decision), "commit": hex_of(&*commit)})
    }
}

/// The one block of each case, under its finality.
fn blocks<'a>(folder: &str, file: &'a Value) -> impl Iterator<Item = (&'a Value, Block, Verified<Finality>)> {
    cases(&file["blocks"]).iter().map(move |case| {
        let Receipt { handoffs, finality, .. } = decode(&case["receipt"]);
        let mut epochs = EpochChain::new(&genesis_in(folder));
        handoffs.iter().for_each(|handoff| epochs.extend(handoff).unwrap());
        (
            case,
            decode::<Commit>(&case["commit"]).steps[0].blocks().remove(0),
            finality.check(&epochs).unwrap(),
        )
    })
}

#[test]
fn each_block_proves_its_entries_its_registry_and_its_rows() {
    FOLDERS.into_iter().for_each(check_blocks);
}

fn check_blocks(folder: &str) {
    let mut rows = 0;
    for (case, block, finality) in blocks(folder, &vectors(&format!("{folder}/additions"))) {
        assert_eq!(proves(&genesis_in(folder), &bytes(&case["receipt"])).unwrap(), case["proves"]);
        let header = finality.header(block.header.height).unwrap();
        assert_eq!(block.tree().root(), header.entries_root);
        let pages = Vec::from_iter(cases(&case["registry"]).iter().map(bytes));
        assert_eq!(Registry::default().with_pages(&pages).unwrap().mark(), header.registry());
        if header.rows().is_some() {
            let (own, proof) = (bytes(&case["rows"]["rows"]), decode::<RowsProof>(&case["rows"]["proof"]));
            assert!(proof.proves(&own, BANK, header), "{}", case["about"]);
            rows += InstitutionRow::all_in(&own).unwrap().len();
        }
    }
    assert_eq!(rows, 7, "three notices, a hold, its release and two payments");
}

#[test]
fn the_shorter_proofs_and_those_of_labels_hold() {
    FOLDERS.into_iter().for_each(check_proofs);
}

fn check_proofs(folder: &str) {
    let file = vectors(&format!("{folder}/additions"));
    let block_of = |case: &Value| {
        blocks(folder, &file).find(|its| json!(its.1.header.height) == case["height"]).unwrap()
    };

    let (hold, (_, Block { header, entries }, _)) = (&file["hold"], block_of(&file["hold"]));
    let record = decode::<HoldProof>(&hold["proof"]);
    record.check(&decode(&hold["id"]), &header).unwrap();
    let LabelTail::Cell(cell) = record.label_tail() else { panic!("it has labels") };
    let labels = decode::<HoldProof>(&hold["labels_proof"]).check_labels(cell, &header).unwrap();
    assert_eq!(labels, HoldLabels::of(entries[0].submission.content.lines().next().unwrap()));

    let (case, (_, block, _)) = (&file["balances"], block_of(&file["balances"]));
    let balances = decode::<AccountsProof>(&case["proof"]).check_balances(&BALANCES, &block.header).unwrap();
    assert_eq!(json!(balances), case["balances"]);

    let ((_, block, finality), mut joint) = (block_of(&file["joint"]), JointInclusion::default());
    for position in JOINED {
        let entry = &block.entries[position as usize];
        joint.push(position, entry.clone(), &encode(&entry.submission));
    }
    let path: Vec<Digest> = from_value(file["joint"]["path"].clone()).unwrap();
    assert_eq!(joint.check(&finality, block.header.height, &path).unwrap().count(), JOINED.len());
}

#[test]
fn a_decision_gives_the_block_of_its_rollback() {
    FOLDERS.into_iter().for_each(check_decision);
}

fn check_decision(folder: &str) {
    let case = &vectors(&format!("{folder}/additions"))["decision"];
    let (decision, commit) = (decode::<Decision>(&case["bytes"]), decode::<Commit>(&case["commit"]));
    assert_eq!(from_value::<Decision>(case["decision"].clone()).unwrap(), decision);
    assert_eq!(decision.proposal(), commit.steps[0].proposal);
    let header = commit.handoff().unwrap().header;
    assert_eq!((header.sealed_blocks(), header.suspended().len()), (decision.undone.sealed, 4));
}
