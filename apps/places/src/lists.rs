//! Lists of countries. Every way to group a list's words into names is tried, and a list with two is refused.

use std::collections::BTreeSet;

use alibi_base::BadInput;
use alibi_proof::Country;

use crate::countries::{has_comma, is_part_of, look_up, meaning, possible_meanings};

/// Room for every country by its longest name, several times over.
const LONGEST_LIST: usize = 32 * 1024;
/// `Saint Helena, Ascension and Tristan da Cunha` has three.
const MOST_PIECES_IN_A_NAME: usize = 3;

const SEPARATORS: [char; 15] = [',', ';', '+', '/', '|', '{', '}', '[', ']', '"', '“', '”', '\n', '\r', '\u{feff}'];
/// Only in capitals is `AND` Andorra.
const CONJUNCTIONS: [&str; 3] = ["and", "And", "&"];
/// Codes that are also words which could stand before a country in a phrase.
const CODES_THAT_ARE_WORDS: [&str; 6] = ["in", "no", "to", "by", "and", "nor"];

/// What parts a piece from the one before it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Joint {
    Space,
    Comma,
    Slash,
    And,
    /// No name has one of these in it.
    Break,
}

/// The words between two separators.
struct Piece {
    joint: Joint,
    text: String,
}

/// One code, name or group.
struct Item {
    joint: Joint,
    name: String,
}

/// One way to read some pieces that follow each other.
struct Reading {
    pieces: usize,
    items: Vec<Item>,
}

/// Reads a list such as `ru, BY`, `{uk},{us}`, `RU BY` or `United Kingdom; 14 eyes`. A blank list is an empty set.
pub fn parse_countries(list: &str) -> Result<BTreeSet<Country>, BadInput> {
    members(&items(list)?)
}

/// Reads a list of what is allowed. One country too many weakens it, so a code that may be a word of a phrase is
/// refused, and so is `Hong Kong, China`, which is an official name and also a list of two.
pub(crate) fn parse_allowed(list: &str) -> Result<BTreeSet<Country>, BadInput> {
    let words = list.split(' ').filter(|word| !word.eq_ignore_ascii_case("only"));
    let items = items(&words.collect::<Vec<_>>().join(" "))?;
    for [first, second] in items.array_windows() {
        let (a, b) = (&first.name, &second.name);
        if second.joint == Joint::Space && CODES_THAT_ARE_WORDS.contains(&a.to_lowercase().as_str()) {
            return Err(BadInput(format!(
                "in \"{a} {b}\", {a} may be a word or the code of a country: leave it out, or write \"{a}, {b}\""
            )));
        }
        let (Some(&[x]), Some(&[y])) = (meaning(a), meaning(b)) else { continue };
        let part = match second.joint {
            Joint::And | Joint::Break => continue,
            _ if a.len() > 3 && is_part_of(x, y) => x,
            // That is how the United Nations write it.
            _ if b.to_uppercase().ends_with("SAR") && is_part_of(y, x) => y,
            _ => continue,
        };
        return Err(BadInput(format!("\"{a}, {b}\" may be one place or two: write {part}, or \"{x}, {y}\"")));
    }
    members(&items)
}

fn members(items: &[Item]) -> Result<BTreeSet<Country>, BadInput> {
    Ok(items.iter().map(|item| look_up(&item.name)).collect::<Result<Vec<_>, _>>()?.concat().into_iter().collect())
}

/// The items of the list's only reading.
fn items(list: &str) -> Result<Vec<Item>, BadInput> {
    if list.len() > LONGEST_LIST {
        return Err(BadInput(format!("a list of countries may have {LONGEST_LIST} bytes, not {}", list.len())));
    }
    let pieces = pieces(list);
    let mut readings: Vec<Vec<Reading>> =
        (0..pieces.len()).map(|at| readings(&pieces[at..], pieces.len() == 1)).collect();
    let mut can_finish = vec![true; pieces.len() + 1];
    for at in (0..pieces.len()).rev() {
        can_finish[at] = readings[at].iter().any(|reading| can_finish[at + reading.pieces]);
    }
    let (mut items, mut at) = (Vec::new(), 0);
    while at < pieces.len() {
        let mut here = std::mem::take(&mut readings[at]);
        // If no reading gets to the end, the longest leads to the piece that is at fault.
        here.retain(|reading| can_finish[at + reading.pieces] || !can_finish[at]);
        let Some(longest) = here.pop() else { return Err(why_not(&pieces[at].text)) };
        if let Some(other) = here.first().filter(|_| can_finish[at]) {
            return Err(two_readings(&longest, other, &pieces[at..]));
        }
        at += longest.pieces;
        items.extend(longest.items);
    }
    Ok(items)
}

