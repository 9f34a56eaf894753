//! Comparing names and words as people read them, in any script. Each of three keys ignores more than the one before.
//!
//! | Key | Ignores | For |
//! |---|---|---|
//! | [`as_read`] | What does not show | Which story or person a name is |
//! | [`caseless`] | Case too | A name that was typed, or that a drive has kept |
//! | [`fold`] | Accents and keyboards' habits too | Searches, and places |

use std::borrow::Cow;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{CanonicalCombiningClass, Dash, DefaultIgnorableCodePoint, GeneralCategory, Script};
use icu_properties::{CodePointMapData, CodePointSetData};

/// Unicode's form NFKC, with nothing invisible and no spare spaces. Stores name their shelves by it, so it must never change.
pub fn as_read(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        return text.into();
    }
    let visible = text.chars().filter(|&letter| !is_invisible(letter));
    let composed: String = ComposingNormalizerBorrowed::new_nfkc().normalize_iter(visible).collect();
    in_one_line(&composed).into()
}

/// What texts have in common that differ only in case.
pub fn caseless(text: &str) -> String {
    // Some letters, such as the German sharp s, meet only after both steps. Turkish has an I with a dot.
    let capitals = as_read(text).to_lowercase().to_uppercase().replace("I\u{307}", "I");
    as_read(&capitals).into()
}

/// One line of small letters without accents, with one form of each digit, dash and quotation mark.
pub fn fold(text: &str) -> String {
    if text.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'`' || byte.is_ascii_whitespace()) {
        return in_one_line(&text.to_ascii_lowercase());
    }
    // NFKC would make a space of the accent that some keyboards have for an apostrophe.
    let text = text.replace('´', "'");
    let parts = DecomposingNormalizerBorrowed::new_nfd().normalize(&as_read(&text)).replace(is_optional, "");
    let mut plain = String::with_capacity(parts.len());
    for letter in caseless(&parts).chars().flat_map(char::to_lowercase) {
        match in_ascii(letter) {
            Some(ascii) => plain.extend(ascii.chars().map(|it| usual_form(it.to_ascii_lowercase()))),
            None => plain.push(usual_form(letter)),
        }
    }
    plain
}

/// Those of `all` whose name is the typed one. Only if there are none, those that are the same by the first of `keys` to find any.
pub fn nearest<T>(typed: &str, all: impl IntoIterator<Item = T>, name: fn(&T) -> &str, keys: &[Key]) -> Vec<T> {
    let mut all = Vec::from_iter(all);
    for key in [(|text| as_read(text).into()) as Key].iter().chain(keys) {
        let typed = key(typed);
        let found = Vec::from_iter(all.extract_if(.., |it| key(name(it)) == typed));
        if !found.is_empty() {
            return found;
        }
    }
    Vec::new()
}

pub type Key = fn(&str) -> String;

pub fn in_one_line(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

fn category(letter: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(letter)
}

fn script(letter: char) -> Script {
    CodePointMapData::<Script>::new().get(letter)
}

/// White space is not: it parts words.
fn is_invisible(letter: char) -> bool {
    const BLANK_BRAILLE: char = '\u{2800}';
    const OBJECT_REPLACEMENT: char = '\u{fffc}';
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(letter)
        || [GeneralCategory::Control, GeneralCategory::Format].contains(&category(letter)) && !letter.is_whitespace()
        || [BLANK_BRAILLE, OBJECT_REPLACEMENT].contains(&letter)
}

/// Whether people leave it out when they type. The vowel signs of India's scripts and the voicing of kana make other words.
fn is_optional(letter: char) -> bool {
    const TATWEEL: char = '\u{640}';
    const WITH_ACCENTS: [Script; 5] =
        [Script::Inherited, Script::Arabic, Script::Hebrew, Script::Syriac, Script::Cyrillic];
    match CodePointMapData::<CanonicalCombiningClass>::new().get(letter) {
        CanonicalCombiningClass::NotReordered => letter == TATWEEL,
        CanonicalCombiningClass::KanaVoicing => false,
        CanonicalCombiningClass::Nukta => true,
        _ => WITH_ACCENTS.contains(&script(letter)),
    }
}

/// For a digit, or a Latin letter such as `ł`. Other letters keep their script, in which fewer words are alike.
fn in_ascii(letter: char) -> Option<&'static str> {
    let has_ascii =
        !letter.is_ascii() && (script(letter) == Script::Latin || category(letter) == GeneralCategory::DecimalNumber);
    has_ascii.then(|| deunicode::deunicode_char(letter))?.filter(|ascii| !ascii.is_empty())
}

