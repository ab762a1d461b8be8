//! Assembles the eBPF socket filter at start-up, so that a build needs no BPF compiler.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use aya_obj::generated::{BPF_PSEUDO_MAP_FD, SO_ATTACH_BPF, bpf_attr, bpf_cmd, bpf_prog_type};
use nix::libc;
use rbpf::ebpf::{INSN_SIZE, LD_DW_IMM};

/// About 80 ms of 2,000 calls. A larger ring would only occupy more of the cache.
pub(super) const RING_BYTES: usize = 2 << 20;
/// A record is this much of the IP header, then the UDP header, the payload and unused bytes.
pub(super) const IP_PREFIX_BYTES: usize = 24;
/// The verifier needs constant sizes. With the ring's 8-byte header, these fill whole cache lines.
/// The first holds 20 ms of SRTP, and the second 40 ms.
pub(super) const RECORD_BYTES: [usize; 2] = [248, 504];

/// `lddw` takes 0 for the counters and 1 for the ring. The result is the number of bytes that the socket queues.
fn build_source() -> String {
    let [small_bytes, large_bytes] = RECORD_BYTES;
    let [max_small_length, max_length] = RECORD_BYTES.map(|bytes| bytes - IP_PREFIX_BYTES);
    // Each `+5` skips this. One core receives a flow's packets, so the increments need not be atomic.
    let queue_packet = "ldxw r1, [r7+0]
        add r1, 1
        stxw [r7+0], r1
        mov r0, -1
        exit";
    // Each `+8` skips this.
    let discard_record = format!(
        "mov r1, r9
        mov r2, 1               ; BPF_RB_NO_WAKEUP
        call 133                ; ringbuf_discard
        {queue_packet}"
    );
    format!(
        "mov r6, r1
        ldabsh 2                ; destination port
        stxw [r10-4], r0
        xor r0, 1
        stxw [r10-8], r0
        lddw r1, 0
        mov r2, r10
        add r2, -4
        call 1                  ; map_lookup_elem
        jne r0, 0, +1
        exit
        mov r7, r0              ; address of queued_count and diverted_count
        lddw r1, 0
        mov r2, r10
        add r2, -8
        call 1
        jne r0, 0, +1
        exit
        ldxw r2, [r0+0]         ; drained_count
        ldxw r1, [r7+0]
        jeq r1, r2, +5
        {queue_packet}
        ldxw r8, [r6+0]         ; length, with the UDP header
        jgt r8, 0, +5
        {queue_packet}
        jle r8, {max_length}, +5
        {queue_packet}
        lddw r1, 1
        mov r2, {small_bytes}
        jle r8, {max_small_length}, +1
        mov r2, {large_bytes}
        mov r3, 0
        call 131                ; ringbuf_reserve
        jne r0, 0, +5
        {queue_packet}
        mov r9, r0
        mov r1, r6
        mov r2, 0
        mov r3, r9
        mov r4, {IP_PREFIX_BYTES}
        mov r5, 1               ; BPF_HDR_START_NET
        call 68                 ; skb_load_bytes_relative
        jeq r0, 0, +8
        {discard_record}
        mov r1, r6
        mov r2, 0
        mov r3, r9
        add r3, {IP_PREFIX_BYTES}
        mov r4, r8
        call 26                 ; skb_load_bytes
        jeq r0, 0, +8
        {discard_record}
        mov r1, r9
        mov r2, 1
        call 132                ; ringbuf_submit
        ldxw r1, [r7+4]
        add r1, 1
        stxw [r7+4], r1
        mov r0, 0
        exit"
    )
}

/// The loaded program. `aya`'s loader is not used, because it parses 6 MB of the kernel's type information.
pub(super) struct Filter(OwnedFd);

impl Filter {
    /// Loads the program for `maps`, which are the counters and the ring.
    #[allow(unsafe_code)]
    pub fn load(maps: [BorrowedFd; 2]) -> anyhow::Result<Self> {
        let source: String = (build_source().lines())
            .flat_map(|line| [line.split(';').next().unwrap_or_default(), "\n"])
            .collect();
        let mut code = rbpf::assembler::assemble(&source).map_err(anyhow::Error::msg)?;
        for instruction in code.as_chunks_mut::<INSN_SIZE>().0 {
            if let [LD_DW_IMM, registers, _, _, operand @ ..] = instruction {
                *registers |= (BPF_PSEUDO_MAP_FD as u8) << 4;
                *operand = maps[usize::from(operand[0])].as_raw_fd().to_le_bytes();
            }
        }
        let license = concat!(env!("CARGO_PKG_LICENSE"), "\0");
        // SAFETY: `bpf_attr` holds only integers. The kernel only reads it, `code` and `license`, and
        // returns a descriptor that nothing else owns.
        unsafe {
            let mut attributes: bpf_attr = std::mem::zeroed();
            let program = &mut attributes.__bindgen_anon_3;
            program.prog_type = bpf_prog_type::BPF_PROG_TYPE_SOCKET_FILTER as u32;
            program.insn_cnt = (code.len() / INSN_SIZE) as u32;
            (program.insns, program.license) = (code.as_ptr() as u64, license.as_ptr() as u64);
            let (command, length) = (bpf_cmd::BPF_PROG_LOAD as libc::c_int, size_of::<bpf_attr>());
            let result = libc::syscall(libc::SYS_bpf, command, &raw mut attributes, length);
            let descriptor = nix::errno::Errno::result(result).map_err(io::Error::from)?;
            Ok(Self(OwnedFd::from_raw_fd(descriptor as libc::c_int)))
        }
    }

    #[allow(unsafe_code)]
    pub fn attach_socket(&self, socket: impl AsFd) -> io::Result<()> {
        let descriptor = self.0.as_raw_fd();
        // SAFETY: the kernel only reads the bytes of `descriptor`.
        let result = unsafe {
            libc::setsockopt(
                socket.as_fd().as_raw_fd(),
                libc::SOL_SOCKET,
                SO_ATTACH_BPF as libc::c_int,
                (&raw const descriptor).cast(),
                size_of_val(&descriptor) as libc::socklen_t,
            )
        };
        Ok(nix::errno::Errno::result(result).map(drop)?)
    }
}
