//! Random hierarchies of certificates get the same verdict as from OpenSSL.

use std::process::Command;

use rand::prelude::*;

use super::*;

/// Most are sound, and the rest have one constraint or flaw.
fn holder(level: usize, is_client: bool, random: &mut StdRng) -> (Holder, u8) {
    let (name, kind) = (format!("level {level}"), random.random_range(0..32));
    let sound = if is_client { Holder::new(&name) } else { Holder::authority(&name) };
    let only = |name: &str| NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::DnsName(name.into())],
        excluded_subtrees: vec![],
    };
    let holder = sound.serial(level as u64 + 1).with(|it| match kind {
        0 => it.not_after = date_time_ymd(NOW - 1, 1, 1),
        1 => it.not_before = date_time_ymd(NOW + 1, 1, 1),
        // As in RFC 5280, and unlike in OpenSSL, listing a root overrides its purposes and unknown extensions.
        2 | 4 if level == 0 => {}
        2 => it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth],
        3 => it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth],
        4 => {
            it.custom_extensions = vec![CustomExtension::from_oid_content(&[2, 999, 1], vec![5, 0])];
            it.custom_extensions[0].set_criticality(true);
        }
        _ if is_client => {}
        5 => it.is_ca = IsCa::ExplicitNoCa,
        6..=8 => it.is_ca = IsCa::Ca(BasicConstraints::Constrained(kind - 6)),
        9 => it.key_usages = vec![KeyUsagePurpose::CrlSign],
        10 => it.key_usages = vec![KeyUsagePurpose::CrlSign, KeyUsagePurpose::KeyCertSign],
        11 => it.name_constraints = Some(only("a.example")),
        12 => it.name_constraints = Some(only("b.example")),
        _ => {}
    });
    (holder, kind)
}

fn ask_openssl(chain: &[Certificate], revocations: &str) -> Result<(), String> {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text: String| std::fs::write(folder.path().join(name), text).unwrap();
    write("root", chain[0].pem() + revocations);
    write("chain", chain.iter().map(Certificate::pem).collect());
    write("client", chain.last().unwrap().pem());
    let options = "-no-CApath -no-CAstore -CAfile root -untrusted chain -crl_check_all -purpose sslclient";
    let line = format!("verify -attime {} {options} client", year(NOW));
    let output = Command::new("openssl").args(line.split(' ')).current_dir(&folder).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
#[ignore = "needs OpenSSL"]
fn a_client_is_admitted_exactly_if_openssl_accepts_its_chain() {
    let (mut admitted, mut differences) = (0, Vec::new());
    for seed in 0..600 {
        let random = &mut StdRng::seed_from_u64(seed);
        let last = random.random_range(1..=4);
        let (holders, kinds): (Vec<_>, Vec<_>) =
            (0..=last).map(|level| holder(level, level == last, random)).unzip();
        let chain =
            Vec::from_iter((0..=last).map(|level| holders[level].by(&holders[level.saturating_sub(1)])));
        let revocations: String = holders[..last]
            .iter()
            .map(|one| one.with(|it| it.key_usages.clear()).revokes(&[random.random_range(1..16)]))
            .collect();
        // The file has the root and the first intermediates. The client shows the others, and perhaps those too.
        // One that is listed below a mere certificate would be a root of its own.
        let flawed = kinds[..last].iter().position(|kind| matches!(kind, 5 | 9));
        let listed = random.random_range(1..=flawed.map_or(last, |level| level + 1));
        let mut items =
            Vec::from_iter(chain[..listed].iter().map(Certificate::pem).chain([revocations.clone()]));
        let mut shown = Vec::from_iter(chain[random.random_range(0..=listed)..].iter().rev());
        items.shuffle(random);
        shown[1..].shuffle(random);

        let (ours, theirs) = (role(&items.concat(), "", &shown), ask_openssl(&chain, &revocations));
        admitted += usize::from(ours.is_ok());
        if ours.is_ok() != theirs.is_ok() {
            differences
                .push(format!("seed {seed}: {listed} of {kinds:?} listed: {ours:?} against {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!((150..450).contains(&admitted), "{admitted}");
}
