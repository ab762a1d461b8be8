//! General English word lists for the turn policy.

use kiln_protocol::worker::WordLists;

fn split_list(words: &str) -> Vec<String> {
    words.split_whitespace().map(String::from).collect()
}

/// Returns lists for English in which a number may have any length.
pub fn build_english_word_lists() -> WordLists {
    let digit_words = [
        (
            "zero oh nought one two three four five six seven eight nine double",
            1,
        ),
        (
            "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen triple",
            2,
        ),
    ];
    WordLists {
        determiners: split_list("a an the my your our their its every"),
        connectives: split_list("and or but because um uh er erm"),
        subjects: split_list(
            "i we he she they i'm i've i'd i'll we're we've we'd we'll they're they've you're \
             you've he's she's",
        ),
        subordinators: split_list(
            "it's that's there's what's if although unless whether until than which whose nor \
             into onto during between among toward towards upon via per as very quite just",
        ),
        auxiliaries: split_list(
            "is are was were am be been being has have had do does did will would can could \
             should may might must don't doesn't didn't can't isn't wasn't won't haven't not \
             when where what who why how while so also some any his shall aren't weren't hasn't \
             hadn't couldn't wouldn't shouldn't both each several many few another such",
        ),
        prepositions: split_list(
            "of to in on at for with from by about under through after before since without \
             behind near across against along beside beneath beyond within",
        ),
        polar_answers: split_list(
            "yes yeah yep no nope correct incorrect right wrong sure okay ok exactly absolutely \
             agree accept approve confirm fine please thanks ahead",
        ),
        backchannels: split_list("mm-hmm mm-hm mhm mmhmm uh-huh mm hmm"),
        digit_counts: digit_words
            .into_iter()
            .flat_map(|(words, count)| split_list(words).into_iter().map(move |word| (word, count)))
            .collect(),
        tens: split_list("twenty thirty forty fifty sixty seventy eighty ninety"),
        date_prefixes: split_list(
            "january february march april june july august september october november december",
        ),
        number_length: 0,
    }
}
