//! RTP that waited in its socket, on a clock that the test controls.

use std::sync::Arc;
use std::time::Duration;

use kiln_gateway::core::*;
use kiln_protocol::frame::{CallerFrame, UplinkFrame, parse_packed};
use kiln_protocol::ingest::{ControllerControl, Downlink, controller_control::Kind};
use kiln_protocol::{ConnectionId, Timestamp};

use crate::drain::DiscardingPort;
use crate::sip_carrier::build_rtp_packet;

#[test]
fn any_audio_in_a_backlog_extends_a_hold_because_an_info_key_may_follow() {
    for (pause_ms, sample, expected) in [(20, 0xFE, false), (120, 0xFE, true), (120, b'0', true)] {
        let (mut now, connection) = (Timestamp::from_millis(10_000), ConnectionId::new(0, 0));
        let mut gateway = Gateway::new(&Default::default(), 0, Default::default(), [0; 32]);
        let (client, mut downlink) = (&mut gateway.ingest().client, Downlink::default());
        client.handle_connected(now, connection, 0);
        client.handle_downlink(now, connection, &downlink).unwrap();
        let source = CallSource::New {
            has_waited: false,
            caller_number: String::new(),
            dialled_number: None,
            playout_evidence: Default::default(),
            carrier_state: None,
        };
        let (events, _) = tokio::sync::mpsc::channel(EVENT_QUEUE_LENGTH);
        gateway.handle_command(now, 0, Command::Start(source, events));
        let address = ([192, 0, 2, 1], 4000).into();
        let parameters = RtpParameters::for_plain_audio(address, true, false);
        gateway.configure_rtp(now, 0, 0, Arc::new(DiscardingPort), parameters);
        downlink.controls.push(ControllerControl {
            stream: 0,
            kind: Some(Kind::Opened(Default::default())),
        });
        gateway
            .ingest()
            .client
            .handle_downlink(now, connection, &downlink)
            .unwrap();
        gateway.start_iteration(now);
        gateway.send_packets(&|| now);

        now += Duration::from_millis(pause_ms);
        gateway.start_iteration(now);
        gateway.send_packets(&|| now);
        for sequence in 0..20 {
            gateway.handle_packet(now, Some(0), address, &build_rtp_packet(sequence, sample));
        }
        let (_, uplink) = gateway.ingest().client.poll_uplink(now).unwrap();
        let frames = parse_packed::<UplinkFrame>(&uplink.frames).unwrap().iter();
        let flags = frames.map(|uplink| { uplink.frame }.has_flag(CallerFrame::PLAYOUT_LATE));
        assert_eq!(Vec::from_iter(flags), [expected; 20]);
    }
}
