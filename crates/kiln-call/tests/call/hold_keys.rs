//! Keys that a gateway logs while a transfer rings.

use kiln_models::script::ScriptFrame;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;

use crate::session::Session;

#[test]
fn key_on_hold_enters_no_turn() {
    for (flags, expected) in [(0, true), (CallerFrame::ON_HOLD, false)] {
        let mut session = Session::start_after_greeting();
        session.send_frame(ScriptFrame::Silence, flags, b'5');
        session.send_silence(6_000);
        let has_utterance =
            (session.iter_records()).any(|kind| matches!(kind, Kind::UtteranceFinalized(_)));
        assert_eq!(has_utterance, expected);
    }
}
