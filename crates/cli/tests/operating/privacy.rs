//! What an institution's certificate can read, through validators and observers, and what it cannot.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::*;
use switchyard_client::{
    Client, Error, Feed, HoldAnswer, Holder, Job, LineProof, Network, Options, Proofs, Row,
};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::banks::*;
use crate::fixture::*;
use crate::given_up::Doomed;
use crate::observers::fixture::{Observer, await_that, forging, meddler};
use crate::suspension::lose;

/// It has account 5, and account 6 is its rival's.
const BANK: &str = "AAAADEFF";
const RIVAL: &str = "BBBBFRPP";
const NOWHERE: &str = "127.0.0.1:1";
const OPENING: u64 = 1_000_000_000_000;
const AMOUNT: u64 = 314_159_265_358;
const TAG: [u8; 16] = *b"a stranger's tag";
const REFERENCE: &str = "planted reference";

fn start() -> Net {
    let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    spec.test.opening_balance = OPENING;
    let mut net = with_tls(&spec);
    net.start_all();
    net.folder.run("overseer now --overseer 3").done();
    net
}

fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

fn planted(operation: Operation, to: u32) -> Line {
    let mut line = Line::new(operation, Transfer { reference: REFERENCE.into(), ..transfer(6, to, AMOUNT) });
    line.detail.tag = Some(TAG);
    line
}

/// A named submission of the rival's, which also pays the bank.
struct Planted {
    submission: Submission,
    height: u64,
    hold: HoldId,
}

impl Planted {
    async fn by(member: &Client) -> Self {
        let until = member.id_time() + Duration::from_secs(3600);
        let refused = Line {
            transfer: Transfer { amount: u64::MAX, ..planted(Operation::Pay, 5).transfer },
            ..planted(Operation::Pay, 5)
        };
        let lines = vec![
            transfer(6, 5, 7).into(),
            planted(Operation::Pay, 7),
            planted(Operation::Hold { until }, 4),
            refused,
        ];
        let (action, keys) = (Action::Lines(lines), member.network().genesis.test.unwrap());
        member.connect().await;
        let submission =
            member.sign(&keys.key(TestKey::Account(AccountId(6))), Some(Name::of_job("n", &action)), action);
        let height = member.submit(&submission, None).await.unwrap().height().0;
        Self { hold: submission.content.record_ids()[2].unwrap(), submission, height }
    }

    fn is_shown_in(reply: &[u8]) -> bool {
        let forms = |number: u64| {
            [encode(&number), number.encode_to_vec()[1..].to_vec(), number.to_string().into_bytes()]
        };
        let numbers = [AMOUNT, OPENING + AMOUNT, OPENING - 2 * AMOUNT - 7].into_iter().flat_map(forms);
        numbers.chain([TAG.to_vec(), REFERENCE.into()]).any(|secret| contains(reply, &secret))
    }

