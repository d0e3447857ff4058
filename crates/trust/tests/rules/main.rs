//! Whom a list admits, and which files are refused.

mod beside_openssl;

use rcgen::*;
use rustls::CertificateError::{self, *};
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use switchyard_trust::{Chain, Clients, Role, TrustList};

fn year(year: i32) -> i64 {
    date_time_ymd(year, 1, 1).unix_timestamp()
}

const NOW: i32 = 2030;

struct Holder {
    parameters: CertificateParams,
    key: KeyPair,
}

impl Holder {
    /// Like a certificate from `keygen`, it has no basic constraints. Every serial number is 1, as with many new authorities.
    fn new(name: &str) -> Self {
        let mut parameters = CertificateParams::new(["a.example".into()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.serial_number = Some(1.into());
        Self { parameters, key: KeyPair::generate().unwrap() }
    }

    fn authority(name: &str) -> Self {
        Self::new(name).with(|it| it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained)).serial(99)
    }

    fn with(&self, change: impl FnOnce(&mut CertificateParams)) -> Self {
        let mut parameters = self.parameters.clone();
        change(&mut parameters);
        Self { parameters, key: self.key.serialized_der().try_into().unwrap() }
    }

    fn serial(&self, serial: u64) -> Self {
        self.with(|it| it.serial_number = Some(serial.into()))
    }

    fn until(&self, year: i32) -> Self {
        self.with(|it| it.not_after = date_time_ymd(year, 1, 1))
    }

    fn by(&self, issuer: &Self) -> Certificate {
        self.parameters.signed_by(&self.key, &Issuer::from_params(&issuer.parameters, &issuer.key)).unwrap()
    }

    fn own(&self) -> Certificate {
        self.by(self)
    }

    fn pem(&self) -> String {
        self.own().pem()
    }

    fn revokes(&self, serials: &[u64]) -> String {
        let this_update = date_time_ymd(2020, 1, 1);
        let entry = |serial: &u64| RevokedCertParams {
            serial_number: (*serial).into(),
            revocation_time: this_update,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update,
            next_update: date_time_ymd(NOW + 1, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&Issuer::from_params(&self.parameters, &self.key)).unwrap().pem().unwrap()
    }
}

fn list(text: &str) -> TrustList {
    TrustList::parse(text.as_bytes()).unwrap()
}

fn role(writers: &str, readers: &str, chain: &[&Certificate]) -> Result<Role, CertificateError> {
    let chain: Vec<_> = chain.iter().map(|certificate| certificate.der().clone()).collect();
    let clients = Clients {
        writers: list(writers),
        readers: list(readers),
        restricted: list(""),
        institutions: list(""),
    };
    clients.admit(&chain[0], &chain[1..], year(NOW)).map(|admission| admission.role)
}

fn refusal(file: &str, chain: &[&Certificate]) -> Option<CertificateError> {
    role(file, "", chain).err()
}

#[test]
fn only_an_authority_admits_others() {
    let guest = Holder::new("guest");
    let explicit = Holder::new("client").with(|it| it.is_ca = IsCa::ExplicitNoCa);
    for client in [Holder::new("client"), explicit] {
        assert_eq!(refusal(&client.pem(), &[&client.own()]), None);
        let promoted = client.with(|it| it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained));
        assert_eq!(
            refusal(&client.pem(), &[&guest.by(&client), &client.own(), &promoted.own()]),
            Some(UnknownIssuer)
        );
        assert_eq!(
            refusal(&client.until(NOW).pem(), &[&client.own()]),
            Some(UnknownIssuer),
            "it renewed itself"
        );
        let root = Holder::authority("root");
        assert_eq!(refusal(&root.pem(), &[&guest.by(&client), &client.by(&root)]), Some(UnknownIssuer));
    }
}

#[test]
fn an_authority_is_no_client_and_keeps_to_its_constraints() {
    let (root, branch, client) =
        (Holder::authority("root"), Holder::authority("branch"), Holder::new("client"));
    assert_eq!(refusal(&root.pem(), &[&root.own()]), Some(InvalidPurpose));
    let no_signer = root.with(|it| it.key_usages = vec![KeyUsagePurpose::DigitalSignature]);
    assert_eq!(refusal(&no_signer.pem(), &[&client.by(&root)]), Some(UnknownIssuer));
    let flat = root.with(|it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(0)));
    assert_eq!(refusal(&flat.pem(), &[&client.by(&root)]), None);
    assert!(refusal(&flat.pem(), &[&client.by(&branch), &branch.by(&root)]).is_some());
}

