//! Story labels. One is stored as it was typed, and compared as it reads.

use std::borrow::Cow;

use alibi_base::BadInput;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;

use crate::receipts::MAX_LABEL_BYTES;

/// What two labels of one story have in common: Unicode's form NFKC, with nothing invisible and no spare spaces.
pub fn story_key(label: &str) -> Cow<'_, str> {
    if label.bytes().all(|byte| byte.is_ascii_graphic()) {
        return label.into();
    }
    let invisible = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let visible = label.chars().filter(|&letter| !invisible.contains(letter));
    let composed: String = ComposingNormalizerBorrowed::new_nfkc().normalize_iter(visible).collect();
    composed.split_whitespace().collect::<Vec<_>>().join(" ").into()
}

pub fn same_story(one: &str, other: &str) -> bool {
    story_key(one) == story_key(other)
}

/// Refuses a label that no receipt could carry.
pub fn check_story(label: &str) -> Result<(), BadInput> {
    let fits = (1..=MAX_LABEL_BYTES).contains(&label.len());
    fits.then_some(()).ok_or_else(|| BadInput(format!("a story's label has 1 to {MAX_LABEL_BYTES} bytes")))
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
            ("file 7", "\u{fb01}le\u{a0}\u{ff17}"),
            ("old harbour", "\u{feff}old  har\u{ad}bour\u{200f}\r"),
        ] {
            assert!(same_story(one, other), "{one:?} and {other:?}");
        }
        assert!(!same_story("Auditor\u{ed}a", "Auditoria") && !same_story("a b", "ab"));
    }
}
