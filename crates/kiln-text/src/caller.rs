//! Plays a conversation's turns for a caller who answers closed questions from stated facts.

use anyhow::{Context, Result, bail, ensure};
use kiln_agent::Ending;
use toml::Table;

use crate::{Conversation, Event, Facts, Turn};

/// Answers in a row, past which the agent is taken to be in a loop.
const MAX_ANSWER_COUNT: usize = 64;

/// A caller who knows an agent's wording, and nothing of its state.
pub trait Caller {
    /// Replaces the facts that `facts` names.
    fn update_facts(&mut self, facts: &Table) -> Result<()>;

    /// Returns the names of the questions that she can recognize.
    fn list_question_names(&self) -> Vec<&'static str>;

    /// Begins a call. `is_first_number` is false if it comes from another phone than the first call.
    fn start_call(&mut self, is_first_number: bool);

    /// Takes the agent's words since her last turn, and returns the question that ends them.
    fn hear_reply(&mut self, text: &str) -> Option<HeardQuestion>;

    /// Answers that question truthfully. An open one has no answer, and gets the conversation's next turn.
    fn answer_question(&self) -> Option<Turn>;

    /// Returns what she has observed, for the keys of `expected`.
    fn list_facts(&self) -> Facts;
}

/// Creates a [`Caller`] with her default facts.
pub type CallerBuilder = fn() -> Box<dyn Caller>;

/// A question that a [`Caller`] has heard.
#[derive(Debug, Clone)]
pub struct HeardQuestion {
    /// The name by which `[at NAME]` waits for it.
    pub name: &'static str,
    /// An agent that had understood her every turn would not have asked it.
    pub is_extra: bool,
}

/// An entry of a conversation in a file.
#[derive(Debug)]
pub(crate) enum Line {
    /// `[facts KEY = VALUE, ...]`, which waits for a question as a turn does.
    Facts {
        facts: Table,
        question_name: Option<String>,
    },
    Turn {
        turn: Turn,
        /// `[at NAME]`: the turn replaces her answer to the next question of this name.
        question_name: Option<String>,
        /// `[aside]`: the turn is no answer, so one repetition of the open question is not extra.
        is_aside: bool,
    },
}

impl Line {
    pub fn parse(text: &str) -> Result<Self> {
        let (mut rest, mut question_name) = (text.trim(), None);
        if let Some((name, turn)) = rest
            .strip_prefix("[at ")
            .and_then(|rest| rest.split_once(']'))
        {
            (question_name, rest) = (Some(name.trim().to_owned()), turn.trim());
        }
        if let Some(fields) = rest
            .strip_prefix("[facts ")
            .and_then(|rest| rest.strip_suffix(']'))
        {
            let mut table: Table = toml::from_str(&format!("facts = {{ {fields} }}"))
                .with_context(|| format!("the turn {text:?} is not `[facts KEY = VALUE, ...]`"))?;
            let facts = table
                .remove("facts")
                .context("`facts` is missing")?
                .try_into()?;
            return Ok(Self::Facts {
                facts,
                question_name,
            });
        }
        let aside = rest.strip_prefix("[aside]");
        Ok(Self::Turn {
            turn: aside.unwrap_or(rest).parse()?,
            question_name,
            is_aside: aside.is_some(),
        })
    }

    /// Fails if the line has no meaning for `caller`, and otherwise applies its facts.
    pub fn validate(&self, caller: Option<&mut (dyn Caller + 'static)>) -> Result<()> {
        let (name, has_facts) = (self.get_question_name(), matches!(self, Self::Facts { .. }));
        let Some(caller) = caller else {
            ensure!(
                name.is_none() && !has_facts,
                "`[at NAME]` and `[facts ...]` need the group's `caller`"
            );
            return Ok(());
        };
        let names = caller.list_question_names();
        if let Some(name) = name.filter(|name| !names.contains(name)) {
            bail!("`[at {name}]` is not one of: {}", names.join(", "));
        }
        match self {
            Self::Facts { facts, .. } => caller.update_facts(facts),
            Self::Turn { .. } => Ok(()),
        }
    }

    fn get_question_name(&self) -> Option<&str> {
        let (Self::Facts { question_name, .. } | Self::Turn { question_name, .. }) = self;
        question_name.as_deref()
    }
}

/// A conversation and the caller, if any, who answers its closed questions.
pub(crate) struct Player {
    pub conversation: Conversation,
    pub caller: Option<Box<dyn Caller>>,
    /// The replies that ended in an extra question.
    pub extra_questions: Vec<String>,
    /// The events that the caller has heard.
    event_count: usize,
    question: Option<HeardQuestion>,
    is_repetition_due: bool,
    first_number: String,
}

impl Player {
    pub fn new(conversation: Conversation, caller: Option<Box<dyn Caller>>) -> Self {
        Self {
            first_number: conversation.get_caller_number().into(),
            conversation,
            caller,
            extra_questions: Vec::new(),
            event_count: 0,
            question: None,
            is_repetition_due: false,
        }
    }

