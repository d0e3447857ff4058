//! Every kind of line, order and motion at its largest, and the state in which it is dearest. No match here has a wildcard,
//! so a new kind does not compile until it has its row.

use switchyard_types::limits::*;
use switchyard_types::*;

use crate::chain::*;

const VALIDATORS: u16 = 49;
const OVERSEER: u16 = 3;
/// Member 1 sponsors it, and holds account 1. It is on a page of the largest records.
const BANK: InstitutionId = InstitutionId(1);
const SPONSOR: ValidatorId = ValidatorId(1);
/// Every sixteenth account has the key of account 1.
const ACCOUNTS: u32 = 16 * BLOCK_TRANSFERS_MAX as u32;

macro_rules! kinds {
    ($($kind:ident),*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind { $($kind),* }

        impl Kind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];
        }
    };
}

kinds! {
    Transfers, NamedTransfers, Pay, Hold, Accept, Reject, Join, Cancel, Issue, Redeem,
    RaiseFence, RaiseInstitutionsFence, ResumeCurrency, Rejoin, Upgrade, Vouch, Piece,
    OpenAccount, FreezeAccount, RekeyAccount, RekeyValidator, RekeyValidatorAlone, OpenAccounts, PostContact,
    Switch, ChangeOperator, SetCurrency, ImportNames, Activate, Admit, Retire, Overseer, Sponsor,
    Restrict, Enrol, Name, Adopt, Post, OpenBanksAccounts
}

impl Kind {
    pub fn of(Content { action, name, .. }: &Content) -> Self {
        match action {
            Action::Transfers(_) if name.is_some() => Self::NamedTransfers,
            Action::Transfers(_) => Self::Transfers,
            Action::Lines(lines) => match lines[0].detail.operation {
                Operation::Pay => Self::Pay,
                // Nobody submits a release, and a proposal has only a few.
                Operation::Hold { .. } | Operation::Release { .. } => Self::Hold,
                Operation::Accept { .. } => Self::Accept,
                Operation::Reject { .. } => Self::Reject,
                Operation::Join(_) => Self::Join,
                Operation::Cancel(_) => Self::Cancel,
                Operation::Issue => Self::Issue,
                Operation::Redeem => Self::Redeem,
            },
            Action::Account { order, .. } => match order {
                AccountOrder::RaiseFence { number } if INSTITUTION_FENCES.contains(number) => {
                    Self::RaiseInstitutionsFence
                }
                AccountOrder::RaiseFence { .. } => Self::RaiseFence,
                AccountOrder::ResumeCurrency => Self::ResumeCurrency,
            },
            Action::Rejoin(_) => Self::Rejoin,
            Action::Upgrade { .. } => Self::Upgrade,
            Action::Import { step: ImportStep::Vouch { .. }, .. } => Self::Vouch,
            Action::Import { step: ImportStep::Piece(_), .. } => Self::Piece,
            Action::Member { order, .. } => Self::of_order(order),
        }
    }

    fn of_order(order: &MemberOrder) -> Self {
        match order {
            MemberOrder::OpenAccount { .. } => Self::OpenAccount,
            MemberOrder::FreezeAccount { .. } => Self::FreezeAccount,
            MemberOrder::RekeyAccount { .. } => Self::RekeyAccount,
            MemberOrder::RekeyValidator { .. } => Self::RekeyValidator,
            MemberOrder::RekeyValidatorAlone { .. } => Self::RekeyValidatorAlone,
            MemberOrder::OpenAccounts { .. } => Self::OpenAccounts,
            MemberOrder::PostContact(_) => Self::PostContact,
            MemberOrder::Switch(_) => Self::Switch,
            MemberOrder::ChangeOperator(_) => Self::ChangeOperator,
            MemberOrder::SetCurrency(_) => Self::SetCurrency,
            MemberOrder::ImportNames(_) => Self::ImportNames,
            MemberOrder::Activate(_) => Self::Activate,
            MemberOrder::ChangeMembers(approved) => match approved.motion.change {
                MembershipChange::Admit(_) => Self::Admit,
                MembershipChange::Retire { .. } => Self::Retire,
            },
            MemberOrder::Registry(order) => match &**order {
                RegistryOrder::Move(approved) => match approved.motion.change {
                    RegistryChange::Overseer { .. } => Self::Overseer,
                    RegistryChange::Sponsor { .. } => Self::Sponsor,
                },
                RegistryOrder::Restrict { .. } => Self::Restrict,
                RegistryOrder::Enrol { .. } => Self::Enrol,
                RegistryOrder::Name { .. } => Self::Name,
                RegistryOrder::Adopt { .. } => Self::Adopt,
                RegistryOrder::Post { .. } => Self::Post,
                RegistryOrder::OpenAccounts { .. } => Self::OpenBanksAccounts,
            },
        }
    }

