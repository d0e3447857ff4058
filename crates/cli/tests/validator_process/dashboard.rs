//! The dashboard's queries, on a real Prometheus that scrapes a network under load.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use switchyard_harness::ports::Host;
use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use crate::fixture::Net;
use crate::{PATIENCE, Running};

fn start(command: &mut Command) -> Running {
    Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
}

/// Each series' value. There are none while the server is starting.
fn values(server: &str, query: &str) -> Vec<f64> {
    let query = query.replace("$instance", ".+").replace("$__rate_interval", "10s");
    let mut curl = Command::new("curl");
    curl.args(["--noproxy", "*", "--max-time", "10", "--data-urlencode", &format!("query={query}")]);
    let output = curl.arg(format!("http://{server}/api/v1/query")).output().unwrap();
    let reply: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    assert_ne!(reply["errorType"], "bad_data", "{query}: {reply}");
    let series = reply["data"]["result"].as_array().into_iter().flatten();
    series.map(|series| series["value"][1].as_str().unwrap().parse().unwrap()).collect()
}

#[test]
#[ignore = "needs Prometheus and curl"]
fn every_query_of_the_dashboard_gets_data() {
    let spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    let mut net = Net::write(&spec);
    net.start_all();
    let (folder, hosts) = (&net.folder, Host::free_on_loopback(2).unwrap());
    let (observer, server) = (hosts[0].listen(), hosts[1].listen().http.to_string());
    let targets = Vec::from_iter(spec.hosts.iter().chain(&hosts[..1]).map(|host| host.listen().http));
    let job =
        json!({"job_name": "switchyard", "scrape_interval": "1s", "static_configs": [{"targets": targets}]});
    folder.write("prometheus.yml", &json!({"scrape_configs": [job]}).to_string());
    let listen = format!("--listen-api {} --listen-http {}", observer.api, observer.http);
    let _running = [
        &mut folder.command(&format!("observer --dir observer {listen}")),
        &mut folder.command("bench --rate 200 --seconds 60 --warm-up 0"),
        Command::new("prometheus").current_dir(folder.path("")).args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
            &format!("--web.listen-address={server}"),
        ]),
    ]
    .map(start);

    let dashboard: Value = serde_json::from_str(include_str!("../../../../deploy/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|panel| panel["type"] != "row");
    let mut open = Vec::new();
    for panel in panels {
        let queries =
            panel["targets"].as_array().unwrap().iter().map(|target| target["expr"].as_str().unwrap());
        open.extend(queries.map(|query| (panel["title"].as_str().unwrap(), query)));
    }
    let instances = dashboard["templating"]["list"][1]["query"].as_str().unwrap();
    open.push((
        "Machines",
        instances.strip_prefix("label_values(").unwrap().strip_suffix(", instance)").unwrap(),
    ));
    let busy = ["Ready", "Transfers", "Wait for a block", "Refusals by cause", "Calls", "Oldest block held"];
    assert!(busy.iter().all(|title| open.iter().any(|(its, _)| its == title)));

    let began = Instant::now();
    while !open.is_empty() {
        assert!(began.elapsed() < PATIENCE, "these have no data: {open:#?}");
        assert_eq!(folder.run("receipt --from 0 --name never").json["error"], "not_found");
        std::thread::sleep(Duration::from_millis(500));
        open.retain(|(title, query)| {
            !values(&server, query)
                .iter()
                .any(|value| value.is_finite() && (*value > 0.0 || !busy.contains(title)))
        });
    }
}