#[test]
fn a_client_is_admitted_until_the_first_certificate_of_its_chain_expires() {
    for (first, is_branch_listed) in (0..3).flat_map(|first| [(first, false), (first, true)]) {
        let mut holders = [Holder::authority("root"), Holder::authority("branch"), Holder::new("client")];
        holders[first] = holders[first].until(NOW);
        let [root, branch, client] = holders;
        let (own, middle) = (client.by(&branch), branch.by(&root));
        let (file, shown) = if is_branch_listed {
            (root.pem() + &middle.pem(), vec![])
        } else {
            (root.pem(), vec![middle.into()])
        };
        let clients =
            Clients { writers: list(&file), readers: list(""), restricted: list(""), institutions: list("") };
        assert_eq!(clients.admit(own.der(), &shown, year(NOW) - 1).unwrap().validity.end, year(NOW));
        assert!(matches!(clients.admit(own.der(), &shown, year(NOW)), Err(ExpiredContext { .. })));
    }
}

#[test]
fn an_expiry_is_announced_unless_the_authority_has_been_renewed() {
    let (root, client) = (Holder::authority("root"), Holder::new("client"));
    let old = root.until(NOW).pem();
    assert!(list(&old).warnings(year(NOW - 1)).is_empty());
    assert_eq!(
        list(&old).warnings(year(NOW) - 100_000),
        ["the certificate of `CN=root` expires within 2 days"]
    );
    assert_eq!(list(&old).warnings(year(NOW)), ["the certificate of `CN=root` has expired"]);
    for both in [old.clone() + &root.pem(), root.pem() + &old] {
        assert_eq!(refusal(&both, &[&client.by(&root)]), None);
        assert!(list(&both).warnings(year(NOW)).is_empty());
    }
}

#[test]
fn every_revocation_list_counts_at_every_level() {
    let (root, branch, client) =
        (Holder::authority("root"), Holder::authority("branch").serial(2), Holder::new("client"));
    let chain = [&client.by(&branch), &branch.by(&root)];
    for also_listed in [String::new(), chain[1].pem(), chain[0].pem() + &chain[1].pem()] {
        let before = root.pem() + &also_listed + &root.revokes(&[1]) + &branch.revokes(&[2]);
        assert_eq!(refusal(&before, &chain), None);
        for newer in [root.revokes(&[2]), branch.revokes(&[1])] {
            assert_eq!(refusal(&(before.clone() + &newer), &chain), Some(Revoked));
            assert_eq!(refusal(&(newer + &before), &chain), Some(Revoked));
        }
    }
}

#[test]
fn a_revocation_spares_the_clients_of_another_authority_of_that_name() {
    let (one, other, client) = (Holder::authority("root"), Holder::authority("root"), Holder::new("client"));
    let file = one.pem() + &other.pem() + &other.revokes(&[1]);
    assert_eq!(refusal(&file, &[&client.by(&one)]), None);
    assert_eq!(refusal(&file, &[&client.by(&other)]), Some(Revoked));
}

#[test]
fn an_overdue_revocation_list_stays_in_force_with_a_warning() {
    let (root, client) = (Holder::authority("root"), Holder::new("client"));
    let clients = Clients {
        writers: list(&(root.pem() + &root.revokes(&[1]))),
        readers: list(""),
        restricted: list(""),
        institutions: list(""),
    };
    assert!(clients.writers.warnings(year(NOW)).is_empty());
    assert!(clients.writers.warnings(year(NOW + 2))[0].contains("a newer one is due"));
    assert_eq!(clients.admit(client.by(&root).der(), &[], year(NOW + 2)), Err(Revoked));
}

#[test]
fn a_client_that_the_readers_list_covers_never_writes() {
    let (root, desk, client) = (Holder::authority("root"), Holder::authority("desk"), Holder::new("client"));
    let chain = [&client.by(&desk), &desk.by(&root)];
    assert_eq!(role("", &client.pem(), &[&client.own()]), Ok(Role::Reader));
    assert_eq!(role(&root.pem(), &chain[1].pem(), &chain), Ok(Role::Reader));
    assert_eq!(role(&root.pem(), &chain[1].pem(), &[&client.by(&root)]), Ok(Role::Writer));
    assert!(role(&root.pem(), &desk.until(NOW).by(&root).pem(), &chain).is_err());
    assert_eq!(role(&desk.revokes(&[1]), &chain[1].pem(), &chain), Err(Revoked));
}

#[test]
fn a_reader_does_not_become_a_writer_by_showing_less_of_its_chain() {
    let (root, desk, client) = (Holder::authority("root"), Holder::authority("desk"), Holder::new("client"));
    let chain = [&client.by(&desk), &desk.by(&root)];
    for shown in [&chain[..], &chain[..1]] {
        assert_eq!(role(&chain[1].pem(), &root.pem(), shown), Ok(Role::Reader));
    }
    let renewed = root.until(NOW).pem() + &root.pem();
    assert_eq!(role(&renewed, &desk.pem(), &[&client.by(&root)]), Ok(Role::Writer));
}

