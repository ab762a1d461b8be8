//! Answers the questions that only version 3 of the claims agent asks, as it does during an upgrade from `e43f86a1`.

use kiln_agent::spoken::{find_digit_runs, split_words};
use kiln_claims::caller::CallerFacts;

use crate::speech::TurnKind;

/// Returns her turn after the canonical `words` of a reply, if they end in such a question.
pub(super) fn choose_answer(words: &str, facts: &CallerFacts) -> Option<TurnKind> {
    let answer_with = |is_yes| match is_yes {
        true => Some(TurnKind::OtherConfirmation),
        false => Some(TurnKind::Denial),
    };
    let read_back = (words.rsplit_once(" i found "))
        .and_then(|(_, rest)| find_digit_runs(&split_words(rest)).into_iter().next())
        .filter(|run| run.value.len() == facts.policy_number.len());
    if (read_back.as_ref()).is_some_and(|run| run.value != facts.policy_number) {
        return Some(TurnKind::PolicyCorrection);
    }
    if words.ends_with(" a separate loss ") || words.ends_with(" like to speak to a colleague ") {
        // That release's caller ignored these too. Its agent can take a denial for a dispute.
        return Some(TurnKind::Detail);
    } else if words.ends_with(" want to claim for ") {
        return answer_with(true);
    } else if words.ends_with(" cancel that payout ") {
        return answer_with(facts.wants_cancellation);
    }
    let statement = words.strip_suffix("is that right ")?;
    if statement.contains(" i understand that you still want ") {
        answer_with(facts.wants_payout)
    } else if read_back.is_some()
        || statement.contains(" i understand that ")
        || statement.contains(" account that we already hold ")
    {
        answer_with(true)
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use kiln_claims::classify_reply;

    use super::*;

    #[test]
    fn answers_only_the_questions_of_version_3() {
        use TurnKind::{Denial, Detail, OtherConfirmation, PolicyCorrection};
        let digits = "four eight two one nine three zero seven seven";
        for (reply, expected) in [
            (
                &*format!("I found {digits} five. Is that right?"),
                Some(OtherConfirmation),
            ),
            (
                &format!("I found {digits} six. What happened?"),
                Some(PolicyCorrection),
            ),
            (&format!("I found {digits} five. What happened?"), None),
            (&format!("I found {digits} <unk>. Is that right?"), None),
            ("Of course. Is this a separate loss?", Some(Detail)),
            (
                "Is that a loss that you want to claim for?",
                Some(OtherConfirmation),
            ),
            ("Do you want me to cancel that payout?", Some(Denial)),
            (
                "I can only pay the policyholder, and I understand that to be you. Is that right?",
                Some(OtherConfirmation),
            ),
            (
                "You want us to call you on one two three. Is that right?",
                None,
            ),
        ] {
            let (words, facts) = (classify_reply(reply).words, CallerFacts::new("4821930775"));
            assert_eq!(choose_answer(&words, &facts), expected, "{reply}");
        }
    }
}
