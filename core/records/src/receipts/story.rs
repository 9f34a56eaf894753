//! Story labels. One is stored as it was typed, and compared as it reads.

use alibi_base::BadInput;
/// What two labels of one story have in common.
pub use alibi_text::as_read as story_key;
/// Labels that differ only in case are not one story, but one is easily typed for the other.
pub(super) use alibi_text::caseless as caseless_key;

use crate::receipts::MAX_LABEL_BYTES;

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