/// A listed certificate needs no signature, so nothing else would notice the change.
#[test]
fn a_listed_client_stays_revoked_although_it_spoils_its_certificates_signature() {
    let root = Holder::authority("root");
    let client = Holder::new("client").by(&root);
    let mut spoiled = client.der().to_vec();
    *spoiled.last_mut().unwrap() ^= 1;
    for (revoked, verdict) in [(2, Ok(Role::Reader)), (1, Err(Revoked))] {
        let clients = Clients {
            restricted: list(""),
            institutions: list(""),
            writers: list(&(root.pem() + &root.revokes(&[revoked]))),
            readers: list(&client.pem()),
        };
        assert_eq!(
            clients.admit(&spoiled[..].into(), &[], year(NOW)).map(|admission| admission.role),
            verdict
        );
    }
}

/// The authority signed the client with `openssl x509 -sha512` under a P-256 key, and its revocation list with SHA-256.
#[test]
fn a_revocation_holds_although_the_certificates_algorithm_is_unknown() {
    let file = include_str!("revoked-sha512.pem");
    let (clients, own) = (
        Clients { writers: list(file), readers: list(""), restricted: list(""), institutions: list("") },
        CertificateDer::from_pem_slice(file.as_bytes()),
    );
    assert_eq!(clients.admit(&own.unwrap(), &[], year(NOW)), Err(Revoked));
}

#[test]
fn validators_are_judged_by_the_same_rules_and_by_their_names() {
    let (root, validator) = (Holder::authority("root"), Holder::new("validator"));
    let trusts = |file: String, shown: Certificate, host: &str| {
        list(&file)
            .verify_server_cert(shown.der(), &[], &host.try_into().unwrap(), &[], UnixTime::now())
            .is_ok()
    };
    assert!(trusts(root.pem(), validator.by(&root), "a.example"));
    assert!(trusts(root.pem(), root.own(), "a.example"), "plain `openssl req -x509` says CA:TRUE");
    assert!(!trusts(validator.pem(), validator.own(), "b.example"));
    assert!(!trusts(validator.pem(), Holder::new("other").by(&validator), "a.example"));
    assert!(!trusts(root.until(2001).pem(), validator.by(&root), "a.example"));
    assert!(!trusts(root.pem() + &root.revokes(&[1]), validator.by(&root), "a.example"));
}

#[test]
fn a_list_is_read_however_it_was_saved() {
    let (client, other) = (Holder::new("client").own(), Holder::new("other").pem());
    let needed = client.pem();
    for file in [
        format!("{}{needed}", other.trim_end()).into_bytes(),
        format!("{}\u{feff}{needed}", other.trim_end()).into_bytes(),
        format!("{other}  {}", needed.replace('\n', " \n\n\t")).into_bytes(),
        needed.replace('\n', "\r\n").into_bytes(),
        [other.as_bytes(), b"Z\xfcrich\n", needed.as_bytes()].concat(),
        format!("# {}\n{needed}", other.replace('\n', "\n# ")).into_bytes(),
    ] {
        let clients = Clients {
            writers: TrustList::parse(&file).unwrap(),
            readers: list(""),
            restricted: list(""),
            institutions: list(""),
        };
        assert!(clients.admit(client.der(), &[], year(NOW)).is_ok(), "{}", String::from_utf8_lossy(&file));
    }
    assert!(list(&format!("# {needed}")).is_empty());
}