    /// The others succeed only on a network that began before version 3.
    pub fn succeeds(self) -> bool {
        !matches!(self, Self::Vouch | Self::Piece | Self::ImportNames)
    }

    pub fn chain(self) -> Chain {
        use Kind::*;
        let small = genesis_with_currencies(ACCOUNTS);
        let large = TestNetwork::new(1, 0, 0).genesis(
            Committee::new(VALIDATORS.into()),
            "pbft",
            FaultModel::Byzantine,
            small.time,
        );
        let version = small.version - u32::from(matches!(self, Upgrade | Activate));
        let mut chain = Chain::of(Genesis { members: large.members, version, ..small });
        match self {
            PostContact | Admit | Retire => {
                (0..VALIDATORS)
                    .for_each(|member| obey(&mut chain, member, MemberOrder::PostContact(contact().into())));
            }
            Overseer | Restrict => restrict_many(&mut chain),
            Enrol | Name | Adopt | Post | OpenBanksAccounts => enrol_many(&mut chain),
            RaiseInstitutionsFence | Sponsor => {
                enrol_many(&mut chain);
                obey(&mut chain, SPONSOR.0, post(BANK, 1));
            }
            _ => {}
        }
        if self == Adopt {
            obey(
                &mut chain,
                SPONSOR.0,
                MemberOrder::OpenAccounts { key: key(1), currency: CurrencyId(0), count: OPENED_AT_ONCE_MAX },
            );
        }
        chain
    }