    /// The questions of one call that aim at it. A new call fails here until somebody has thought about it.
    fn questions(&self, call: &str) -> Vec<Call> {
        let Self { height, hold, .. } = *self;
        let (id, span) = (self.submission.content.id.0.to_vec(), self.span());
        let accounts = |accounts: &[u32], height, joint_proof| {
            let accounts = accounts.to_vec();
            Call::GetAccounts(AccountsRequest {
                accounts,
                height,
                joint_proof,
                with_missing: true,
                ..Default::default()
            })
        };
        let receipt = |account, lookup| {
            let scope = Some(receipt_request::Scope::Account(account));
            Call::GetReceipt(ReceiptRequest { scope, lookup: Some(lookup), ..Default::default() })
        };
        let outcomes = |account| {
            let (accounts, ids) = (vec![account], id.clone().into());
            Call::GetOutcomes(OutcomesRequest {
                accounts,
                ids,
                with_proofs: true,
                with_finalities: true,
                ..Default::default()
            })
        };
        match call {
            "Submit" => vec![Call::Submit(SubmitRequest {
                submission: encode(&self.submission).into(),
                known_epoch: 1,
            })],
            "GetAccounts" => vec![
                accounts(&[5], None, true),
                accounts(&[5], Some(height), false),
                accounts(&[5, 6, 7], None, false),
                Call::GetAccounts(AccountsRequest {
                    accounts: vec![5, 7],
                    balances_only: true,
                    ..Default::default()
                }),
            ],
            "GetBlock" => vec![Call::GetBlock(BlockRequest { height })],
            "GetReceipt" => {
                let lookups = [
                    receipt_request::Lookup::Id(id.clone().into()),
                    receipt_request::Lookup::Name("n".into()),
                ];
                lookups.into_iter().flat_map(|its| [receipt(5, its.clone()), receipt(6, its)]).collect()
            }
            "GetOutcomes" => vec![outcomes(5), outcomes(6)],
            "GetNames" => {
                let query = NameQuery {
                    scope: Some(name_query::Scope::Account(6)),
                    name: "n".into(),
                    ..Default::default()
                };
                vec![Call::GetNames(NamesRequest { queries: vec![query] })]
            }
            "GetHolds" => {
                let request = |ids: &[Digest]| HoldsRequest {
                    ids: ids.iter().flat_map(|its| its.0).collect(),
                    ..Default::default()
                };
                vec![
                    Call::GetHolds(request(&[hold, labels_id(hold)])),
                    Call::GetHolds(request(&[labels_id(hold)])),
                ]
            }
            "GetRows" => vec![Call::GetRows(RowsRequest {
                from_height: height,
                until_height: height,
                ..Default::default()
            })],
            "GetLine" => (0..5).map(|index| Call::GetLine(LineRequest { height, index })).collect(),
            "GetMovementsDigest" => vec![Call::GetMovementsDigest(Self::movements(span))],
            "GetMemberAccounts" => {
                vec![Call::GetMemberAccounts(MemberAccountsRequest { member: 2, first: 0, end: 100 })]
            }
            "GetCurrencies" => vec![Call::GetCurrencies(Default::default())],
            "GetRoster" => vec![Call::GetRoster(RosterRequest { registry: true, ..Default::default() })],
            "GetHandoffs" => {
                vec![Call::GetHandoffs(HandoffsRequest { orders_from: Some(0), ..Default::default() })]
            }
            "GetHeightAt" => vec![Call::GetHeightAt(Default::default())],
            "GetStatus" => vec![Call::GetStatus(Default::default())],
            "GetAncestry" => vec![Call::GetAncestry(Default::default())],
            // `Witness` carries all of the above, and `others` makes the rest.
            "Witness" | "SubmitStream" | "GetFreshness" | "GetOpenHolds" | "Recover" | "Fetch"
            | "FollowBlocks" | "FollowCommits" | "FollowMovements" => Vec::new(),
            _ => panic!(
                "give {call} a rule in the gateway's private/service.rs and in the manual, and try it here"
            ),
        }
    }

    fn span(&self) -> Span {
        Span { from_height: self.height, until_height: Some(self.height), ..Span::default() }
    }

    fn movements(span: Span) -> MovementsRequest {
        let holder = Some(movements_request::Holder::Account(5));
        MovementsRequest { span: Some(span), holder, with_proofs: true, ..Default::default() }
    }

    /// The calls in whose replies `source` shows it to this client.
    async fn leaks(&self, client: &Client, source: ValidatorId) -> Vec<&'static str> {
        let (mut api, mut replies) = (client.api(source).unwrap(), Vec::new());
        for name in calls() {
            for call in self.questions(name) {
                macro_rules! direct {
                    ($($kind:ident $method:ident)*) => {
                        match call.clone() {
                            $(Call::$kind(request) => bytes_of(api.$method(request).await),)*
                            Call::ForInstitution(_) => unreachable!(),
                        }
                    };
                }
                replies.push((name, direct!(
                    Submit submit GetAccounts get_accounts GetBlock get_block GetReceipt get_receipt GetOutcomes get_outcomes
                    GetNames get_names GetHolds get_holds GetRows get_rows GetLine get_line GetMovementsDigest get_movements_digest
                    GetMemberAccounts get_member_accounts GetCurrencies get_currencies GetRoster get_roster GetHandoffs get_handoffs
                    GetHeightAt get_height_at GetStatus get_status GetAncestry get_ancestry
                )));
                let encoded =
                    |call| Question { challenge: Default::default(), call: Some(call) }.encode_to_vec();
                let [bare, own, rivals] =
                    [call.clone(), call.clone().for_institution(BANK), call.for_institution(RIVAL)]
                        .map(encoded);
                for question in [[&bare[..], &own].concat(), [&own[..], &bare].concat(), bare, own, rivals] {
                    for validator in [None, Some(2)] {
                        let request = WitnessRequest { question: question.clone().into(), validator };
                        replies.push(("Witness", bytes_of(api.witness(request).await)));
                    }
                }
            }
        }
        let submissions = Submissions { submissions: vec![encode(&self.submission).into()] };
        replies.extend([
            ("SubmitStream", all_of(api.submit_stream(stream::iter([submissions])).await).await),
            ("FollowBlocks", all_of(api.follow_blocks(self.span()).await).await),
            ("FollowCommits", all_of(api.follow_commits(self.span()).await).await),
            ("FollowMovements", all_of(api.follow_movements(Self::movements(self.span())).await).await),
            (
                "GetOpenHolds",
                bytes_of(api.get_open_holds(OpenHoldsRequest { height: self.height, start: 0 }).await),
            ),
        ]);
        replies.retain(|(_, reply)| Self::is_shown_in(reply));
        std::collections::BTreeSet::from_iter(replies.into_iter().map(|(name, _)| name)).into_iter().collect()
    }
}

