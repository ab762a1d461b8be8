//! Generates the Rust types of the messages in `proto/log.proto`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["log.proto"], ["proto", "../kiln-protocol/proto"])?;
    prost_build::Config::new()
        .bytes(["."])
        .extern_path(".kiln.common", "::kiln_protocol")
        .extern_path(".kiln.log.SlotOwner", "::kiln_archive::SlotOwner")
        .extern_path(".kiln.dialogue", "::kiln_protocol::dialogue")
        .extern_path(".kiln.sequence", "::kiln_protocol::sequence")
        .extern_path(".kiln.log.AudioPart", "::kiln_archive::AudioPart")
        .extern_path(".kiln.log.LoggedRecord", "::kiln_archive::LoggedRecord")
        .compile_fds(descriptors)?;
    Ok(())
}
