//! Parses TwiML into the verbs that Twilio would run.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use roxmltree::Node;

pub(super) const SPOKEN_WORD_DURATION: Duration = Duration::from_millis(350);

#[derive(Debug)]
pub(super) enum Verb {
    /// Runs a two-way stream until it closes.
    Connect(StreamTarget),
    /// Starts a one-way stream, which outlives the document.
    Start(StreamTarget),
    /// Stops the one-way stream with this name.
    Stop(String),
    Redirect(String),
    Wait(Duration),
    /// Says `text`, and waits for `timeout`. A key meanwhile is posted to `action`, if there is one.
    Say {
        text: String,
        action: Option<String>,
        timeout: Duration,
    },
    /// `Reject`, `Hangup` or `Dial`.
    End(String),
}

#[derive(Debug)]
pub(super) struct StreamTarget {
    pub name: String,
    pub url: String,
    pub parameters: BTreeMap<String, String>,
}

pub(super) fn parse_twiml(text: &str) -> Result<VecDeque<Verb>> {
    let document = roxmltree::Document::parse(text)?;
    document
        .root_element()
        .children()
        .filter(Node::is_element)
        .map(parse_verb)
        .collect()
}

fn parse_verb(node: Node) -> Result<Verb> {
    let text = node.text().unwrap_or_default().trim();
    Ok(match node.tag_name().name() {
        "Connect" => Verb::Connect(parse_stream(node)?),
        "Start" => Verb::Start(parse_stream(node)?),
        "Stop" => Verb::Stop(parse_stream(node)?.name),
        "Redirect" => Verb::Redirect(text.to_owned()),
        "Pause" => Verb::Wait(Duration::from_secs(
            node.attribute("length").unwrap_or("1").parse()?,
        )),
        "Say" => Verb::Say {
            text: text.to_owned(),
            action: None,
            timeout: Duration::ZERO,
        },
        "Gather" => Verb::Say {
            text: (node.first_element_child().and_then(|say| say.text()))
                .unwrap_or_default()
                .to_owned(),
            action: Some(
                node.attribute("action")
                    .context("Gather has no action")?
                    .to_owned(),
            ),
            timeout: Duration::from_secs(node.attribute("timeout").unwrap_or("5").parse()?),
        },
        name @ ("Reject" | "Hangup" | "Dial") => Verb::End(name.to_owned()),
        name => bail!("the TwiML verb {name} is not supported"),
    })
}

fn parse_stream(verb: Node) -> Result<StreamTarget> {
    let stream = verb
        .first_element_child()
        .context("the verb has no Stream")?;
    let parameters = stream.children().filter_map(|node| {
        Some((
            node.attribute("name")?.to_owned(),
            node.attribute("value")?.to_owned(),
        ))
    });
    Ok(StreamTarget {
        name: stream.attribute("name").unwrap_or_default().to_owned(),
        url: stream.attribute("url").unwrap_or_default().to_owned(),
        parameters: parameters.collect(),
    })
}
