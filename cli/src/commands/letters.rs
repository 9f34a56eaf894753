//! What a reporter's and an editor's commands for sealed items have in common: taking one, and showing one.

use std::io::{Read, stdin};
use std::path::PathBuf;

use alibi_base::{BadInput, Home};
use alibi_parcel::{MAX_MESSAGE_BYTES, Sources};
use indicatif::{DecimalBytes, HumanCount};

/// The message is on standard input if it is `-`, or if nothing at all was given.
pub fn gather(message: Option<&str>, paths: &[PathBuf], home: &Home) -> Result<Sources, BadInput> {
    let mut bytes = message.unwrap_or_default().as_bytes().to_vec();
    if message == Some("-") || message.is_none() && paths.is_empty() {
        bytes.clear();
        stdin().take(MAX_MESSAGE_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(BadInput::new)?;
    }
    Sources::gather(bytes, paths, home)
}

/// One line of somebody else's words, with nothing in it that works a terminal.
pub fn plain(words: &str) -> String {
    words.replace(|letter: char| letter.is_control() && letter != '\t', "\u{fffd}")
}

pub fn time_in_words(since_1970_ms: u64) -> String {
    let time = i64::try_from(since_1970_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or("at no possible time".into(), |time| time.strftime("%Y-%m-%d %H:%M UTC").to_string())
}

pub fn files_in_words(files: usize, bytes: u64) -> String {
    match files {
        0 => "a message".into(),
        1 => format!("1 file of {}", DecimalBytes(bytes)),
        _ => format!("{} files of {}", HumanCount(files as u64), DecimalBytes(bytes)),
    }
}