    /// So many have been `made` before it.
    pub fn largest(self, chain: &mut Chain, made: u32) -> Submission {
        let (number, everybody) = (chain.ledger.certified().motions, VALIDATORS);
        let (member, currency, count) = (SPONSOR, CurrencyId(0), OPENED_AT_ONCE_MAX);
        let (validator, key) =
            (chain.genesis.members[member.index()].validator_key, new_key(made).public_key());
        let registry_motion =
            |change| RegistryOrder::Move(*chain.approved(RegistryMotion { number, change }, everybody));
        let membership = |member, change| {
            MemberOrder::ChangeMembers(chain.approved(MembershipMotion { number, member, change }, everybody))
        };
        let order = match self {
            Self::Transfers => {
                return chain.pay_all(payers().map(|from| transfer(from, from + 1, 1)).collect());
            }
            Self::NamedTransfers => return job(Self::Transfers.largest(chain, made), made),
            Self::Pay => return lines(chain, |from| linked(transfer(from, from + 1, 1).into())),
            Self::Hold => return holds(chain),
            Self::Accept => return answers(chain, |hold| (Operation::Accept { hold, held: 1 }, 1)),
            Self::Reject => return answers(chain, |hold| (Operation::Reject { hold, reason: *b"AC04" }, 1)),
            Self::Join => {
                return chain
                    .lines(&[join(&largest_deal(chain, 0), 1 + 16 * (made % DEAL_PARTIES_MAX as u32))]);
            }
            Self::Cancel => return chain.lines(&[cancel(&largest_deal(chain, made), 1)]),
            Self::Issue => {
                return job(lines(chain, |to| Line::new(Operation::Issue, transfer(0, to, 1))), made);
            }
            Self::Redeem => {
                return job(lines(chain, |_| Line::new(Operation::Redeem, transfer(0, 0, 1))), made);
            }
            Self::RaiseFence => return raise(chain, 1 + u64::from(made)),
            Self::RaiseInstitutionsFence => return raise(chain, OPENING_FENCE + 1 + u64::from(made)),
            Self::ResumeCurrency => {
                let action = Action::Account { account: AccountId(0), order: AccountOrder::ResumeCurrency };
                return chain.submission(crate::chain::key(0), action);
            }
            Self::Rejoin => return chain.rejoin(member.0, made.into()),
            Self::Upgrade => {
                return chain.submission(
                    validator,
                    Action::Upgrade { validator: member, version: FormatVersion::NEWEST },
                );
            }
            Self::Vouch => {
                return chain.submission(
                    validator,
                    Action::Import { member, step: ImportStep::Vouch { root: Digest::ZERO } },
                );
            }
            Self::Piece => {
                let name = ImportedName {
                    key: [1; 14],
                    height: Height(1),
                    time: chain.now,
                    job: [1; 8],
                    contents: [1; 8],
                };
                let step = ImportStep::Piece(ImportPiece {
                    names: vec![name; IMPORT_PIECE_NAMES_MAX],
                    next: Digest::ZERO,
                });
                return chain.submission(validator, Action::Import { member, step });
            }
            Self::OpenAccount => MemberOrder::OpenAccount { key },
            Self::FreezeAccount => {
                MemberOrder::FreezeAccount { account: AccountId(1), frozen: made.is_multiple_of(2) }
            }
            Self::RekeyAccount => {
                MemberOrder::RekeyAccount { account: AccountId(1), key: crate::chain::key(2 - made % 2) }
            }
            Self::RekeyValidator => rekey_validator(key),
            Self::RekeyValidatorAlone => rekey_validator(key).twin().unwrap(),
            Self::OpenAccounts => MemberOrder::OpenAccounts { key, currency, count },
            Self::PostContact => MemberOrder::PostContact(contact().into()),
            Self::Switch => {
                let motion = Motion { number, switch: switch("hotstuff", 5000), cancel: number % 2 == 1 };
                MemberOrder::Switch(chain.approved(motion, everybody))
            }
            Self::ChangeOperator => MemberOrder::ChangeOperator(
                chain.approved(OperatorChange { number, member: ValidatorId(48), key }, everybody - 1),
            ),
            Self::SetCurrency => {
                let motion =
                    CurrencyMotion { number, currency, code: "EUR".into(), exponent: 2, issuer: member, key };
                MemberOrder::SetCurrency(chain.approved(motion, everybody))
            }
            Self::ImportNames => MemberOrder::ImportNames(
                chain.approved(ImportMotion { number, root: Digest::ZERO, gap: None }, everybody),
            ),
            Self::Activate => {
                let motion =
                    Activation { number, version: FormatVersion::NEWEST, threshold: Some(Threshold::Most) };
                MemberOrder::Activate(chain.approved(motion, everybody))
            }
            Self::Admit => {
                membership(ValidatorId(VALIDATORS), MembershipChange::Admit(application(chain).into()))
            }
            Self::Retire => membership(ValidatorId(48), MembershipChange::Retire { successor: Some(member) }),
            Self::Overseer => registry_motion(RegistryChange::Overseer { member: Some(member) }).into(),
            Self::Sponsor => {
                registry_motion(RegistryChange::Sponsor { institution: BANK, member: ValidatorId(2) }).into()
            }
            Self::Restrict => return chain.order(OVERSEER, restriction(0)),
            Self::Enrol => {
                return chain.order(
                    OVERSEER,
                    RegistryOrder::Enrol { member, names: names(5000 + made, BANK_NAMES_MAX) }.into(),
                );
            }
            Self::Name => {
                return chain.order(
                    OVERSEER,
                    RegistryOrder::Name { institution: BANK, names: names(5000 + made, BANK_NAMES_MAX) }
                        .into(),
                );
            }
            Self::Adopt => {
                RegistryOrder::Adopt { institution: BANK, runs: vec![(AccountId(ACCOUNTS), count)] }.into()
            }
            Self::Post => post(BANK, 1),
            Self::OpenBanksAccounts => {
                RegistryOrder::OpenAccounts { institution: BANK, member, key, currency, count }.into()
            }
        };
        chain.order(member.0, order)
    }
}

fn new_key(number: u32) -> SecretKey {
    TestNetwork::new(2, 0, 0).key(TestKey::Account(AccountId(number)))
}

fn obey(chain: &mut Chain, member: u16, order: MemberOrder) {
    let outcome = chain.obey(member, order);
    assert!(outcome.is_success(), "{outcome:?}");
}

fn payers() -> impl Iterator<Item = u32> {
    (1..ACCOUNTS).step_by(16)
}

fn lines(chain: &mut Chain, line: impl Fn(u32) -> Line) -> Submission {
    let mut lines = Vec::from_iter(payers().map(line));
    lines[BLOCK_TRANSFERS_MAX - 1].detail.linked = false;
    chain.lines(&lines)
}

