//! Journal behaviour on real files and on the simulated disk.

mod files;
mod memory;

/// A blob whose content identifies `index`.
fn make_blob(index: usize, length: usize) -> Vec<u8> {
    format!("<{index}>").bytes().cycle().take(length).collect()
}
