//! Mutual TLS certificates of a running cluster.

use std::time::Duration;

use kiln_cluster::ClusterConfig;
use kiln_net::BlockingConnection;
use kiln_protocol::node::Service;

use crate::directory::{ClusterDirectory, wait_until};
use crate::operation::{read_pid, read_status};
use crate::storage::run_script;

/// Issues `tls/node.pem` until `$END_DATE`, and `tls/renewed.pem`.
const ISSUE_SCRIPT: &str = "rm -rf tls; mkdir tls; cd tls; touch index; echo 01 > serial
printf '%s\\n' [ca] default_ca=ca database=index serial=serial new_certs_dir=. default_md=sha256 \
    policy=policy unique_subject=no x509_extensions=node [policy] commonName=supplied \
    [node] subjectAltName=DNS:kiln-node extendedKeyUsage=serverAuth,clientAuth > config
new_key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
openssl req -x509 $new_key -keyout ca.key -out ca.pem -subj /CN=ca -days 100
openssl req $new_key -keyout node.key -out request -subj /CN=kiln-node
sign='openssl ca -batch -notext -config config -cert ca.pem -keyfile ca.key -in request'
$sign -out node.pem -enddate $END_DATE
$sign -out renewed.pem -days 100";

fn build_start_command(directory: &ClusterDirectory) -> String {
    let path = directory.0.path().display();
    format!("cluster up --calls=4 --set=tls_directory={path}/tls --set=log.drain_timeout_ms=1000")
}

#[test]
fn reload_applies_a_certificate_that_was_renewed_after_its_expiry() {
    let directory = ClusterDirectory::new();
    let has_expired = || {
        let script = "openssl verify -CAfile tls/ca.pem tls/node.pem 2>&1 || true";
        run_script(&directory, script).contains("expired")
    };
    let has_started = [20, 60, 150].into_iter().any(|validity_s| {
        let expiry = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(validity_s);
        let end_date = expiry.strftime("%y%m%d%H%M%SZ");
        run_script(
            &directory,
            &format!("set -f; END_DATE={end_date}; {ISSUE_SCRIPT}"),
        );
        let output =
            directory.run_command(&format!("{} --no-wait", build_start_command(&directory)));
        assert!(output.status.success() || has_expired(), "{output:?}");
        wait_until(|| {
            let output = directory.run_command("cluster status --json").stdout;
            let status: serde_json::Value = serde_json::from_slice(&output).unwrap_or_default();
            status["is_ready"] == true || has_expired()
        });
        let is_in_time = !has_expired();
        if !is_in_time {
            directory.read_output("cluster down");
        }
        is_in_time
    });
    assert!(has_started);
    wait_until(|| !directory.run_command("cluster check").status.success());
    run_script(&directory, "mv tls/renewed.pem tls/node.pem");
    directory.read_output("cluster reload");
    wait_until(|| read_status(&directory).0);
}

#[test]
fn reload_refuses_to_replace_a_valid_authority_in_one_step() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster certificates tls");
    directory.read_output(&build_start_command(&directory));
    let read_pids = || ["tts-z0m0-0", "console-z0m0-0"].map(|name| read_pid(&directory, name));
    let pids = read_pids();
    run_script(&directory, "rm -r tls");
    directory.read_output("cluster certificates tls");
    let output = directory.run_command("cluster reload");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("keep its authority"),
        "{output:?}"
    );
    assert_eq!(read_pids(), pids);
}

#[test]
fn key_of_a_worker_cannot_read_the_call_log() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster certificates tls");
    directory.read_output(&build_start_command(&directory));
    // The files that a worker's host receives.
    run_script(&directory, "cp -r tls/worker worker");
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let mut access = config.load_access().unwrap();
    access.tls = Some(kiln_net::Tls::load(&directory.0.path().join("worker")).unwrap());
    let reader = kiln_log::LogReader::new(&access, kiln_archive::Archive::in_memory());
    assert!(
        (0..5).all(|_| reader.list_live_calls().unwrap().unavailable_groups == [0]),
        "the log replicas answer a worker's key"
    );
    let controller = access
        .seeds
        .iter()
        .find(|seed| seed.name == "controller-z0m0-0");
    for service in [Service::Log, Service::Ingest, Service::Admin] {
        wait_until(|| {
            BlockingConnection::open(&controller.unwrap().address, service, &access)
                .and_then(|mut connection| connection.receive_bytes(Duration::from_secs(1)))
                .is_err_and(|error| error.to_string().contains("a worker's certificate"))
        });
    }

    let mut file = config.clone();
    file.settings.tls_directory = Some(directory.0.path().join("worker"));
    file.topology.hosts[0].name = "external".into();
    file.save(&config.resolve_path("worker.toml".as_ref()))
        .unwrap();
    let mut worker = directory
        .spawn_command("worker --stage=tts --name=tts-external-0 --config=.kiln/worker.toml");
    wait_until(|| {
        let address = controller.unwrap().address.as_str();
        (kiln_net::fetch_statuses([address], &access, Duration::from_secs(1)).into_iter())
            .flatten()
            .flatten()
            .any(|status| status.workers.contains_key("tts-external-0"))
    });
    worker.kill().unwrap();
    worker.wait().unwrap();
}

#[test]
#[should_panic(expected = "a gateway's key reads the call log")]
fn known_issue_key_of_a_gateway_cannot_read_the_call_log() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster certificates tls");
    directory.read_output(&build_start_command(&directory));
    // A gateway loads its key in the same way.
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let access = config.load_access().unwrap();
    let reader = kiln_log::LogReader::new(&access, kiln_archive::Archive::in_memory());
    assert!(
        (0..30).all(|_| reader.list_live_calls().unwrap().unavailable_groups == [0]),
        "a gateway's key reads the call log"
    );
}
