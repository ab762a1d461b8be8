use kiln_cluster::{ClusterConfig, NodeSpec, Port, Share};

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
    for (name, peer_count, zone_peer_count, index_in_zone) in [
        ("controller-h0-0", 5, 1, 0),
        ("controller-h3-1", 5, 3, 2),
        ("tts-h1-1", 9, 5, 1),
        ("tts-h3-0", 9, 5, 2),
        ("log-h2-0", 1, 1, 0),
    ] {
        let expected = Share {
            peer_count,
            zone_peer_count,
            index_in_zone,
        };
        let node = find_node(&after, name);
        assert_eq!(after.topology.compute_share(&node), expected, "{name}");
    }
}

#[test]
fn log_replicas_divide_the_load_by_groups() {
    let config = load_text(&format_file().replace("[0]", "[0, 4]"), &[]).unwrap();
    let node = find_node(&config, "log-h1-4");
    assert_eq!(config.topology.compute_share(&node).peer_count, 2);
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