fn calls() -> impl Iterator<Item = &'static str> {
    let lines = include_str!("../../../api/proto/switchyard/v1/validator.proto").lines();
    lines.filter_map(|line| Some(line.trim().strip_prefix("rpc ")?.split_once('(')?.0))
}

fn bytes_of(reply: tonic::Result<tonic::Response<impl Message>>) -> Vec<u8> {
    reply.map_or_else(|status| format!("{status:?}").into_bytes(), |reply| reply.get_ref().encode_to_vec())
}

async fn all_of(reply: tonic::Result<tonic::Response<tonic::Streaming<impl Message>>>) -> Vec<u8> {
    match reply {
        Ok(stream) => stream.into_inner().map(|its| bytes_of(its.map(tonic::Response::new))).concat().await,
        Err(status) => format!("{status:?}").into_bytes(),
    }
}

fn cause<T>(reply: tonic::Result<T>) -> Option<Cause> {
    Some(Refusal::from_status(&reply.err()?)?.cause())
}

#[test]
fn no_call_shows_an_institution_a_strangers_amount_tag_reference_or_balance() {
    let net = start();
    let folder = &net.folder;
    enrol(folder, BANK, 5, NOWHERE);
    enrol(folder, RIVAL, 6, NOWHERE);
    prepare_observer(folder, "o");
    let observer = Observer::ready(folder, "--dir o --sponsors 1");
    let through = format!("--observer {} --timeout 2", observer.api);
    await_that("it admits the bank", || {
        folder.run(&format!("balance 5 {} {through}", as_bank(BANK))).exit == 0
    });
    folder.run(&format!("balance 6 {} {through}", as_bank(RIVAL))).fails(3, "does not admit");
    folder.run(&format!("balance 6 {} {through}", as_bank(RIVAL))).fails(3, "belongs only in its record");
    let manual = include_str!("../../../../docs/operations/institutions.md");
    assert_eq!(calls().find(|call| !manual.contains(&format!("`{call}`"))), None);

    folder.with_client(async |member, _| {
        let planted = Planted::by(&member).await;
        let to_members = [
            "FollowBlocks",
            "FollowCommits",
            "FollowMovements",
            "GetAccounts",
            "GetBlock",
            "GetHolds",
            "GetLine",
            "GetOpenHolds",
            "GetOutcomes",
            "GetReceipt",
            "Submit",
            "SubmitStream",
            "Witness",
        ];
        assert_eq!(
            planted.leaks(&member, ValidatorId(2)).await,
            to_members,
            "the search must be able to find it"
        );
        for named in [Some(BANK), Some(RIVAL), Some("ZZZZDEFF"), None] {
            let network = Network {
                observers: vec![observer.api.to_string()],
                ..Network::load(&folder.path(BANK)).unwrap()
            };
            let network = named.into_iter().fold(network, Network::for_institution);
            let bank = Client::new(network, Options::default()).unwrap();
            for source in [ValidatorId(1)].into_iter().chain(bank.observers()) {
                assert_eq!(planted.leaks(&bank, source).await, [""; 0], "as {named:?} at {source}");
            }
        }
        let bank = client_of(folder, BANK);
        let mut api = bank.api(ValidatorId(1)).unwrap();
        let refusals = [
            cause(api.fetch(FetchRequest::default()).await),
            cause(api.recover(RecoverRequest::default()).await),
        ];
        assert_eq!(refusals, [Some(Cause::Unauthorised); 2]);
        let places =
            OutcomesRequest { height_steps: vec![planted.height], indexes: vec![0], ..Default::default() };
        assert!(api.get_outcomes(places).await.unwrap().get_ref().digest.is_empty());
        for proofs in [Proofs::Checked, Proofs::Skipped] {
            let balances = bank.latest_balances(&[5, 6].map(AccountId), proofs).await;
            assert_eq!(
                Vec::from_iter(balances.into_iter().map(|its| Some(its.ok()?.1))),
                [Some(OPENING + 7), None]
            );
        }
        for account in [6, 100] {
            let read = bank.account(AccountId(account), None).await;
            assert!(read.is_err_and(|its| its.is_refusal(Cause::NotFound)));
        }
        assert!(matches!(bank.hold(planted.hold).await, Err(Error::UnknownHold { .. })));
        let height = Height(planted.height);
        let (_, rows) = bank.rows_at(height).await.unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|its| its.line.transfer.amount)), [7]);
        let Some(LineProof::OneOfMany(receipt)) = bank.line_proof(height, rows[0].index).await.unwrap()
        else {
            panic!()
        };
        receipt.check_from(EpochChain::new(&bank.network().genesis)).unwrap();
        assert!(bank.line_proof(height, rows[0].index + 3).await.unwrap().is_none());
    });
}

