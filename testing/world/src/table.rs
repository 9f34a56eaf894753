//! Reading and writing CSV tables, with errors that name the file, the line and the cause.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;

use crate::Place;

/// A world that cannot be read, written or generated, and why.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct WorldError(pub(crate) String);

impl WorldError {
    pub(crate) fn in_file(path: &Path, why: impl Display) -> Self {
        Self(format!("{}: {why}", path.display()))
    }
}

pub(crate) type Cells = Vec<String>;

/// A kind of row.
pub(crate) trait Tabular {
    /// The header as it is written.
    const COLUMNS: &str;
    /// How many of the first columns a table must have.
    const REQUIRED: usize;
    /// An unknown column is most likely a misspelt one, whose default would be used in silence.
    const ALLOWS_OTHERS: bool = false;
    /// Columns that earlier releases wrote, and that mean nothing now.
    const RETIRED: &[&str] = &[];
}

/// Named values: a line of a table, or an event's arguments.
pub(crate) struct Row<'a>(pub Vec<(&'a str, &'a str)>);

impl Row<'_> {
    /// A cell that is present and not empty.
    pub fn text(&self, column: &str) -> Option<&str> {
        self.0.iter().find(|(name, text)| *name == column && !text.is_empty()).map(|(_, text)| *text)
    }

    pub fn value<T: FromStr<Err: Display>>(&self, column: &str) -> Result<Option<T>, String> {
        self.text(column).map(|text| text.parse().map_err(|why| format!("{column} is `{text}`: {why}"))).transpose()
    }

    pub fn within<T>(&self, column: &str, range: RangeInclusive<T>) -> Result<Option<T>, String>
    where
        T: FromStr<Err: Display> + PartialOrd + Display,
    {
        match self.value(column)? {
            Some(value) if !range.contains(&value) => {
                Err(format!("{column} is {value}, and must be from {} to {}", range.start(), range.end()))
            }
            value => Ok(value),
        }
    }

    pub fn needed(&self, column: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
        self.within(column, range)?.ok_or_else(|| format!("{column} is missing"))
    }

    pub fn place(&self) -> Result<Place, String> {
        Ok(Place::new(self.needed("lat", -90.0..=90.0)?, self.needed("lon", -180.0..=180.0)?))
    }

    pub fn name(&self) -> Result<String, String> {
        self.text("name").map(str::to_owned).ok_or_else(|| "name is empty".into())
    }
}

/// A yes-or-no cell, which is false when empty.
pub(crate) fn flag(row: &Row, column: &str) -> Result<bool, String> {
    match row.text(column).map(str::to_ascii_lowercase).as_deref() {
        None | Some("false" | "no" | "0") => Ok(false),
        Some("true" | "yes" | "1") => Ok(true),
        Some(other) => Err(format!("{column} is `{other}`, and must be `true` or `false`")),
    }
}

pub(crate) fn read<T: Tabular>(path: &Path, each: impl FnMut(&Row) -> Result<T, String>) -> Result<Vec<T>, WorldError> {
    parse(&std::fs::read_to_string(path).map_err(|why| WorldError::in_file(path, why))?, path, each)
}

/// Reads a table's text. Errors name `path` as its file.
pub(crate) fn parse<T: Tabular>(
    text: &str,
    path: &Path,
    mut each: impl FnMut(&Row) -> Result<T, String>,
) -> Result<Vec<T>, WorldError> {
    // With one kind of line ending, the reader's line numbers are the editor's.
    let text = text.replace("\r\n", "\n");
    let mut reader = csv::ReaderBuilder::new();
    let reader = reader.has_headers(false).flexible(true).trim(csv::Trim::All).from_reader(text.as_bytes());
    let (mut header, mut rows) = (Vec::new(), Vec::new());
    for record in reader.into_records() {
        let record = record.map_err(|why| WorldError::in_file(path, why))?;
        let blame = |why: String| {
            let start = record.position().map_or(0, |position| position.byte() as usize);
            let blank = text[start..].bytes().take_while(|byte| *byte == b'\n').count();
            let line = text.bytes().take(start + blank).filter(|byte| *byte == b'\n').count() + 1;
            WorldError(format!("{}, line {line}: {why}", path.display()))
        };
        if record.iter().all(str::is_empty) {
            continue;
        }
        if header.is_empty() {
            header = record.iter().map(str::to_ascii_lowercase).collect();
            check_header::<T>(&header).map_err(blame)?;
            continue;
        }
        let unnamed =
            |(index, cell): &(usize, &str)| !cell.is_empty() && header.get(*index).is_none_or(String::is_empty);
        if let Some((index, cell)) = record.iter().enumerate().find(unnamed) {
            return Err(blame(format!("cell {} (`{cell}`) has no column in the header", index + 1)));
        }
        rows.push(each(&Row(header.iter().map(String::as_str).zip(&record).collect())).map_err(blame)?);
    }
    Ok(rows)
}

fn check_header<T: Tabular>(header: &[String]) -> Result<(), String> {
    for (index, name) in header.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
        if !T::ALLOWS_OTHERS && !T::COLUMNS.split(',').chain(T::RETIRED.iter().copied()).any(|known| known == name) {
            return Err(format!("unknown column `{name}`; the comma-separated columns are {}", T::COLUMNS));
        }
        if header[..index].contains(name) {
            return Err(format!("column `{name}` appears twice"));
        }
    }
    match T::COLUMNS.split(',').take(T::REQUIRED).find(|needed| !header.iter().any(|name| name == needed)) {
        Some(missing) => Err(format!("the header has no column `{missing}`")),
        None => Ok(()),
    }
}

pub(crate) fn write<'a, T: Tabular + 'a>(
    path: &Path,
    rows: impl IntoIterator<Item = &'a T>,
    cells: impl Fn(&T) -> Cells,
) -> Result<(), WorldError> {
    let attempt = || -> csv::Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(T::COLUMNS.split(','))?;
        rows.into_iter().try_for_each(|row| writer.write_record(cells(row)))?;
        Ok(writer.flush()?)
    };
    attempt().map_err(|why| WorldError::in_file(path, why))
}
