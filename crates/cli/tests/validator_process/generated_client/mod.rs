//! A TypeScript program calls two adapters through types that are generated from `/openapi.json`.

use std::process::Command;

use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use crate::fixture::Net;
use crate::service::Adapter;

#[test]
#[ignore = "needs npm and curl"]
fn a_generated_client_and_the_guide_s_curl_pay_through_the_adapter() {
    let mut spec = Spec::local(4, 8, "pbft", FaultModel::Byzantine).unwrap();
    spec.currencies = vec![("EUR".into(), 2)];
    let mut net = Net::write(&spec);
    net.start_all();
    let folder = &net.folder;
    let [payer, payee] = [0, 1].map(|member| {
        Adapter::start(
            folder.command(&format!("adapter --member {member} --dir a{member} --listen 127.0.0.1:0")),
        )
    });
    let run = |script: &str| {
        let output = Command::new("sh").args(["-ec", script]).current_dir(folder.path("")).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };

    let guide = include_str!("../../../../../docs/guides/adapter.md");
    let (curl, _) = guide[guide.find("curl -X PUT").unwrap()..].split_once("```").unwrap();
    assert!(run(&curl.replace("localhost:8080", &payer.address)).contains(r#""status":"settled""#));

    folder.write("openapi.json", &payer.get("/openapi.json").body);
    folder.write("package.json", include_str!("package.json"));
    folder.write("pay.ts", include_str!("pay.ts"));
    run("npm install --ignore-scripts --no-audit --no-fund && npm run build");
    let credits = run(&format!("node pay.js http://{} http://{}", payer.address, payee.address));
    assert_eq!(credits, "10.50 \n1.25 Invoice 18\n3.00 Order 19\n");
}
