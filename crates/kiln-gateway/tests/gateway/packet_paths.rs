//! A call is the same through the packet ring and the raw socket as through its own sockets.

use base64_simd::STANDARD;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::cluster::{Cluster, wait_until};
use crate::sip::create_srtp_context;
use crate::sip_carrier::{Carrier, bind_socket, build_rtp_packet, parse_media_address};

const PACKET_COUNT: u16 = 20;

/// Makes a call with SRTP from behind NAT, and returns how many of its packets came through the ring.
fn count_ring_packets_of_call(is_enabled: bool) -> u64 {
    let mut cluster = Cluster::start();
    cluster.settings.sip.packet_ring = is_enabled;
    cluster.settings.sip.raw_socket = is_enabled;
    let gateway = cluster.start_gateway();
    let mut carrier = Carrier::new(gateway.sip_address);
    let key = STANDARD.encode_to_string([5; 30]);
    let attribute = format!("crypto:1 AES_CM_128_HMAC_SHA1_80 inline:{key}");
    let answer = carrier.send_invite(&attribute);
    let media_address = parse_media_address(&answer);
    carrier.media_socket = bind_socket();
    let mut encryptor = create_srtp_context(&format!("a={attribute}"));
    for sequence in 0..PACKET_COUNT {
        let packet = (encryptor.encrypt_rtp(&build_rtp_packet(sequence, sequence as u8))).unwrap();
        (carrier.media_socket.send_to(&packet, media_address)).unwrap();
    }
    let expected_audio = Vec::from_iter((0..PACKET_COUNT).map(|sequence| (0, sequence as u8)));
    cluster.wait_for_controller(|state| state.list_audio() == expected_audio);

    cluster.lock_controller().play_frame([9; 160]);
    let mut decryptor = create_srtp_context(&answer);
    wait_until(|| {
        let (packet, source) = carrier.receive_rtp();
        assert_eq!(source, media_address);
        decryptor.decrypt_rtp(&packet).unwrap()[12..] == [9; 160]
    });
    let get_counter = |name: &str| gateway.node.get_status().counters[name];
    wait_until(|| get_counter("rtp_packets_received") == u64::from(PACKET_COUNT));
    get_counter("rtp_ring_packets")
}

#[test]
fn call_uses_its_own_sockets_if_both_settings_are_off() {
    assert_eq!(count_ring_packets_of_call(false), 0);
}

/// The gateway's thread inherits the capabilities of the test's thread.
#[test]
fn call_uses_the_ring_with_the_capabilities_of_the_systemd_unit_and_its_own_sockets_without() {
    let mut sets = capabilities(None).unwrap();
    let unit_capabilities = CapabilitySet::BPF | CapabilitySet::NET_RAW;
    if sets.effective.contains(unit_capabilities) {
        sets.effective = unit_capabilities;
        set_capabilities(None, sets).unwrap();
        let ring_packet_count = count_ring_packets_of_call(true);
        // A user namespace's capabilities do not allow eBPF.
        if std::fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| map.contains("4294967295"))
        {
            assert_eq!(ring_packet_count, u64::from(PACKET_COUNT));
        }
    }
    sets.effective = CapabilitySet::empty();
    set_capabilities(None, sets).unwrap();
    let ring_packet_count = count_ring_packets_of_call(true);
    if std::fs::read("/proc/sys/kernel/unprivileged_bpf_disabled").ok() != Some(b"0\n".into()) {
        assert_eq!(ring_packet_count, 0);
    }
}