fn pieces(list: &str) -> Vec<Piece> {
    let list = list.trim();
    let bare = list.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')).unwrap_or(list);
    let (mut pieces, mut joint) = (Vec::new(), Joint::Break);
    for part in bare.split_inclusive(SEPARATORS) {
        let words: Vec<&str> = part.trim_end_matches(SEPARATORS).split_whitespace().collect();
        for (index, words) in words.split(|word| CONJUNCTIONS.contains(word)).enumerate() {
            joint = match joint {
                _ if index == 0 => joint,
                Joint::Space => Joint::And,
                _ => Joint::Break,
            };
            if !words.is_empty() {
                pieces.push(Piece { joint, text: words.join(" ") });
                joint = Joint::Space;
            }
        }
        joint = match (joint, part.chars().last()) {
            (Joint::Space, Some(',')) => Joint::Comma,
            (Joint::Space, Some('/')) => Joint::Slash,
            _ => Joint::Break,
        };
    }
    pieces
}

/// Every way to read the start of these pieces, the shortest first. An ambiguous name counts, and is refused later.
fn readings(pieces: &[Piece], is_whole_list: bool) -> Vec<Reading> {
    let Piece { joint, text } = &pieces[0];
    let one = |pieces, name| Reading { pieces, items: vec![Item { joint: *joint, name }] };
    let mut found = Vec::new();
    if is_spaced_list(text, is_whole_list) {
        let joints = std::iter::once(*joint).chain(std::iter::repeat(Joint::Space));
        let items = joints.zip(text.split(' ')).map(|(joint, name)| Item { joint, name: name.into() });
        found.push(Reading { pieces: 1, items: items.collect() });
    }
    if !possible_meanings(text).is_empty() {
        found.push(one(1, text.clone()));
    } else if let Some(territory) = before_its_country(text) {
        found.push(one(1, territory.into()));
    }
    let mut name = text.clone();
    for (before, next) in pieces.iter().enumerate().take(MOST_PIECES_IN_A_NAME).skip(1) {
        name += match next.joint {
            Joint::Comma => ", ",
            Joint::And => " and ",
            _ => break,
        };
        name += &next.text;
        // As in `Korea, South`.
        let inverted = format!("{} {text}", next.text);
        if meaning(&name).is_some() && (!name.contains(',') || has_comma(&name)) {
            found.push(one(before + 1, name.clone()));
        } else if before == 1 && next.joint == Joint::Comma && meaning(&inverted).is_some() && !has_comma(&inverted) {
            found.push(one(2, inverted));
        }
    }
    found
}

/// The territory in `Puerto Rico (US)`, as the World Bank writes it. A code before the brackets may be one of a list.
fn before_its_country(text: &str) -> Option<&str> {
    let (part, whole) = text.strip_suffix(')')?.split_once(" (")?;
    let (&[territory], &[country]) = (meaning(part)?, meaning(whole)?) else { return None };
    (part.len() > 3 && is_part_of(territory, country)).then_some(part)
}

/// Whether there are several words, and each stands for itself. Short words in a phrase do not: `no russia` is not
/// Norway and Russia, and `NO US` is Norway and the US only where the whole list is codes in capitals.
fn is_spaced_list(text: &str, is_whole_list: bool) -> bool {
    let words: Vec<&str> = text.split(' ').collect();
    let (upper, lower) = (text == text.to_uppercase(), text == text.to_lowercase());
    let may_negate = words.iter().rev().skip(1).any(|word| word.eq_ignore_ascii_case("no"));
    let stands_alone = |word: &&str| word.len() > 3 || **word == word.to_uppercase();
    let are_codes = (upper || lower) && words.iter().all(|word| word.len() <= 3);
    let is_list =
        if may_negate { are_codes && upper && is_whole_list } else { are_codes || words.iter().all(stands_alone) };
    words.len() > 1 && is_list && words.iter().all(|word| meaning(word).is_some())
}

/// Blames the one wrong code among several, or else the whole piece.
fn why_not(text: &str) -> BadInput {
    let are_codes = text.split(' ').all(|word| word.len() == 2);
    let wrong_code = text.split(' ').find(|word| are_codes && meaning(word).is_none());
    look_up(wrong_code.unwrap_or(text)).expect_err("it has no reading")
}

fn two_readings(longest: &Reading, other: &Reading, pieces: &[Piece]) -> BadInput {
    let name = &longest.items[0].name;
    let apart = other.items.iter().map(|item| &item.name);
    let apart = apart.chain(pieces[other.pieces..longest.pieces].iter().map(|piece| &piece.text));
    let apart: Vec<String> = apart.map(|name| format!("{name:?}")).collect();
    let codes: Vec<String> = possible_meanings(name).iter().map(Country::to_string).collect();
    BadInput(format!(
        "{name:?} may be one place or several: write {}, or the codes of {}",
        codes.join(", "),
        apart.join(" and ")
    ))
}