fn job(mut submission: Submission, number: u32) -> Submission {
    submission.content.name = Some(Name::of_job(format!("job {number}"), &submission.content.action));
    submission
}

fn holds(chain: &mut Chain) -> Submission {
    let until = chain.in_seconds(600);
    lines(chain, |from| hold(from, from + 1, 1, until))
}

fn answers(chain: &mut Chain, answer: impl Fn(HoldId) -> (Operation, u64)) -> Submission {
    let placing = holds(chain);
    let ids = placing.content.record_ids();
    chain.settle(&[placing]);
    lines(chain, |from| {
        let (operation, amount) = answer(ids[from as usize / 16].unwrap());
        Line::new(operation, transfer(from, from + 1, amount))
    })
}

pub fn largest_deal(chain: &Chain, nonce: u32) -> Deal {
    let party =
        |(place, account)| Party { account: AccountId(account), net: if place % 2 == 0 { -1 } else { 1 } };
    let parties = (0..DEAL_PARTIES_MAX).zip(payers()).map(party).collect();
    Deal {
        nonce: u128::from(nonce).to_le_bytes(),
        until: chain.genesis.time + std::time::Duration::from_secs(600),
        parties,
    }
}

fn raise(chain: &mut Chain, number: u64) -> Submission {
    chain.submission(
        key(1),
        Action::Account { account: AccountId(1), order: AccountOrder::RaiseFence { number } },
    )
}

fn certificates(count: usize) -> Option<Vec<Digest>> {
    Some((0..count).map(|number| Digest([number as u8; 32])).collect())
}

fn contact() -> Contact {
    let address = Some(format!("{}:7400", "a".repeat(ADDRESS_BYTES_MAX - 5)));
    let certificates = certificates(CERTIFICATES_MAX);
    Contact {
        peer: address.clone(),
        api: address,
        api_certificates: certificates.clone(),
        client_certificates: certificates,
    }
}

fn application(chain: &Chain) -> MemberApplication {
    MemberApplication::sign(
        &chain.genesis.id(),
        "Newcomer".into(),
        contact(),
        &new_key(u32::MAX),
        &new_key(u32::MAX - 1),
    )
}

fn appoint(chain: &mut Chain) {
    let change = RegistryChange::Overseer { member: Some(ValidatorId(OVERSEER)) };
    obey(
        chain,
        0,
        RegistryOrder::Move(*chain.approved(RegistryMotion { number: 0, change }, VALIDATORS)).into(),
    );
}

fn obey_all(chain: &mut Chain, orders: impl Iterator<Item = MemberOrder>) {
    let orders = Vec::from_iter(orders.map(|order| chain.order(OVERSEER, order)));
    for batch in orders.chunks(64) {
        assert_eq!(chain.settle(batch).outcomes, vec![Outcome::Settled; batch.len()]);
    }
}

fn restriction(account: u32) -> MemberOrder {
    let restriction = Restriction { debits: true, credits: false };
    RegistryOrder::Restrict { target: Target::Account(AccountId(account)), restriction }.into()
}

fn restrict_many(chain: &mut Chain) {
    appoint(chain);
    obey_all(chain, (0..RESTRICTIONS_MAX as u32).map(restriction));
}

fn names(bank: u32, count: usize) -> BankNames {
    BankNames {
        bics: (0..count).map(|branch| format!("B{bank:07}{branch:03}")).collect(),
        clearing_ids: (1..count).map(|branch| format!("USABA:{bank:030}{branch:05}")).collect(),
    }
}

/// All but a few that there is room for. Those on the first page have all the names that they may.
fn enrol_many(chain: &mut Chain) {
    appoint(chain);
    let names =
        (0..INSTITUTIONS_MAX as u32 - 64).map(|bank| names(bank, if bank < 16 { BANK_NAMES_MAX } else { 1 }));
    obey_all(chain, names.map(|names| RegistryOrder::Enrol { member: SPONSOR, names }.into()));
}

fn post(institution: InstitutionId, account: u32) -> MemberOrder {
    let certificates = certificates(INSTITUTION_CERTIFICATES_MAX);
    let post = InstitutionPost {
        accounts: vec![AccountId(account)],
        adapter: Some(format!("https://{}", "a".repeat(200))),
        adapter_certificates: certificates.clone(),
        client_certificates: certificates,
    };
    RegistryOrder::Post { institution, post }.into()
}
