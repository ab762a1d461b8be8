//! Hashes the sources that define a snapshot's layout and meaning, for `SNAPSHOT_FORMAT`.

use walkdir::WalkDir;
use xxhash_rust::xxh3::Xxh3;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut hasher = Xxh3::new();
    for path in [
        "src",
        "../kiln-consent/src",
        "../kiln-protocol/proto/common.proto",
        "../kiln-protocol/proto/dialogue.proto",
        "../kiln-protocol/proto/record.proto",
        "../kiln-protocol/proto/sequence.proto",
        "../kiln-protocol/src/ids.rs",
    ] {
        println!("cargo:rerun-if-changed={path}");
        for entry in WalkDir::new(path).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                hasher.update(&std::fs::read(entry.path())?);
            }
        }
    }
    println!("cargo:rustc-env=KILN_SNAPSHOT_FORMAT={}", hasher.digest());
    Ok(())
}
