//! Languages that load from files.

use std::path::{Path, PathBuf};

use crate::conversation::Conversation;
use crate::definitions::{
    EXAMPLES_DIRECTORY, assert_suite_passes, build_agent, load_definition, load_file,
};

fn get_spanish_directory() -> PathBuf {
    Path::new(EXAMPLES_DIRECTORY).join("spanish")
}

/// Copies the Spanish example, with `convert` applied to each file's name and text.
fn copy_spanish_files(convert: impl Fn(&str, String) -> String) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(get_spanish_directory())
        .unwrap()
        .map(Result::unwrap)
    {
        let text = convert(
            entry.file_name().to_str().unwrap(),
            std::fs::read_to_string(entry.path()).unwrap(),
        );
        std::fs::write(directory.path().join(entry.file_name()), text).unwrap();
    }
    directory
}

#[tokio::test]
async fn spanish_example_pays_also_with_a_byte_order_mark_and_crlf() {
    let copy = copy_spanish_files(|_, text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    for directory in [&get_spanish_directory(), copy.path()] {
        let agent = build_agent(load_file(&directory.join("settings.toml"), Some("es")).unwrap());
        let prompts = agent.get_prompts();
        assert!(
            prompts
                .greeting
                .ends_with("For English, say English. ¿Su número de póliza?")
        );
        assert_eq!(
            (&*prompts.language, &*prompts.translations[0].language),
            ("es", "en")
        );
        assert_eq!(prompts.word_lists.digit_counts["once"], 2);
        assert_suite_passes(
            &agent,
            &std::fs::read_to_string(directory.join("conversations.toml")).unwrap(),
        )
        .await;
    }
}

#[test]
fn invalid_file_is_refused_with_its_cause() {
    for (file, old, new, expected) in [
        (
            "spanish.grammar",
            "í",
            "i\u{301}",
            "`grammar_file`: it has combining accents",
        ),
        (
            "spanish.toml",
            "oferta es de {amount}",
            "oferta es de",
            "`offer_terms` lacks {amount}",
        ),
        (
            "spanish.toml",
            "oferta es de {amount}",
            "oferta es de 1{amount}",
            "{amount} as a word of its own",
        ),
        (
            "spanish.toml",
            "Su póliza {policy}, {account}",
            "Su póliza {policy}",
            "`payout_statement` lacks {account}",
        ),
        (
            "spanish.toml",
            "es {digits}",
            "es {digits} {cifras}",
            "unknown placeholder \"cifras\"",
        ),
        (
            "spanish.toml",
            "es {digits}",
            "es {digits",
            "`claim_number` has the unknown placeholder \"{\"",
        ),
        (
            "spanish.toml",
            "\nstalled =",
            "\n# stalled =",
            "missing: [\"stalled\"]",
        ),
        (
            "spanish.toml",
            "\nstalled =",
            "\nstaled =",
            "unknown key `staled`",
        ),
        (
            "spanish.toml",
            "\nfarewell =",
            "\n# farewell =",
            "missing: [\"consent.farewell\"]",
        ),
        (
            "spanish.toml",
            "\nfiller =",
            "\n# filler =",
            "missing: [\"prompts.filler\"]",
        ),
        (
            "spanish.toml",
            "\ntens =",
            "\n# tens =",
            "`word_lists`: missing field `tens`",
        ),
        (
            "spanish.toml",
            "\"¿Algo más?\"",
            "\" \"",
            "`idle_question` is empty",
        ),
        (
            "spanish.toml",
            "\"¿Algo más?\"",
            "7",
            "`idle_question`: invalid type",
        ),
        ("spanish.toml", "\"¿Algo más?\"", "\"¿Algo", "line 29"),
        (
            "spanish.toml",
            "siete = \"seven\"",
            "siete = \"six\"",
            "as the digits 0 to 9",
        ),
        (
            "spanish.toml",
            "Abro esa reclamación, un momento.",
            "Vale.",
            "`claim_announcement` has under 4 words",
        ),
        (
            "spanish.toml",
            "emergency_number = \"999\"",
            "emergency_number = \"112\"",
            "lacks the `emergency_number`",
        ),
        (
            "spanish.grammar",
            "\ntiming =",
            "\ntimng =",
            "rules are missing: [\"timing\"]",
        ),
        (
            "spanish.grammar",
            "payout_yes = <claim_yes>",
            "payout_yes = ^ <yes>",
            "`payout_yes` matches \"sí no\"",
        ),
        (
            "spanish.grammar",
            "payout_yes = <claim_yes>",
            "payout_yes = (<yes>",
            "\"payout_yes\" is invalid",
        ),
        (
            "spanish-consent.grammar",
            "<sum>} $",
            "_} $",
            "`consent_grammar_file`: the `yes_word` alone",
        ),
        (
            "settings.toml",
            "consent_grammar_file",
            "# consent_grammar_file",
            "`consent_grammar_file` is required",
        ),
        (
            "settings.toml",
            "\"spanish.grammar\"",
            "\"absent.grammar\"",
            "absent.grammar: No such file",
        ),
        (
            "settings.toml",
            "language.es]",
            "language.ca]",
            "there is no [claims.language.es]",
        ),
        (
            "settings.toml",
            ", en = \"When did it happen?\"",
            "",
            "each of the languages [\"es\", \"en\"]",
        ),
    ] {
        let directory = copy_spanish_files(|name, text| {
            if name == file {
                text.replace(old, new)
            } else {
                text
            }
        });
        let error = load_file(&directory.path().join("settings.toml"), Some("es"))
            .map(drop)
            .expect_err(expected);
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn english_file_replaces_only_its_own_entries() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        "loss_question = 'Tell me, what happened?'\nprompts.filler = 'Bear with me.'",
    )
    .unwrap();
    let agent = build_agent(
        load_definition(&format!("language.en.templates_file = {:?}", file.path())).unwrap(),
    );
    assert_eq!(agent.get_prompts().filler, "Bear with me.");
    let mut call = Conversation::new();
    call.agent = agent;
    let call = call.open_claim();
    assert!(call.replies.concat().contains("Tell me, what happened?"));
    call.assert_reply_contains("Your claim is open.");
}
