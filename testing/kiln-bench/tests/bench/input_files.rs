//! Workloads and scripts load, or fail with the file, the key and the cause.

use std::path::Path;

use kiln_bench::Workload;
use kiln_bench::script::Script;

const PEAK: &str = include_str!("../../../../workloads/peak.toml");

fn list_toml_files(directory: &str) -> Vec<std::path::PathBuf> {
    let entries = std::fs::read_dir(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../..")
            .join(directory),
    )
    .unwrap();
    let paths: Vec<_> = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| {
            path.extension()
                .is_some_and(|extension| extension == "toml")
        })
        .collect();
    assert!(!paths.is_empty());
    paths
}

#[test]
fn every_shipped_workload_and_script_loads() {
    for path in list_toml_files("workloads") {
        assert_eq!(
            Workload::load(&path).unwrap().name.as_str(),
            path.file_stem().unwrap()
        );
    }
    for path in list_toml_files("scripts") {
        assert!(!Script::load(&path).unwrap().render_audio().is_empty());
    }
}

#[test]
fn trunks_keep_their_file_order_with_a_byte_order_mark_and_crlf() {
    let text = format!(
        "\u{feff}{}",
        PEAK.replace("carrier_a", "zulu").replace('\n', "\r\n")
    );
    let workload = Workload::parse("peak.toml", &text).unwrap();
    assert_eq!(
        workload.trunks.keys().collect::<Vec<_>>(),
        ["zulu", "carrier_b", "carrier_c"]
    );
}

#[test]
fn workload_changes_only_the_keys_of_its_base_that_it_names() {
    let parse = |text: &str| Workload::parse("mine.toml", text);
    let workload = parse("base = 'peak'\ncaller.regular.pause_probability = 0.5").unwrap();
    let regular = &workload.caller_types["regular"];
    assert_eq!(
        (regular.pause_probability, regular.speech_rate_wpm),
        (0.5, 170.0)
    );
    for (text, expected) in [
        ("base = 'peek'", "not a built-in"),
        ("base = 'peak'\ntraffic.redial = 1", "traffic.redial"),
    ] {
        let message = format!("{:#}", parse(text).unwrap_err());
        assert!(
            message.starts_with("mine.toml: ") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn invalid_workload_names_the_file_and_the_key() {
    let fault = "max_in_flight_fraction = 0.1\n[[fault]]\nduration_s = 1\naction = 'disconnect'\nrole = 'trunk'";
    for (original, replacement, expected) in [
        (
            "pause_probability = 0.08",
            "pause_probability = 8",
            "caller.regular: pause_probability must be from 0 to 1",
        ),
        (
            "pause_probability = 0.08",
            "pause_probabilty = 0.08",
            "pause_probabilty",
        ),
        (
            "pause_ms = [420, 2300]",
            "pause_ms = [2300, 420]",
            "caller.regular.pause_ms",
        ),
        ("duration_s = 90", "duration_s = nan", "phase 2: duration_s"),
        (
            "duration_s = 90",
            "duration_s = 90\narrival_fraction_per_s = 1",
            "phase 2: exactly one of",
        ),
        ("hurried = 0.1", "hasty = 0.1", "caller_mix.hasty"),
        ("weight = 0.65", "weight = 0.5", "weight must sum to 1"),
        (
            "loss_burst_frames = 2",
            "loss_burst_frames = 0",
            "trunk.carrier_b: loss_burst_frames",
        ),
        (
            "hot_policy_count = 5",
            "hot_policy_count = 0",
            "traffic: hot_policy_count",
        ),
        (
            "max_in_flight_fraction = 0.1",
            &format!("{fault}\nat_s = 5\ntrunk = 'x'"),
            "fault 1: trunk",
        ),
        (
            "max_in_flight_fraction = 0.1",
            &format!("{fault}\nat_s = 500\ntrunk = 'carrier_a'"),
            "fault 1: at_s",
        ),
    ] {
        let message = format!(
            "{:#}",
            Workload::parse("mine.toml", &PEAK.replace(original, replacement)).unwrap_err()
        );
        assert!(
            message.starts_with("mine.toml: ") && message.contains(expected),
            "{replacement:?} gave {message:?}"
        );
    }
}

#[test]
fn invalid_script_names_the_file_and_the_key() {
    for (text, expected) in [
        ("", "turn"),
        ("turn = []", "at least one [[turn]]"),
        ("[[turn]]\nsays = 'hello'", "says"),
        ("[[turn]]\npress = '1a'", "turn 1: press: `a`"),
        (
            "[[turn]]\npress = ''",
            "turn 1: press: the turn has no keys",
        ),
        (
            "[[turn]]\nsay = 'one'\npress = '1'",
            "exactly one of say and press",
        ),
        (
            "caller_number = 'Kiara'\n[[turn]]\nsay = 'hello'",
            "caller_number",
        ),
        (
            "speech_rate_wpm = 0\n[[turn]]\nsay = 'hello'",
            "speech_rate_wpm",
        ),
        (
            "[[turn]]\nsay = 'hello'\n[[turn]]\nsay = 'a [pause] b'",
            "turn 2: say: `[pause]`",
        ),
        (
            "[[turn]]\nsay = 'hello'\nbarge_in_ms = 5",
            "turn 1: barge_in_ms",
        ),
    ] {
        let message = format!("{:#}", Script::parse("mine.toml", text).unwrap_err());
        assert!(
            message.starts_with("mine.toml: ") && message.contains(expected),
            "{text:?} gave {message:?}"
        );
    }
}
