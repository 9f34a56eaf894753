//! What a reporter's and an editor's commands for sealed items have in common: taking one, and showing one.

use std::io::{Read, stdin};
use std::path::PathBuf;

use alibi_base::{BadInput, Home};
use alibi_parcel::{EMPTY_PIPE, MAX_MESSAGE_BYTES, Sources};
use indicatif::{DecimalBytes, HumanCount};

use super::strays::{self, Input};

const UNREAD: &str = "what is on standard input would not be sent. To send it, give - as the message, or name /dev/stdin \
                      beside the files. To leave it out, as in a loop or under ssh, add </dev/null or --no-input, or set \
                      ALIBI_NO_INPUT=1";

#[derive(clap::Args)]
pub struct InputArgs {
    /// Standard input is not meant to be sent, as in a loop or under ssh; ALIBI_NO_INPUT=1 says the same
    #[arg(long)]
    no_input: bool,
}

impl InputArgs {
    /// The message is on standard input if it is `-`, or if nothing at all was given. Other options read `also_read`.
    pub fn gather(
        &self,
        message: Option<&str>,
        paths: &[PathBuf],
        also_read: &[PathBuf],
        home: &Home,
    ) -> Result<Sources, BadInput> {
        let is_unmeant = self.no_input || std::env::var_os("ALIBI_NO_INPUT").is_some_and(|value| value == "1");
        let mut bytes = message.unwrap_or_default().as_bytes().to_vec();
        if message == Some("-") || message.is_none() && paths.is_empty() && !is_unmeant {
            bytes.clear();
            stdin().take(MAX_MESSAGE_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(BadInput::new)?;
            if bytes.is_empty() && message.is_some() {
                return Err(BadInput(format!("standard input: {EMPTY_PIPE}")));
            }
        } else if !is_unmeant {
            let input = Input::look().map_err(BadInput::new)?;
            let is_named = paths.iter().chain(also_read).any(|path| input.is_at(path));
            if !is_named && (input.is_file_with_bytes() || input.is_live_pipe().map_err(BadInput::new)?) {
                return Err(BadInput::new(UNREAD));
            }
        }
        Sources::gather(bytes, paths, home)
    }
}

/// A message may begin with a hyphen, but a missing one must not be made up of the option after it.
pub fn not_an_option(text: &str) -> Result<String, String> {
    let is_option = text.strip_prefix("--").is_some_and(|name| name.chars().next().is_none_or(char::is_alphabetic));
    match is_option && !strays::words_before(text).is_empty() {
        true => Err("that looks like an option; if it is the message, write --message=TEXT".into()),
        false => Ok(text.into()),
    }
}

/// For a text that stands before paths, and so may be the first of them.
pub fn not_a_path(text: &str) -> Result<String, String> {
    match !strays::words_before(text).is_empty() && text != "." && PathBuf::from(text).exists() {
        true => {
            Err("that names a file: give the text first, or '' for none. If it is the text, put -- before it".into())
        }
        false => Ok(text.into()),
    }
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