#[test]
fn a_receipt_that_a_shared_key_has_signed_for_others_too_stays_hidden() {
    let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    (spec.test.opening_balance, spec.test.account_keys) = (OPENING, 1.try_into().ok());
    let mut net = with_tls(&spec);
    net.start_all();
    net.folder.run("overseer now --overseer 3").done();
    enrol(&net.folder, BANK, 5, NOWHERE);
    net.folder.with_client(async |member, _| {
        let action = Action::Lines(vec![transfer(5, 4, 1).into(), planted(Operation::Pay, 7)]);
        let key = member.network().genesis.test.unwrap().key(TestKey::Account(AccountId(5)));
        member.connect().await;
        let submission = member.sign(&key, Some(Name::of_job("n", &action)), action);
        let height = member.submit(&submission, None).await.unwrap().height().0;
        let planted = Planted { submission, height, hold: Digest::ZERO };
        assert_eq!(planted.leaks(&client_of(&net.folder, BANK), ValidatorId(1)).await, [""; 0]);
    });
}

/// What `call` gets from one validator, both plainly and as a question.
async fn replies_to(bank: &Client, call: Call) -> Vec<u8> {
    let mut api = bank.api(ValidatorId(1)).unwrap();
    let plain = match call.clone() {
        Call::GetAccounts(request) => bytes_of(api.get_accounts(request).await),
        Call::GetLine(request) => bytes_of(api.get_line(request).await),
        _ => unreachable!(),
    };
    let question = Question { challenge: Default::default(), call: Some(call.for_institution(BANK)) };
    let request = WitnessRequest { question: question.encode_to_vec().into(), validator: Some(2) };
    [plain, bytes_of(api.witness(request).await)].concat()
}

fn contains(reply: &[u8], secret: &[u8]) -> bool {
    reply.windows(secret.len()).any(|its| its == secret)
}

#[test]
fn no_read_of_accounts_shows_the_root_of_the_balances() {
    let net = start();
    enrol(&net.folder, BANK, 5, NOWHERE);
    net.folder.with_client(async |member, _| {
        let reply = member.api(ValidatorId(1)).unwrap().get_currencies(CurrenciesRequest::default()).await;
        let CurrenciesProof { summary, .. } = borsh::from_slice(&reply.unwrap().get_ref().proof).unwrap();
        let bank = client_of(&net.folder, BANK);
        for (accounts, flags) in [vec![], vec![5]].iter().flat_map(|its| (0..16).map(move |n| (its, n))) {
            let [without_proofs, with_missing, joint_proof, balances_only] =
                [1, 2, 4, 8].map(|flag| flags & flag != 0);
            let request = AccountsRequest {
                accounts: accounts.clone(),
                height: None,
                nonce: Default::default(),
                without_proofs,
                with_missing,
                joint_proof,
                balances_only,
            };
            let replies = replies_to(&bank, Call::GetAccounts(request.clone())).await;
            assert!(!contains(&replies, &summary.tables[0].0), "{request:?}");
        }
    });
}

