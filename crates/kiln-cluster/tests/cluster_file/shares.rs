use kiln_cluster::{ClusterConfig, HostOptions, HostRecord, HostState, NodeSpec, Port, Share};

use crate::{format_file, format_host, load_text};

fn find_node(config: &ClusterConfig, name: &str) -> NodeSpec {
    let mut nodes = config.topology.iter_nodes();
    nodes.find(|node| node.name == name).unwrap()
}

#[test]
fn added_host_changes_shares_but_no_address_or_shared_setting() {
    let added_host = format_host("h3", 1, 7300, "controllers = 2\nworkers = { tts = 3 }");
    let before = load_text(&format_file(), &[]).unwrap();
    let after = load_text(&(format_file() + &added_host), &[]).unwrap();
    assert!((after.topology.list_nodes()).starts_with(&before.topology.list_nodes()));
    assert_eq!(
        toml::to_string(&before.settings),
        toml::to_string(&after.settings)
    );
    let expected = Share {
        peer_count: 5,
        rated_call_count: 2,
    };
    assert_eq!(
        after.compute_share(&find_node(&after, "controller-h3-1")),
        expected
    );
    for (name, key) in [("tts-h1-1", 1), ("tts-h3-0", 2)] {
        let share = after.compute_worker_share(&find_node(&after, name));
        assert_eq!((share.key, share.peer_keys), (key, vec![0, 1, 2, 3, 4]));
    }
}

/// Returns a file with the pool `main`, and a host of it in zone 0 for each of `states`.
fn load_pool(states: &[HostState]) -> ClusterConfig {
    let pool = "claims.max_in_flight = 5\n[pool.main]\ncalls = 90\ncontrollers = 2\nlog_replicas = 1\nworkers = { tts = 1, tool = 2 }";
    let mut config = load_text(pool, &[]).unwrap();
    let options = HostOptions {
        pool: Some("main".into()),
        zone: Some(0),
        ..Default::default()
    };
    let records = states.iter().map(|state| HostRecord {
        state: (*state).into(),
        granted_slot_count: Some(if *state == HostState::Up { 1 } else { 3 }),
        ..config
            .build_host_record(state.get_name(), &options)
            .unwrap()
    });
    config.set_hosts(&Vec::from_iter(records));
    config
}

#[test]
fn rating_is_the_sum_over_the_hosts_that_do_not_leave() {
    let config = load_pool(&HostState::ALL);
    assert_eq!(config.compute_rating(), 270);
    let share = config.compute_share(&find_node(&config, "controller-up-1"));
    assert_eq!((share.rated_call_count, share.peer_count), (45, 270 / 45));
}

#[test]
fn others_count_a_worker_only_while_its_host_is_up_and_it_has_a_slot() {
    let config = load_pool(&HostState::ALL);
    let compute_share = |name| config.compute_worker_share(&find_node(&config, name));
    let share = compute_share("tts-up-0");
    assert_eq!(share.peer_keys, [share.key]);
    assert_eq!(share.controllers.unwrap().len(), 8);
    for name in ["tts-joining-0", "tts-leaving-0"] {
        let other = compute_share(name);
        assert_eq!(other.peer_keys, [other.key, share.key]);
    }
    let [first, second] = ["tool-up-0", "tool-up-1"].map(compute_share);
    assert_eq!((first.slot_count, second.slot_count), (Some(1), Some(0)));
    assert_eq!(second.peer_keys, [first.key]);
}

#[test]
fn log_replicas_divide_the_load_by_groups() {
    let config = load_text(&format_file().replace("[0]", "[0, 4]"), &[]).unwrap();
    let node = find_node(&config, "log-h1-4");
    assert_eq!(config.compute_share(&node).peer_count, 2);
    assert_eq!(node.get_address(Port::Main), "127.0.0.1:7122");
}

#[test]
fn public_ip_belongs_to_one_host() {
    let text = format_file().replace("zone = 1", "zone = 1\npublic_ip = '203.0.113.7'");
    let config = load_text(
        &text.replace("controllers = 1", "controllers = 1\ngateways = 1"),
        &[],
    );
    let addresses = ["gateway-h0-0", "gateway-h1-0"]
        .map(|name| find_node(config.as_ref().unwrap(), name).public_ip);
    assert_eq!(addresses, [None, "203.0.113.7".parse().ok()]);
}
