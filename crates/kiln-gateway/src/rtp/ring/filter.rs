//! Assembles the eBPF socket filter at start-up, so that a build needs no BPF compiler.

use object::write::{Object, Relocation, Symbol, SymbolSection};
use object::{
    Architecture, BinaryFormat, Endianness, RelocationFlags, SectionKind, SymbolFlags, SymbolKind,
    SymbolScope,
};
use rbpf::ebpf::{INSN_SIZE, LD_DW_IMM};

pub(super) const PROGRAM_NAME: &str = "kiln_rtp";
pub(super) const MAP_NAMES: [&str; 2] = ["counters", "records"];
/// About 80 ms of 2,000 calls. A larger ring would only occupy more of the cache.
pub(super) const RING_BYTES: usize = 2 << 20;
/// A record is this much of the IP header, then the UDP header, the payload and unused bytes.
pub(super) const IP_PREFIX_BYTES: usize = 24;
/// The verifier needs constant sizes. With the ring's 8-byte header, these fill whole cache lines.
/// The first holds 20 ms of SRTP, and the second 40 ms.
pub(super) const RECORD_BYTES: [usize; 2] = [248, 504];
const ARRAY_MAP_TYPE: u32 = 2;
const RING_MAP_TYPE: u32 = 27;
/// The type, key size, value size, length and flags of each of [`MAP_NAMES`].
const MAP_DEFINITIONS: [[u32; 5]; 2] = [
    [ARRAY_MAP_TYPE, 4, 8, 1 << 16, 0],
    [RING_MAP_TYPE, 0, 0, RING_BYTES as u32, 0],
];

/// `lddw` takes an index into [`MAP_NAMES`]. The result is the number of bytes that the socket queues.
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

/// Returns the filter and its maps as an ELF object.
pub(super) fn build_object() -> anyhow::Result<Vec<u8>> {
    let source: String = (build_source().lines())
        .flat_map(|line| [line.split(';').next().unwrap_or_default(), "\n"])
        .collect();
    let code = rbpf::assembler::assemble(&source).map_err(anyhow::Error::msg)?;
    let mut object = Object::new(BinaryFormat::Elf, Architecture::Bpf, Endianness::Little);
    let code_section = object.add_section(Vec::new(), b"socket".into(), SectionKind::Text);
    let map_section = object.add_section(Vec::new(), b"maps".into(), SectionKind::Data);
    let license_section = object.add_section(Vec::new(), b"license".into(), SectionKind::Data);
    object.set_section_data(
        license_section,
        concat!(env!("CARGO_PKG_LICENSE"), "\0").as_bytes(),
        1,
    );
    let mut add_symbol = |name: &str, kind, section, data: &[u8]| {
        let symbol = Symbol {
            name: name.into(),
            value: object.append_section_data(section, data, 4),
            size: data.len() as u64,
            kind,
            scope: SymbolScope::Dynamic,
            weak: false,
            section: SymbolSection::Section(section),
            flags: SymbolFlags::None,
        };
        object.add_symbol(symbol)
    };
    add_symbol(PROGRAM_NAME, SymbolKind::Text, code_section, &code);
    let map_symbols = [0, 1].map(|index| {
        let definition = MAP_DEFINITIONS[index].map(u32::to_le_bytes).concat();
        add_symbol(MAP_NAMES[index], SymbolKind::Data, map_section, &definition)
    });
    for (index, instruction) in code.chunks(INSN_SIZE).enumerate() {
        if let [LD_DW_IMM, _, _, _, map_index, ..] = *instruction {
            let relocation = Relocation {
                offset: (index * INSN_SIZE) as u64,
                symbol: map_symbols[usize::from(map_index)],
                addend: 0,
                flags: RelocationFlags::Elf {
                    r_type: object::elf::R_BPF_64_64,
                },
            };
            object.add_relocation(code_section, relocation)?;
        }
    }
    Ok(object.write()?)
}