#[test]
fn no_receipt_lets_a_payee_test_its_guess_of_the_rest_of_a_list() {
    let net = start();
    enrol(&net.folder, BANK, 5, NOWHERE);
    net.folder.with_client(async |member, keys| {
        let bank = client_of(&net.folder, BANK);
        // Each payer has its own key, and so its own submission.
        let lists = [vec![transfer(6, 5, 7)], vec![transfer(6, 5, 8), transfer(7, 4, AMOUNT)]];
        for (list, is_shown) in lists.into_iter().zip([true, false]) {
            let first = member.latest_header().await.unwrap().height.next();
            let job = Job::new(list.len().to_string(), list.clone());
            _ = member.pay_list(keys.clone(), &job).await.unwrap();
            let last = member.latest_header().await.unwrap().height;
            let feed = bank.feed(Holder::Member(ValidatorId(1)), first, Some(last), None).await.unwrap();
            let Row { height, index, .. } = rows_of(feed).await[0];
            let replies = replies_to(&bank, Call::GetLine(LineRequest { height: height.0, index })).await;
            assert_eq!(contains(&replies, &Name::of_job("", &Action::Transfers(list)).job), is_shown);
            match bank.line_proof(height, index).await {
                Ok(proof) => assert!(is_shown && proof.is_some()),
                Err(error) => assert!(!is_shown && error.is_refusal(Cause::Unauthorised), "{error}"),
            }
        }
    });
}

