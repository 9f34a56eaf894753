//! Finding words in what people have written, and showing a little of it.

use std::sync::OnceLock;

use alibi_protocol::mail::ItemId;
use alibi_text::{fold, in_one_line};

const PREVIEW_LETTERS: usize = 160;
/// A preview has so many words before the one that she sought, and so many letters at most.
const LEAD_WORDS: usize = 4;
const LEAD_LETTERS: usize = 60;
/// A longer text is read from her disk at each search.
const MOST_KEPT_BYTES: usize = 8 << 10;

/// Words and "quoted phrases", all of which must be found.
#[derive(PartialEq)]
pub struct Sought(Vec<String>);

/// A text that is folded once.
#[derive(Default)]
pub struct Folded(OnceLock<String>);

impl Sought {
    pub fn new(typed: &str) -> Self {
        let mut all = Vec::new();
        for (number, part) in typed.split(['"', '“', '”', '„', '«', '»']).map(fold).enumerate() {
            match number % 2 {
                0 => all.extend(part.split_whitespace().map(String::from)),
                _ => all.extend(Some(in_one_line(&part)).filter(|phrase| !phrase.is_empty())),
            }
        }
        Self(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that do not name this item.
    pub fn not_of(&self, id: ItemId) -> Self {
        let id = id.to_string();
        Self(
            self.0.iter().filter(|word| word.len() < ItemId::LEAST_DIGITS || !id.starts_with(*word)).cloned().collect(),
        )
    }

    /// Those that this text lacks. It is read only if need be, along with whether it may be remembered.
    pub fn not_in(&self, text: &Folded, read: impl FnOnce() -> (String, bool)) -> Self {
        let lacking = |text: &str| Self(self.0.iter().filter(|word| !text.contains(*word)).cloned().collect());
        if let Some(text) = text.0.get() {
            return lacking(text);
        }
        let (words, is_lasting) = read();
        let folded = fold(&words);
        let rest = lacking(&folded);
        if is_lasting && folded.len() <= MOST_KEPT_BYTES {
            text.0.set(folded).ok();
        }
        rest
    }

    /// One line of the text: its start, or what lies around the first word that she sought.
    pub fn preview(&self, text: &str) -> String {
        let text = in_one_line(text);
        let before = &text[..self.place_in(&text).unwrap_or(0)];
        let by_words = before.rmatch_indices(' ').nth(LEAD_WORDS).map_or(0, |(at, _)| at + 1);
        let skipped = by_words.max(before.char_indices().nth_back(LEAD_LETTERS - 1).map_or(0, |(at, _)| at));
        let mut letters = text[skipped..].chars();
        let line = String::from_iter(letters.by_ref().take(PREVIEW_LETTERS));
        format!("{}{line}{}", if skipped > 0 { "…" } else { "" }, if letters.next().is_some() { "…" } else { "" })
    }

    /// Where the first word that she sought starts in this line. Folding changes lengths, and some scripts have no spaces.
    fn place_in(&self, line: &str) -> Option<usize> {
        let starts = Vec::from_iter(self.0.iter().filter_map(|phrase| phrase.split(' ').next()));
        let has = |part: &str| {
            let part = fold(part);
            starts.iter().any(|start| part.contains(start))
        };
        let mut words = line.split(' ').scan(0, |at, word| Some((std::mem::replace(at, *at + word.len() + 1), word)));
        let (at, word) = (!self.is_empty()).then(|| words.find(|(_, word)| has(word)))??;
        let bounds = Vec::from_iter(word.char_indices().map(|(at, _)| at));
        let ends = bounds.partition_point(|end| !has(&word[..*end]));
        let word = &word[..bounds.get(ends).copied().unwrap_or(word.len())];
        Some(at + bounds[bounds[..ends].partition_point(|start| has(&word[*start..])).saturating_sub(1)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_or_phrase_must_be_there_whatever_its_case_or_accents() {
        let text = Folded::default();
        let finds = |typed| {
            Sought::new(typed).not_in(&text, || ("Le CAFE\u{301} de\n l’ΟΔΟΣ, 港口起重机".into(), true)).is_empty()
        };
        assert_eq!(["café", "DE cafe", "\"café de\"", "οδός", "起重", "", "\"\""].map(finds), [true; 7]);
        assert_eq!(["cafes", "café quay", "\"de café\"", ".*"].map(finds), [false; 4]);
    }

    #[test]
    fn a_preview_is_one_short_line_around_what_she_sought() {
        let text = format!("one\n\ntwo {}a b c d Crane. {}", "é ".repeat(200), "z".repeat(1000));
        assert!(Sought::new("").preview(&text).starts_with("one two é"));
        assert!(Sought::new("crane").preview(&text).starts_with("…a b c d Crane. zz"));
        assert_eq!(Sought::new("absent").preview(&text).chars().count(), PREVIEW_LETTERS + 1);
        let unspaced = format!("{}起重机倒了", "港口".repeat(300));
        assert_eq!(Sought::new("起重机").preview(&unspaced), format!("…{}起重机倒了", "港口".repeat(LEAD_LETTERS / 2)));
        assert_eq!(Sought::new("x").preview(" short "), "short");
    }
}
