use kiln_cluster::ClusterConfig;

use crate::{format_file, load_text};

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    for (from, to) in [("\n", "\r\n"), ("calls", "\u{feff}calls")] {
        let config = load_text(&format_file().replace(from, to), &[]).unwrap();
        assert_eq!(config.topology.list_nodes().len(), 12);
    }
}

#[test]
fn error_names_the_file_and_the_key() {
    for (from, to, key) in [
        ("calls = 10", "", "`calls`"),
        ("calls", "call", "`call`"),
        ("[[host]]", "[[hosts]]", "`host`"),
        ("zone = 2", "zone = 3", "`host[2].zone`"),
        ("zone = 2", "zone = 1", "`host.log_groups`"),
        ("zone = 2", "zone = 2\nrack = 1", "`host[2].rack`"),
        (
            "zone = 2",
            "zone = 2\npublic_ip = 'a'",
            "`host[2].public_ip`",
        ),
        ("7200", "7150", "`host[2].first_port`"),
        ("h1", "h0", "`host[1].name`"),
        ("127.0.0.1", "127.0.0.1:7000", "`host[0].address`"),
        (
            "calls = 10",
            "calls = 10\nclaims.url = 'claims'",
            "`claims.url`",
        ),
        ("controllers = 1", "", "`host.controllers`"),
        ("tts", "speech", "`host[0].workers"),
        ("127.0.0.1", "host.example", "`tls_directory`"),
    ] {
        let error = load_text(&format_file().replace(from, to), &[]).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains("cluster.toml") && message.contains(key),
            "{message}"
        );
    }
}

#[test]
fn override_changes_a_setting_or_the_topology() {
    let overrides = ["calls=20", "advertise.log-h0-0=proxy:9"];
    let config = load_text(&format_file(), &overrides).unwrap();
    assert_eq!(config.settings.calls, 20);
    assert_eq!(config.topology.list_seeds()[0].address, "proxy:9");
    let error = load_text(&format_file(), &["cals=20"]).unwrap_err();
    assert!(format!("{error:#}").contains("`cals`"), "{error:#}");
}

#[test]
fn saved_file_loads_with_the_same_digest() {
    let overrides = [
        "controller.call.max_reprompts=2",
        "advertise.log-h0-0=proxy:9",
    ];
    let config = load_text(&format_file(), &overrides).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    config.save(file.path()).unwrap();
    let saved_config = ClusterConfig::load(file.path(), &[]).unwrap();
    let plain_config = load_text(&format_file(), &[]).unwrap();
    let [digest, saved_digest, plain_digest] =
        [config, saved_config, plain_config].map(|config| config.compute_file_digest().unwrap());
    assert_eq!(digest, saved_digest);
    assert_ne!(digest, plain_digest);
}
