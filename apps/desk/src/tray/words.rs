//! Finding words in what people have written, and showing a little of it.

use std::sync::OnceLock;

use unicode_normalization::UnicodeNormalization;

const PREVIEW_LETTERS: usize = 160;
/// A preview has so many words before the one that she sought.
const LEAD_WORDS: usize = 4;
/// A longer text is read from her disk at each search.
const MOST_KEPT_BYTES: usize = 8 << 10;

/// Without case or accents.
pub fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let letters = text.nfkd().flat_map(char::to_lowercase).filter(|letter| !('\u{300}'..='\u{36f}').contains(letter));
    letters.map(|letter| if letter == 'ς' { 'σ' } else { letter }).collect()
}

/// Words and "quoted phrases", all of which must be found.
#[derive(PartialEq)]
pub struct Sought(Vec<String>);

/// A text that is folded once.
#[derive(Default)]
pub struct Folded(OnceLock<String>);

fn in_one_line(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

impl Sought {
    pub fn new(typed: &str) -> Self {
        let (typed, mut all) = (fold(typed), Vec::new());
        for (number, part) in typed.split(['"', '“', '”']).enumerate() {
            match number % 2 {
                0 => all.extend(part.split_whitespace().map(String::from)),
                _ => all.extend(Some(in_one_line(part)).filter(|phrase| !phrase.is_empty())),
            }
        }
        Self(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that this text lacks. It is read only if need be, and gives `None` if it cannot be.
    pub fn not_in(&self, text: &Folded, read: impl FnOnce() -> Option<String>) -> Self {
        let lacking = |text: &str| Self(self.0.iter().filter(|word| !text.contains(*word)).cloned().collect());
        if let Some(text) = text.0.get() {
            return lacking(text);
        }
        let Some(folded) = read().map(|text| in_one_line(&fold(&text))) else { return lacking("") };
        let rest = lacking(&folded);
        if folded.len() <= MOST_KEPT_BYTES {
            text.0.set(folded).ok();
        }
        rest
    }

    /// One line of the text: its start, or what lies around the first word that she sought.
    pub fn preview(&self, text: &str) -> String {
        let starts = Vec::from_iter(self.0.iter().filter_map(|phrase| phrase.split(' ').next()));
        let is_sought = |word: &str| {
            let word = fold(word);
            starts.iter().any(|start| word.contains(start))
        };
        let found = if self.is_empty() { None } else { text.split_whitespace().position(is_sought) };
        let skipped = found.unwrap_or(0).saturating_sub(LEAD_WORDS);
        let mut letters =
            text.split_whitespace().skip(skipped).flat_map(|word| " ".chars().chain(word.chars())).skip(1);
        let line = String::from_iter(letters.by_ref().take(PREVIEW_LETTERS));
        format!("{}{line}{}", if skipped > 0 { "…" } else { "" }, if letters.next().is_some() { "…" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_or_phrase_must_be_there_whatever_its_case_or_accents() {
        let text = Folded::default();
        let finds = |typed| {
            Sought::new(typed).not_in(&text, || Some("Le CAFE\u{301} de\n l’ΟΔΟΣ, 港口起重机".into())).is_empty()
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
        assert_eq!(Sought::new("x").preview(" short "), "short");
    }
}
