use kiln_audio::{FRAME_BYTES, g711, vad};

use super::*;

fn build_frames() -> Vec<ScriptFrame> {
    let caller = CallerWordFrame {
        text: "kitchen".into(),
        mishearing: None,
        position: 3,
        frame_count: 18,
        score: 1.0,
    };
    let prompt = AgentWordFrame {
        text: "£1,250.".into(),
        word_index: 300,
        position: 16,
        frame_count: 17,
        frame_index: 70_000,
        is_fixed_prompt: true,
        ..Default::default()
    };
    let reply = AgentWordFrame {
        is_fixed_prompt: false,
        turn: 7,
        step: 1,
        term: 2,
        attempt: 41,
        transcript_hash: 0xFEDC_BA98_7654_3210,
        ..prompt
    };
    vec![
        ScriptFrame::Silence,
        ScriptFrame::Caller(caller),
        ScriptFrame::Caller(CallerWordFrame {
            mishearing: Some("chicken".into()),
            score: 0.0,
            ..caller
        }),
        ScriptFrame::Noise,
        ScriptFrame::Agent(prompt),
        ScriptFrame::Silence,
        ScriptFrame::Agent(reply),
    ]
}

#[test]
fn frames_survive_alaw_and_pcm_conversion() {
    let mut encoder = ScriptEncoder::new(1);
    for expected in build_frames().repeat(100) {
        let mut frame = encoder.encode_frame(&expected);
        for _ in 0..3 {
            assert_eq!(decode_frame(&frame), expected);
            assert_eq!(vad::is_speech(&frame), expected != ScriptFrame::Silence);
            g711::convert_ulaw_to_alaw(&mut frame);
            g711::convert_alaw_to_ulaw(&mut frame);
            frame = g711::encode_frame(&g711::decode_frame(&frame));
        }
    }
}

#[test]
fn any_corrupted_nibble_turns_a_word_into_noise() {
    let frame = ScriptEncoder::new(2).encode_frame(&build_frames()[1]);
    for index in 0..FRAME_BYTES {
        for bit in [0x04, 0x08, 0x10, 0x80] {
            let mut corrupted = frame;
            corrupted[index] ^= bit;
            assert_eq!(
                decode_frame(&corrupted),
                ScriptFrame::Noise,
                "sample {index}"
            );
        }
    }
}

#[test]
fn unused_bits_differ_between_frames() {
    let mut encoder = ScriptEncoder::new(3);
    for content in build_frames() {
        assert_ne!(
            encoder.encode_frame(&content),
            encoder.encode_frame(&content)
        );
    }
}

#[test]
fn stream_decoder_finds_words_at_every_alignment() {
    let mut encoder = ScriptEncoder::new(4);
    for shift in 0..FRAME_BYTES {
        let mut samples = vec![g711::ULAW_SILENCE; shift];
        let mut expected = Vec::new();
        for content in build_frames() {
            if matches!(content, ScriptFrame::Caller(_) | ScriptFrame::Agent(_)) {
                expected.push((samples.len() as u64, content));
            }
            samples.extend(encoder.encode_frame(&content));
        }
        for packet_bytes in [80, FRAME_BYTES, 240] {
            let (mut decoder, mut words) = (StreamDecoder::new(), Vec::new());
            for packet in samples.chunks(packet_bytes) {
                decoder.push_samples(packet, |offset, word| words.push((offset, word)));
            }
            assert_eq!(
                words, expected,
                "shift {shift}, packet_bytes {packet_bytes}"
            );
        }
    }
}

#[test]
fn long_words_are_truncated_at_a_character_boundary() {
    assert_eq!(WordText::new(&"€".repeat(20)).as_str(), "€".repeat(10));
}

#[test]
fn decodes_a_frame_from_the_documented_python_encoder() {
    let hex = "\
        ae31b62629aa26222d222a25bebdbebdbaa5a5a22221a5b23e393621aab52da93e26b2b1adb622b1\
        2aae39a22d3e292da5a526b5ad3eb1a2a5b93239b636aaaab225353ab1b22db22635bea1b2352529\
        aaa221be31313e21ad39a53a313e2d39a13a3539b93a3521312935293d392935313eae3db12d2931\
        32aa212a31b52136313ea2b22aa1352e213931be3a3d3ebdbaa6aa2d313dbe2e2225ba36b2b1a63a";
    let frame =
        std::array::from_fn(|index| u8::from_str_radix(&hex[2 * index..][..2], 16).unwrap());
    assert_eq!(decode_frame(&frame), build_frames()[1]);
}
