//! Reading a file of people's names. Certificates show a name to outsiders, so nothing else may pass for part of one.

use alibi_base::BadInput;

use crate::layout::check_persons_name;

/// What parts a row's cells.
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// What is left of the line by which a file tells Excel its separator.
const SEPARATOR_LINE: &str = "sep=";
/// A cell of only these words heads a column.
const HEADINGS: &str = "name names full first last display surname staff reporter reporters journalist journalists person \
                        people list of nom noms complet nombre nombres completo nome nomi nomes naam namen navn namn \
                        imię nazwisko имя фио الاسم 姓名 氏名";
/// A first row that has one of these words among others may be a title.
const OF_TITLES: &str = "names staff reporters journalists people team list roster noms journalistes liste nombres \
                         periodistas lista nomi giornalisti nomes jornalistas namen список";

/// The names in a text that has one a line, or in a spreadsheet's one column. Blank lines, the spaces around a name and
/// a heading are left out.
pub fn names_in(text: &str) -> Result<Vec<String>, BadInput> {
    let (mut names, mut rows, mut has_heading) = (Vec::new(), Vec::new(), false);
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let blame = |why: BadInput| BadInput(format!("line {number}: {why}"));
        let name = only_cell(line).map_err(blame)?;
        if is_heading(&name) && names.is_empty() {
            has_heading = true;
        } else if !name.is_empty() && name != SEPARATOR_LINE {
            check(&name).map_err(blame)?;
            names.push(name);
            rows.push(number);
        }
    }
    if let Some(first) = names.first().filter(|first| !has_heading && may_be_title(first, &rows)) {
        let advice = "delete it, or if it is a name, put a line that says Name above it";
        return Err(BadInput(format!("line {}: {first:?} may be a title; {advice}", rows[0])));
    }
    Some(names).filter(|names| !names.is_empty()).ok_or(BadInput::new("it has no name; write one a line"))
}

/// A spreadsheet saves the empty cells beside it too.
fn only_cell(line: &str) -> Result<String, BadInput> {
    let line = line.trim_matches(|it: char| it.is_whitespace() || SEPARATORS.contains(&it));
    let cell = match line.strip_prefix('"') {
        Some(rest) => rest
            .strip_suffix('"')
            .filter(|inner| !inner.replace("\"\"", "").contains('"'))
            .map(|it| it.replace("\"\"", "\"")),
        None => (!line.contains(SEPARATORS)).then(|| line.to_owned()),
    };
    cell.map(|cell| cell.trim().to_owned()).ok_or_else(|| {
        BadInput(format!(
            "{line:?} is not one name; save only the column of names, with quotes around one that has a comma"
        ))
    })
}

fn words_of(cell: &str) -> Vec<String> {
    cell.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}

/// By its words, or since it stands further from the next name than that does from the third. `rows` has their lines.
fn may_be_title(first: &str, rows: &[usize]) -> bool {
    let stands_apart = match rows {
        [first, second, third, ..] => second - first > third - second,
        [first, second] => second - first > 1,
        _ => false,
    };
    let is_year = |digits: &str| digits.len() == 4 && digits.starts_with("20");
    stands_apart
        || first.ends_with(':')
        || first.split(|it: char| !it.is_ascii_digit()).any(is_year)
        || words_of(first).iter().any(|word| OF_TITLES.split(' ').any(|it| it == word))
}

fn is_heading(cell: &str) -> bool {
    let words = words_of(cell);
    // `reporter 7` is a name.
    !words.is_empty()
        && !cell.contains(char::is_numeric)
        && words.iter().all(|word| HEADINGS.split(' ').any(|it| it == word))
}

fn check(name: &str) -> Result<(), BadInput> {
    let faults = [
        (is_heading(name), "is a heading; delete it, and any title above it"),
        (name.contains('@') && name.contains(' '), "has an address beside the name; leave that out"),
        (name.starts_with('#') || !name.contains(char::is_alphanumeric), "is no name; delete the line"),
    ];
    match faults.iter().find(|(is_found, _)| *is_found) {
        Some((_, fault)) => Err(BadInput(format!("{name:?} {fault}"))),
        None => check_persons_name(name),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spreadsheets_column_gives_the_names_that_it_shows() {
        let saved = "Full name\r\nAna,,\r\n\"Ruiz, Bea\"\r\n\"\"\r\n;;\r\n\"Cy \"\"Doc\"\" Lee\"\r\n\treporter 7";
        assert_eq!(names_in(saved).unwrap(), ["Ana", "Ruiz, Bea", "Cy \"Doc\" Lee", "reporter 7"]);
        assert!(names_in(&"\u{e01}".repeat(30)).is_ok());
    }

    #[test]
    fn a_title_is_refused_and_a_heading_shows_that_a_name_is_none() {
        for title in ["Harbour report,,\n,,", "Harbour staff", "To invite:", "Spring 2027", "Franz List"] {
            let text = format!("{title}\nAna\nBea\n");
            assert!(names_in(&text).unwrap_err().0.starts_with("line 1"), "{title}");
            assert_eq!(names_in(&format!("Name\n{text}")).unwrap().len(), 3);
        }
        for text in [
            "Ana\n\nBea\n\nCy",
            "sep=;\nAna\nBea\nCy",
            "Ana\r\r\nBea\r\r\nCy",
            "\nreporter 1\nreporter 2\n\nreporter 3",
        ] {
            assert_eq!(names_in(text).unwrap().len(), 3, "{text}");
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_a_title_that_looks_like_a_name_is_none() {
        assert!(!names_in("Harbour Lights\nAna\nBea").is_ok_and(|names| names.len() == 3), "a known issue");
    }

    #[test]
    fn nothing_else_of_a_staff_list_becomes_a_name() {
        let rows = [
            "Bea,bea@example.org",
            "Bea, Madrid",
            "Bea;Madrid",
            "Bea\tMadrid",
            "Bea | Madrid",
            "Bea <bea@example.org>",
        ];
        let others = ["\"Ruiz, Bea\",Madrid", "\"Ruiz\",\"Bea\"", "\"Ruiz", "\"", "Name", "# on leave", "-----"];
        for line in rows.into_iter().chain(others) {
            assert!(names_in(&format!("Ana\n{line}")).unwrap_err().0.starts_with("line 2"), "{line}");
        }
        assert!(names_in("name,email\nAna,ana@example.org").unwrap_err().0.starts_with("line 1"));
    }
}