    pub async fn play_line(&mut self, line: &Line) -> Result<()> {
        let name = line.get_question_name();
        match line {
            Line::Turn { turn, .. }
                if name.is_none() && self.conversation.continues_held_turn(turn) => {}
            // It interrupts the reply to the previous line, so she answers nothing before it.
            Line::Turn {
                turn: Turn::Interruption(..),
                ..
            } if name.is_none() => self.hear_events(),
            Line::Turn {
                turn: Turn::InHold(_),
                ..
            } => self.answer_questions(name, true).await?,
            _ => self.answer_questions(name, false).await?,
        }
        if let Some(name) = name {
            ensure!(
                self.is_asking(name),
                "the agent did not ask the question `{name}`"
            );
        }
        let &Line::Turn {
            ref turn, is_aside, ..
        } = line
        else {
            return line.validate(self.caller.as_deref_mut());
        };
        let (call_count, event_count) =
            (self.conversation.call_count, self.conversation.events.len());
        self.conversation.play_turn(turn).await?;
        self.is_repetition_due = is_aside;
        if let Some(caller) = self
            .caller
            .as_mut()
            .filter(|_| self.conversation.call_count != call_count)
        {
            caller.start_call(self.conversation.get_caller_number() == self.first_number);
            self.event_count = event_count;
        }
        Ok(())
    }

    pub async fn finish_call(&mut self) -> Result<()> {
        self.answer_questions(None, false).await?;
        self.conversation.finish_call().await
    }

    fn is_asking(&self, name: &str) -> bool {
        self.question
            .as_ref()
            .is_some_and(|question| question.name == name)
    }

    /// Answers closed questions until the one with `name`, or with `stops_in_hold` until a hold.
    async fn answer_questions(&mut self, name: Option<&str>, stops_in_hold: bool) -> Result<()> {
        if self.caller.is_none() {
            return Ok(());
        }
        for _ in 0..MAX_ANSWER_COUNT {
            match stops_in_hold {
                true => self.conversation.finish_held_turn().await?,
                false => self.conversation.finish_hold().await?,
            }
            self.hear_events();
            let is_open = self.conversation.get_ending() == Ending::Continue
                && !self.conversation.is_in_hold();
            let answer = self
                .caller
                .as_ref()
                .and_then(|caller| caller.answer_question());
            match answer.filter(|_| is_open && !name.is_some_and(|name| self.is_asking(name))) {
                Some(turn) => self.conversation.play_turn(&turn).await?,
                None => return Ok(()),
            }
        }
        bail!("the agent asked {MAX_ANSWER_COUNT} closed questions in a row")
    }

    fn hear_events(&mut self) {
        let events = &self.conversation.events;
        let new_events = &events[std::mem::replace(&mut self.event_count, events.len())..];
        let texts = Vec::from_iter(new_events.iter().filter_map(|event| match event {
            Event::Agent(text) => Some(text.as_str()),
            _ => None,
        }));
        let Some(caller) = self.caller.as_mut().filter(|_| !texts.is_empty()) else {
            return;
        };
        let question = caller.hear_reply(&texts.join(" "));
        let is_repetition_due = std::mem::take(&mut self.is_repetition_due);
        if question.as_ref().is_some_and(|question| {
            question.is_extra && !(is_repetition_due && self.is_asking(question.name))
        }) {
            self.extra_questions.push(texts.join(" "));
        }
        self.question = question;
    }
}
