//! Story labels. One is stored as it was typed, and compared as it reads.

use std::borrow::Cow;

use alibi_base::BadInput;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};

use crate::receipts::MAX_LABEL_BYTES;

/// What two labels of one story have in common: Unicode's form NFKC, with nothing invisible and no spare spaces.
pub fn story_key(label: &str) -> Cow<'_, str> {
    if label.bytes().all(|byte| byte.is_ascii_graphic()) {
        return label.into();
    }
    let visible = label.chars().filter(|&letter| !is_invisible(letter));
    let composed: String = ComposingNormalizerBorrowed::new_nfkc().normalize_iter(visible).collect();
    composed.split_whitespace().collect::<Vec<_>>().join(" ").into()
}

/// What labels have in common that differ only in case. They are not one story, but one is easily typed for the other.
pub(super) fn caseless_key(label: &str) -> String {
    // Some letters, such as the German sharp s, meet only after both steps. Turkish has an I with a dot.
    let capitals = story_key(label).to_lowercase().to_uppercase().replace("I\u{307}", "I");
    story_key(&capitals).into()
}

/// White space is not: it parts words.
fn is_invisible(letter: char) -> bool {
    const BLANK_BRAILLE: char = '\u{2800}';
    const OBJECT_REPLACEMENT: char = '\u{fffc}';
    let category = CodePointMapData::<GeneralCategory>::new().get(letter);
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(letter)
        || [GeneralCategory::Control, GeneralCategory::Format].contains(&category) && !letter.is_whitespace()
        || [BLANK_BRAILLE, OBJECT_REPLACEMENT].contains(&letter)
}

pub fn same_story(one: &str, other: &str) -> bool {
    story_key(one) == story_key(other)
}

/// Refuses a label that no receipt could carry.
pub fn check_story(label: &str) -> Result<(), BadInput> {
    let fits = (1..=MAX_LABEL_BYTES).contains(&label.len());
    fits.then_some(()).ok_or_else(|| BadInput(format!("a story's label has 1 to {MAX_LABEL_BYTES} bytes")))
}

/// Also refuses a label that a terminal shows as another. An erase or an arrow key leaves more than its own character.
pub fn check_new_story(label: &str) -> Result<(), BadInput> {
    check_story(label)?;
    let is_plain = !label.contains(|letter: char| letter.is_control() && !letter.is_whitespace());
    is_plain.then_some(()).ok_or_else(|| BadInput(format!("the story's label {label:?} has a control character")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_that_read_the_same_are_one_story() {
        for (one, other) in [
            ("Auditor\u{ed}a", "Auditori\u{301}a"),
            ("Vi\u{1ec7}t", "Vie\u{302}\u{323}t"),
            ("\u{d55c}", "\u{1112}\u{1161}\u{11ab}"),
            ("harbour", "har\u{1f}bour\u{7f}\u{2800}\u{fff9}"),
            ("file 7", "\u{fb01}le\u{a0}\u{ff17}"),
            ("old harbour", "\u{feff}old  har\u{ad}bour\u{200f}\r"),
        ] {
            assert!(same_story(one, other), "{one:?} and {other:?}");
        }
        for (one, other) in [("harbour", "HARBOUR"), ("Stra\u{df}e", "STRASSE"), ("izmir", "\u{130}zmir")] {
            assert!(!same_story(one, other) && caseless_key(one) == caseless_key(other), "{one:?} and {other:?}");
        }
        assert!(check_new_story("harbouu\u{8}r").is_err() && check_new_story("harbour\r").is_ok());
        assert!(!same_story("Auditor\u{ed}a", "Auditoria") && !same_story("a b", "ab"));
    }
}
