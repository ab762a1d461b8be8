//! Maps the program's code with huge pages, which all its processes share. A node wakes with a cold
//! TLB, and its hot functions are spread over 40 MB. See `journal/huge-text.md`.

use std::ops::Range;

use procfs::process::{MMPermissions, MMapPath, Process};

/// From Linux's `mman-common.h`. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// The kernel or the file system may refuse, which only costs CPU time.
#[allow(unsafe_code)]
pub(crate) fn request_huge_pages(addresses: Range<usize>) {
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: this advice changes neither the contents nor the validity of the range.
        unsafe { libc::madvise(addresses.start as *mut _, addresses.len(), advice) };
    }
}

/// Asks for huge pages for the program's read-only mappings.
pub(crate) fn request_huge_text() -> procfs::ProcResult<()> {
    let process = Process::myself()?;
    let program = MMapPath::Path(process.exe()?);
    for map in process.maps()? {
        if map.pathname == program && !map.perms.contains(MMPermissions::WRITE) {
            request_huge_pages(map.address.0 as usize..map.address.1 as usize);
        }
    }
    Ok(())
}