#[test]
fn an_item_that_cannot_be_used_is_refused_with_its_cause() {
    let root = Holder::authority("root");
    let (good, revoked) = (root.pem(), root.revokes(&[1]));
    for (item, cause) in [
        (root.key.serialize_pem(), "PrivateKey"),
        (good.replace("CERTIFICATE", "PKCS7"), "PKCS7"),
        (good.replace("CERTIFICATE", "X509 CRL"), "a revocation list cannot be decoded"),
        (revoked.replace("X509 CRL", "CERTIFICATE"), "a certificate cannot be decoded"),
        (Holder::authority("root").revokes(&[1]), "is not signed by"),
        (format!("{:.100}\n", revoked), "has no END line"),
        (revoked[30..].into(), "has no BEGIN line"),
        (revoked.replacen("\nM", "\n!", 1), "is damaged"),
        (format!("> {revoked}"), "`> -----BEGIN X509 CRL-----`"),
        (String::from_utf8_lossy(root.own().der()).into(), "DER"),
    ] {
        for file in [good.clone() + &item, item + &good] {
            let error = TrustList::parse(file.as_bytes()).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}

#[test]
fn no_cut_or_changed_byte_makes_a_revocation_go_unheeded_in_silence() {
    let root = Holder::authority("root");
    let (client, good, revoked) = (Holder::new("client").by(&root), root.pem(), root.revokes(&[1]));
    let cuts = (1..revoked.len()).map(|at| revoked[..at].to_owned());
    let changes = (0..revoked.len()).map(|at| format!("{}A{}", &revoked[..at], &revoked[at + 1..]));
    for item in cuts.skip("-----BEGIN ".len()).chain(changes) {
        let Ok(writers) = TrustList::parse((good.clone() + &item).as_bytes()) else { continue };
        let (warnings, clients) = (
            writers.warnings(year(NOW)),
            Clients { writers, readers: list(""), restricted: list(""), institutions: list("") },
        );
        assert!(!warnings.is_empty() || clients.admit(client.der(), &[], year(NOW)).is_err(), "{item}");
    }
}

#[test]
fn a_key_must_fit_its_certificate_and_may_share_its_file() {
    let (own, other) = (Holder::new("own"), Holder::new("other"));
    let curve = "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n";
    let file = format!("\u{feff}{curve}{}{}", own.key.serialize_pem(), own.pem());
    let fits = |key: &str| Chain::parse(file.as_bytes()).unwrap().with_key(key.as_bytes()).is_ok();
    assert!(fits(&file) && !fits(&other.key.serialize_pem()));
}

#[test]
fn a_client_falls_with_any_authority_above_it_wherever_each_is_listed() {
    let (root, branch, desk) = (
        Holder::authority("root"),
        Holder::authority("branch").serial(2),
        Holder::authority("desk").serial(3),
    );
    let client = Holder::new("client").by(&desk);
    let sound = [root.pem(), branch.by(&root).pem(), desk.by(&branch).pem(), String::new()];
    let withdrawals = [
        (0, root.until(NOW).pem()),
        (1, branch.until(NOW).by(&root).pem()),
        (2, desk.until(NOW).by(&branch).pem()),
        (3, root.revokes(&[2])),
        (3, branch.revokes(&[3])),
        (3, desk.revokes(&[1])),
    ];
    for withdrawal in withdrawals.iter().map(Some).chain([None]) {
        for (places, is_posted) in (0..32).flat_map(|places| [(places, false), (places, true)]) {
            let mut items = sound.to_vec();
            if let Some((place, item)) = withdrawal {
                items[*place] = item.clone();
            }
            items.extend((!is_posted).then(|| client.pem()));
            let file = |side: usize| {
                let own = items.iter().enumerate().filter(|(place, _)| places >> place & 1 == side);
                list(&String::from_iter(own.map(|(_, item)| item.as_str())))
            };
            let posted = is_posted.then(|| switchyard_trust::fingerprint(client.der()));
            let clients = Clients {
                writers: file(0).with_posted(posted),
                readers: file(1),
                restricted: list(""),
                institutions: list(""),
            };
            let verdict = clients.admit(client.der(), &[], year(NOW));
            assert_eq!(
                verdict.is_ok(),
                withdrawal.is_none(),
                "{places:b} {is_posted} {withdrawal:?} {verdict:?}"
            );
        }
    }
}

#[test]
fn a_listed_client_gains_and_loses_nothing_by_showing_a_strangers_authority() {
    let (root, branch, stranger) =
        (Holder::authority("root"), Holder::authority("branch").serial(2), Holder::authority("root"));
    let client = Holder::new("client").by(&branch);
    let revoked = root.pem() + &branch.by(&root).pem() + &root.revokes(&[2]);
    let forged = [&client, &branch.serial(3).by(&stranger), &stranger.own()];
    assert_eq!(role(&revoked, &client.pem(), &forged), Err(Revoked));
    assert_eq!(refusal(&client.pem(), &[&client, &branch.until(NOW).by(&stranger)]), None);
}

#[test]
fn a_revocation_list_counts_however_it_writes_its_authoritys_name() {
    let (root, client) = (Holder::authority("Bank CA"), Holder::new("client"));
    for name in [
        DnValue::PrintableString("Bank CA".try_into().unwrap()),
        DnValue::BmpString("Bank CA".try_into().unwrap()),
        DnValue::TeletexString("Bank CA".try_into().unwrap()),
        DnValue::UniversalString("Bank CA".try_into().unwrap()),
        DnValue::Utf8String(" bank  ca".into()),
    ] {
        let revoked = root.with(|it| it.distinguished_name.push(DnType::CommonName, name)).revokes(&[1]);
        assert_eq!(role(&(root.pem() + &revoked), "", &[&client.by(&root)]), Err(Revoked));
        assert_eq!(role(&root.pem(), &revoked, &[&client.by(&root)]), Err(Revoked));
    }
}

#[test]
fn an_unrelated_reader_changes_nothing_for_a_listed_writer() {
    let client =
        Holder::new("client").with(|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth]);
    for readers in [String::new(), Holder::new("auditor").pem(), Holder::authority("auditors").pem()] {
        assert_eq!(role(&client.pem(), &readers, &[&client.own()]), Ok(Role::Writer));
    }
}
