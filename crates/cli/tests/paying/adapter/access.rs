//! Who may call an adapter, and what each caller sees.

use serde_json::json;

use super::json::{order, with};
use super::{start_adapter, start_net};
use crate::fixture::Folder;
use crate::{OPENING, balance, new_key};

/// Writes a certificate and two tokens into `dir`, and returns the settings that name the certificate.
pub fn write_credentials(folder: &Folder, dir: &str) -> (rcgen::Certificate, &'static str) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::create_dir_all(folder.path(dir)).unwrap();
    folder.write(&format!("{dir}/tls.pem"), &made.cert.pem());
    folder.write(&format!("{dir}/tls.key"), &made.signing_key.serialize_pem());
    ["x", "y"].iter().for_each(|name| folder.write(&format!("{dir}/{name}.token"), &name.repeat(32)));
    (made.cert, "tls = { certificate = 'tls.pem', key = 'tls.key' }")
}

pub fn bearer(name: &str) -> String {
    format!("Bearer {}", name.repeat(32))
}

#[test]
fn a_caller_reaches_only_its_own_accounts_and_a_web_page_none() {
    let net = start_net();
    let folder = &net.folder;
    let local = start_adapter(folder, 2, "local");
    for (name, value) in
        [("origin", "https://example.com"), ("sec-fetch-site", "cross-site"), ("host", "example.com")]
    {
        local.with(name, value).pay("k", &order(2, 3, "1")).fails(403, "forbidden");
        local.with(name, value).get("/v1/accounts/2").fails(403, "forbidden");
    }
    local.with("content-type", "text/plain").pay("k", &order(2, 3, "1")).fails(415, "wrong_content_type");
    folder.run("adapter --member 2 --dir local --listen 127.0.0.1:0").fails(2, "another adapter is using");
    drop(local);
    folder.run("adapter --member 3 --dir local --listen 127.0.0.1:0").fails(2, "belongs to member 2");
    folder.run("adapter --member 2 --dir local --listen 0.0.0.0:0").fails(2, "needs [tls] and [[callers]]");

    let (certificate, tls) = write_credentials(folder, "bank");
    let key = new_key(folder, "bank/customers.key");
    folder.run(&format!("account open --member 0 --currency EUR --count 1000 --public-key {key}")).done();
    ["40", "900"]
        .iter()
        .for_each(|to| _ = folder.run(&format!("transfer --from 2 --to {to} --amount 500")).done());
    let callers = "callers = [{ token_file = 'x.token', accounts = '0-99' }, { token_file = 'y.token', accounts = '3, 100-999' }]";
    folder.write(
        "bank/adapter.toml",
        &format!("{tls}\n{callers}\nkeys = [{{ file = 'customers.key', account = 41 }}]"),
    );
    let bank = start_adapter(folder, 0, "bank");
    let [x, y, stranger] =
        ["x", "y", "z"].map(|name| bank.trusting(certificate.der()).with("authorization", &bearer(name)));
    stranger.pay("k", &order(40, 3, "1")).fails(401, "unauthenticated");
    stranger.get("/v1/feed").fails(401, "unauthenticated");
    x.pay("rekeyed", &order(8, 1, "1")).fails(503, "wrong_key");
    folder.run(&format!("account rekey 8 --member 0 --public-key {key}")).done();
    x.pay("rekeyed", &order(8, 1, "1")).json(200);

    let paid = x.pay("k", &order(40, 3, "1")).json(200);
    y.pay("k", &order(40, 3, "1")).fails(403, "forbidden");
    y.get("/v1/payments/k?from=900").fails(404, "not_found");
    y.get(&format!("/v1/receipts/{}/{}", paid["height"], paid["index"])).fails(404, "not_found");
    for path in [
        "/v1/accounts/40",
        "/v1/accounts/3",
        "/v1/accounts/40/statement?since=2020-01-01",
        "/v1/iso20022/accounts/40/statement?since=2020-01-01",
        "/v1/iso20022/accounts/40/notifications",
    ] {
        y.get(path).fails(403, "forbidden");
    }
    assert_eq!(y.get("/v1/tags/k").json(200)["entries"], json!([]));
    assert_eq!(y.pay("k", &order(900, 3, "2")).json(200)["repeat"], false);
    assert_eq!(balance(folder, 3), OPENING + 300);

    let held = x.pay("h", &with(order(40, 900, "1"), "hold_seconds", 600)).json(200);
    let seen = y.follow(&mut "0".into());
    assert!(
        seen.len() == 3
            && seen.iter().all(|entry| entry["account"] == 900)
            && seen[2]["hold"] == held["hold"]
    );
    let accept = format!("/v1/holds/{}/accept", held["hold"].as_str().unwrap());
    x.put(&accept, &json!({})).fails(403, "forbidden");
    assert_eq!(y.put(&accept, &json!({})).json(200)["status"], "settled");

    drop(bank);
    folder.write("bank/adapter.toml", &folder.read("bank/adapter.toml").replace("3, 100-999", "all"));
    let bank = start_adapter(folder, 0, "bank");
    let widened = bank.trusting(certificate.der()).with("authorization", &bearer("y"));
    assert_eq!(widened.pay("k", &order(900, 3, "2")).json(200)["repeat"], true);
}
