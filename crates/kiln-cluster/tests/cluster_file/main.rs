//! Loading a cluster file, and what nodes derive from it.

mod loading;
mod shares;

use kiln_cluster::{ClusterConfig, Override};

fn format_host(name: &str, zone: u32, first_port: u16, nodes: &str) -> String {
    format!(
        "[[host]]\nname = \"{name}\"\naddress = \"127.0.0.1\"\nzone = {zone}\nfirst_port = {first_port}\n{nodes}\n"
    )
}

/// Three hosts, each with a controller, a log replica and two `tts` workers.
fn format_file() -> String {
    let nodes = "controllers = 1\nlog_groups = [0]\nworkers = { tts = 2 }";
    let hosts =
        (0..3).map(|zone| format_host(&format!("h{zone}"), zone, 7000 + 100 * zone as u16, nodes));
    format!("calls = 10\n{}", hosts.collect::<String>())
}

fn load_text(text: &str, overrides: &[&str]) -> anyhow::Result<ClusterConfig> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    std::fs::write(&path, text).unwrap();
    let overrides: Vec<Override> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    ClusterConfig::load(&path, &overrides)
}