#[test]
fn a_payee_cannot_guess_the_expired_hold_of_a_stranger_in_the_same_submission() {
    let net = start();
    enrol(&net.folder, BANK, 5, NOWHERE);
    net.folder.with_client(async |member, _| {
        let bank = client_of(&net.folder, BANK);
        let key = member.network().genesis.test.unwrap().key(TestKey::Account(AccountId(6)));
        member.connect().await;
        let mut life = Duration::from_secs(1);
        let height = loop {
            life *= 2;
            let hold = Line::new(Operation::Hold { until: member.id_time() + life }, transfer(6, 4, 250));
            let submission = member.sign(&key, None, Action::Lines(vec![transfer(6, 5, 7).into(), hold]));
            let receipt = member.submit(&submission, None).await.unwrap();
            if receipt.entry().outcomes[1] == Outcome::Held {
                break receipt.height();
            }
        };
        let (placed, rows) = bank.rows_at(height).await.unwrap();
        let generation = placed.generation.unwrap();
        let hold = hold_id(generation.mark(), AccountId(6), rows[0].id, 1);
        let mut header = placed;
        while header.due().is_some() {
            while bank.latest_header().await.unwrap().height <= header.height {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            header = bank.header(header.height.next()).await.unwrap().0;
        }
        let fits = |(payee, amount), salt| {
            let (payer, payee, labels) = (AccountId(6), AccountId(payee), HoldLabels::BLANK);
            let release =
                Release { payer, payee, amount, hold, labels, salt }.submission(header.time, generation);
            let mut leaves = Leaves::default();
            leaves.push(&release, &encode(&release), 0, &[Outcome::Released]);
            leaves.into_tree().root() == header.entries_root
        };
        let guess_with = |salt| {
            let mut guesses = (0..10).flat_map(|payee| (0..1000).map(move |amount| (payee, amount)));
            guesses.find(|guess| fits(*guess, salt))
        };
        assert_eq!(guess_with(None), None, "the header confirms the guess");
        let block = member.block(header.height).await.unwrap().block;
        let salt = block.entries[0].submission.signature.0.first_chunk().copied();
        assert_eq!(guess_with(salt), Some((4, 250)), "only the salt was missing");
    });
}

async fn rows_of(mut feed: Feed) -> Vec<Row> {
    let mut rows = Vec::new();
    while let Some(run) = feed.next().await.unwrap() {
        rows.extend(run.into_iter().flat_map(|block| block.rows));
    }
    rows
}

#[test]
fn an_institution_pays_holds_and_deals_and_its_feed_has_what_whole_blocks_have() {
    let net = start();
    let folder = &net.folder;
    folder.run("transfer --from 5 --to 4 --amount 1").done();
    enrol(folder, BANK, 5, NOWHERE);
    enrol(folder, RIVAL, 6, NOWHERE);
    let key = folder.run("balance 9").done()["key"].take();
    folder
        .run(&format!("account open --institution {BANK} --count 2 --public-key {}", key.as_str().unwrap()))
        .done();
    let run = |line: &str| folder.run(&format!("{line} {}", as_bank(BANK)));
    assert_eq!(run("transfer --from 5 --to 101 --amount 2 --name rent").done()["repeat"], false);
    assert_eq!(run("transfer --from 5 --to 101 --amount 2 --name rent").done()["repeat"], true);
    assert_eq!(run("balance 101").done()["balance"], 2);
    run("receipt --from 5 --name rent").done();
    folder.write("list.csv", "from,to,amount\n5,6,1\n");
    run("submit list.csv --name list --dry-run").done();
    run("fence raise 5").done();
    run(&format!("institution sign-off {BANK}")).done();
    run("balance 6").fails(1, "there is no account 6");
    run("block 1").fails(1, "for members");
    run("status").fails(1, "for members");
    folder.run(&format!("balance 5 --net {BANK} --timeout 2")).fails(3, "--as-institution");

    folder.with_client(async |member, keys| {
        let [bank, rival] = [BANK, RIVAL].map(|bic| client_of(folder, bic));
        let until = member.id_time() + Duration::from_secs(3600);
        let hold =
            rival.place_hold(&*keys, "h", planted(Operation::Pay, 5), until).await.unwrap().hold.unwrap();
        assert_eq!(bank.hold(hold.id).await.unwrap(), hold);
        for repeat in [false, true] {
            let answered =
                bank.answer_hold(&*keys, hold.id, None, HoldAnswer::Accept(Some(3))).await.unwrap();
            assert_eq!((answered.outcome, answered.repeat), (Outcome::Settled, repeat));
            assert_eq!(answered.line.unwrap().line().transfer.reference, REFERENCE);
        }
        let parties = [(5, -4), (6, 4)].map(|(account, net)| Party { account: AccountId(account), net });
        let deal = bank.make_deal(parties.into(), until).await.unwrap();
        assert_eq!(bank.join_deal(&*keys, &deal, AccountId(5)).await.unwrap().outcome, Outcome::Held);
        assert!(rival.deal(&deal).await.unwrap().has_joined(AccountId(5)));
        assert_eq!(rival.join_deal(&*keys, &deal, AccountId(6)).await.unwrap().outcome, Outcome::Settled);
        assert_eq!(bank.deal(&deal).await.unwrap().state, DealState::Settled);
        Planted::by(&member).await;

        let (last, holder) = (member.latest_header().await.unwrap().height, Holder::Member(ValidatorId(1)));
        let mut expected = rows_of(member.feed(holder, Height(1), Some(last), None).await.unwrap()).await;
        expected.retain(|its| [5, 100, 101].contains(&its.effect.posting.account.0));
        assert_eq!(
            expected.pop().unwrap().outcome,
            Outcome::InsufficientFunds,
            "only its payer learns of that"
        );
        assert_eq!(rows_of(bank.feed(holder, Height(1), Some(last), None).await.unwrap()).await, expected);
    });
    let statement = run("statement --account 5 --since 2020-01-01 --until now --out own.csv").done();
    assert!(folder.read("own.csv").contains(&(OPENING - 1 - 2 + 3 - 4 + 7).to_string()), "{statement}");
    assert_eq!(run("credits --account 101 --from-height 1 --until-height 7").exit, 0);
    folder.run("audit").done();
}

#[test]
fn a_source_that_changes_a_row_is_left_for_an_honest_one() {
    let net = Net::start(OPENING);
    let folder = &net.folder;
    folder.run("overseer now --overseer 3").done();
    folder.run(&format!("institution enrol --bics {RIVAL} --sponsor 2")).done();
    folder.run(&format!("institution post {RIVAL} --accounts 6 --adapter http://{NOWHERE}")).done();
    let observer = Observer::ready(folder, "--dir o");
    let liar = meddler(observer.api.to_string(), forging(encode(&AMOUNT))).to_string();
    folder.with_client(async |member, _| {
        let height = Height(Planted::by(&member).await.height);
        let feed = async |sources: &[&String], timeout| {
            let network = member.network().clone().through(sources.iter().copied()).for_institution(RIVAL);
            let bank = Client::new(network, Options { timeout, only: None }).unwrap();
            bank.feed(Holder::Member(ValidatorId(2)), height, Some(height), None).await?.next().await
        };
        let alone = feed(&[&liar], Duration::from_secs(5)).await;
        assert!(alone.is_err(), "{alone:?}");
        let blocks = feed(&[&liar, &observer.api.to_string()], PATIENCE).await.unwrap().unwrap();
        assert_eq!(blocks[0].rows[1].line.transfer.amount, AMOUNT);
    });
}

#[test]
fn no_sponsor_takes_or_demotes_a_certificate_by_listing_it() {
    let net = start();
    let folder = &net.folder;
    enrol(folder, BANK, 5, NOWHERE);
    enrol(folder, RIVAL, 6, NOWHERE);
    let post = |bic: &str, files: &str| {
        _ = folder.run(&format!("institution post {bic} --client-certificates {files}")).done()
    };
    post(RIVAL, &format!("client.pem {BANK}/client.pem"));
    await_admission(folder, RIVAL, false);
    folder.run("block 1").done();
    folder.run(&format!("balance 5 {}", as_bank(BANK))).done();

    // An open connection ends with its own record's listing, although another's stays.
    let runtime = Runtime::new().unwrap();
    let mut api = runtime.block_on(async { client_of(folder, BANK).api(ValidatorId(1)).unwrap() });
    let mut answers =
        runtime.block_on(api.submit_stream(stream::pending::<Submissions>())).unwrap().into_inner();
    post(BANK, "");
    let ended = runtime.block_on(async { tokio::time::timeout(PATIENCE, answers.message()).await });
    assert!(ended.unwrap().is_err());
    let own = AccountsRequest { accounts: vec![5], ..Default::default() };
    await_that("a new connection is refused", || {
        let refused = runtime.block_on(api.get_accounts(own.clone())).unwrap_err();
        Refusal::from_status(&refused).is_some_and(|its| its.cause() == Cause::Behind)
    });
}

#[test]
fn a_rollback_that_undoes_a_withdrawal_admits_nobody_and_sends_the_feed_back() {
    let net = start();
    enrol(&net.folder, BANK, 5, NOWHERE);
    enrol(&net.folder, RIVAL, 6, NOWHERE);
    await_that("the epochs are noted", || {
        (0..4).all(|its| net.folder.path(format!("validator-{its}/epochs")).exists())
    });
    let mut doomed = Doomed::of(net);
    let withdraw = format!("institution post {RIVAL} --client-certificates");
    doomed.run(&withdraw).done();
    let lost = doomed.run("transfer --from 4 --to 5 --amount 9").done()["height"].take();
    doomed.await_height(&lost);
    let runtime = Runtime::new().unwrap();
    await_admission(&doomed.net.folder, BANK, true);
    let (next, last_block) = runtime.block_on(async {
        let bank = client_of(&doomed.net.folder, BANK);
        let mut feed = bank.feed(Holder::Member(ValidatorId(1)), Height(1), None, None).await.unwrap();
        while feed.next().await.unwrap().unwrap().iter().all(|its| its.rows.is_empty()) {}
        (feed.next_height(), feed.last_block())
    });

    lose(&mut doomed);
    [BANK, RIVAL].iter().for_each(|bic| await_admission(&doomed.net.folder, bic, false));
    doomed.run(&withdraw).done();
    (0..4).for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
    await_admission(&doomed.net.folder, BANK, true);
    await_admission(&doomed.net.folder, RIVAL, false);
    doomed.run("transfer --from 4 --to 5 --amount 8").done();
    runtime.block_on(async {
        let bank = client_of(&doomed.net.folder, BANK);
        let (holder, until) = (Holder::Member(ValidatorId(1)), bank.latest_header().await.unwrap().height);
        let undone = bank.feed(holder, next, None, last_block).await.unwrap().next().await;
        let Err(Error::GivenUp { kept_height, kept_block, .. }) = undone else { panic!("{undone:?}") };
        let rows =
            rows_of(bank.feed(holder, kept_height.next(), Some(until), Some(kept_block)).await.unwrap())
                .await;
        assert_eq!(Vec::from_iter(rows.iter().map(|its| its.effect.amount)), [8]);
    });
}
