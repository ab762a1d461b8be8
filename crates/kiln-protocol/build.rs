//! Generates the Rust types of the messages in `proto/`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = ["dialogue", "ingest", "node", "record", "sequence", "worker"]
        .map(|name| format!("{name}.proto"));
    let mut config = prost_build::Config::new();
    config
        .bytes(["."])
        .btree_map(["."])
        .boxed(".kiln.dialogue.Plan.consent")
        .boxed(".kiln.dialogue.Plan.transfer")
        .field_attribute(".kiln.dialogue.Plan.next_step", "#[serde(skip)]")
        .boxed(".kiln.worker.Request.speech")
        .boxed(".kiln.ingest.EndCall.transfer")
        .boxed(".kiln.record.UtteranceFinalized.revision")
        .extern_path(".kiln.common", "crate");
    for package in [
        ".kiln.dialogue",
        ".kiln.node",
        ".kiln.record",
        ".kiln.sequence",
    ] {
        config.type_attribute(
            package,
            "#[derive(serde::Serialize, serde::Deserialize)] #[serde(rename_all = \"snake_case\")]",
        );
    }
    config.compile_fds(protox::compile(files, ["proto"])?)?;
    Ok(())
}