/// Keyboards and word processors differ in which of these they give, and Unicode does not relate them.
fn usual_form(letter: char) -> char {
    match letter {
        '`' | '‘' | '’' | '‚' | '‛' | '′' | 'ʹ' | 'ʻ' | 'ʼ' | 'ʽ' | 'ʾ' | 'ʿ' | '׳' => '\'',
        '“' | '”' | '„' | '‟' | '«' | '»' | '״' => '"',
        'ٱ' => 'ا',
        'ي' | 'ى' | 'ے' => 'ی',
        'ك' => 'ک',
        'ة' | 'ۃ' | 'ہ' | 'ھ' | 'ە' => 'ه',
        _ if CodePointSetData::new::<Dash>().contains(letter) => '-',
        _ => letter,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_folds_as_it_is_typed_on_any_keyboard() {
        for (written, typed) in [
            ("Diyarbakır", "DİYARBAKIR"),
            ("STRASSE", "Straße"),
            ("Łódź Tromsø Đà Nẵng Œuvre", "lodz tromso da nang oeuvre"),
            ("ΟΔΟΣ ᾠδή", "οδός ωδη"),
            ("Ёлка Об’єкт", "елка обʼєкт"),
            ("قُتِلَ أحمد تبریز کـــرج مدرسة", "قتل احمد تبريز كرج مدرسه"),
            ("می\u{200c}رود ۱۴۰۳", "ميرود ١٤٠٣"),
            ("۱۴ १४ １４", "14 14 14"),
            ("שָׁלוֹם צה״ל", "שלום צה\"ל"),
            ("ज़मीन", "जमीन"),
            ("O’Brien O´Neil Oʻzbek d`Arc", "o'brien o'neil o'zbek d'arc"),
            ("Hafen\u{ad}behörde\u{a0}\n 2019–20 ﬁle", "hafenbehorde 2019-20 file"),
            ("ｶﾞｽ \u{1112}\u{1161}\u{11ab}", "ガス 한"),
        ] {
            assert_eq!(fold(written), fold(typed), "{written}");
        }
        for (written, other) in
            [("ガス", "カ"), ("한", "하"), ("कुल", "कल"), ("ไม้", "ไม่"), ("舞鶴", "wu"), ("a b", "ab")]
        {
            assert!(!fold(written).contains(&fold(other)), "{written}");
        }
    }

    #[test]
    fn every_letter_folds_as_its_other_case_and_its_other_spellings_do() {
        for letter in
            ('\0'..'\u{3100}').filter(|it| it.is_alphanumeric() && category(*it) != GeneralCategory::NonspacingMark)
        {
            let text = format!("a{letter}a");
            let parts = DecomposingNormalizerBorrowed::new_nfd().normalize(&text);
            // The capital of a Greek iota below is a letter of its own.
            let upper = if parts.contains('\u{345}') || letter == 'ͺ' { text.clone() } else { text.to_uppercase() };
            for other in [upper, text.to_lowercase(), parts.to_string(), fold(&text)] {
                assert_eq!(fold(&text), fold(&other), "{letter:?}");
            }
        }
    }

    #[test]
    fn a_name_means_others_only_if_nobody_has_it() {
        let meant = |typed, keys| nearest(typed, ["Zoe\u{308}", "zoë", "Hùng"], |it| it, keys);
        assert_eq!(meant("Zoë", &[caseless]), ["Zoe\u{308}"]);
        assert_eq!(meant("ZOË", &[caseless]), ["Zoe\u{308}", "zoë"]);
        assert_eq!([meant("hung", &[caseless]), meant("hung", &[caseless, fold])], [vec![], vec!["Hùng"]]);
    }
}
