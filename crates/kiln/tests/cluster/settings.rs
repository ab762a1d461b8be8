//! Settings that `kiln cluster check` refuses.

use crate::directory::ClusterDirectory;

const EXAMPLE: &str = include_str!("../../../../deploy/cluster.toml");

fn complete_example() -> String {
    EXAMPLE
        .replacen("# token = \"\"", "token = \"claims-token\"", 1)
        .replacen("# token = \"\"", "token = \"a-test-console-token\"", 1)
}

#[test]
fn settings_that_would_fail_at_their_first_use_are_refused() {
    let directory = ClusterDirectory::new();
    let text = &complete_example();
    let write_config =
        |text: &str| std::fs::write(directory.0.path().join("cluster.toml"), text).unwrap();
    write_config(text);
    for name in ["other", "tls"] {
        directory.read_output(&format!(
            "cluster certificates --config cluster.toml {name}"
        ));
    }
    directory.read_output("cluster check --config cluster.toml");
    let mismatched_key =
        "[console]\ncertificate_file = 'tls/node.pem'\nkey_file = 'other/node.key'";
    for (valid, invalid, key) in [
        ("claims.example.com", "claims.example.com ", "claims.url"),
        ("claims.example.com", "", "claims.url"),
        ("claims-token", "claims-token\\n", "claims.token"),
        (
            "claims-token",
            "replace-with-the-claims-token",
            "claims.token",
        ),
        (
            "a-test-console",
            "replace-with-a-long-random",
            "console.token",
        ),
        (
            "# metrics_token = \"",
            "metrics_token = \"replace-with-another-token",
            "console.metrics_token",
        ),
        (text, EXAMPLE, "console.token"),
        ("models = \"speech\"", "", "`models`"),
        ("[console]", mismatched_key, "console.certificate_file"),
    ] {
        write_config(&text.replace(valid, invalid));
        let output = directory.run_command("cluster check --config cluster.toml");
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && error.contains(key),
            "{invalid}: {error}"
        );
    }
}

#[test]
fn twilio_settings_are_checked_for_the_gateways_address() {
    let directory = ClusterDirectory::new();
    let text = &complete_example();
    let write_file =
        |name: &str, text: &str| std::fs::write(directory.0.path().join(name), text).unwrap();
    write_file("cluster.toml", text);
    write_file("token", "secret");
    directory.read_output("cluster certificates --config cluster.toml tls");
    let section = "[gateway.twilio]\nauth_token_file = 'token'\naccount_sid = 'AC1'";
    for (setting, is_valid) in [("public_url = 'https://a.example'", true), ("", false)] {
        write_file("cluster.toml", &format!("{text}\n{section}\n{setting}"));
        let output = directory.run_command("cluster check --config cluster.toml");
        assert_eq!(output.status.success(), is_valid, "{output:?}");
    }
}
