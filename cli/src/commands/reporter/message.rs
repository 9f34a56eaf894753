//! The message that `alibi send` was given.

use std::fs::File;
use std::io::{Read, Seek, stdin};
use std::os::fd::AsFd;

use alibi_base::BadInput;
use alibi_places::parse_countries;
use alibi_protocol::service::MAX_BODY_BYTES;

use crate::commands::explain::PolicyArgs;

pub fn read(typed: Option<&str>, policy: &PolicyArgs) -> Result<Vec<u8>, BadInput> {
    let mut body = Vec::new();
    match typed {
        None | Some("-") => {
            stdin().take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut body).map_err(BadInput::new)?;
        }
        Some(text) => {
            refuse_a_stray_word(text, policy)?;
            body = text.into();
        }
    }
    match body.len() {
        0 => Err(BadInput::new("the message is empty")),
        1..=MAX_BODY_BYTES => Ok(body),
        _ => Err(BadInput(format!("a message holds at most {MAX_BODY_BYTES} bytes; send a longer one as a file"))),
    }
}

/// Without quotes, the shell hands over the end of an option's value as the message. After `--` it is surely meant.
fn refuse_a_stray_word(text: &str, policy: &PolicyArgs) -> Result<(), BadInput> {
    let arguments: Vec<String> = std::env::args_os().map(|argument| argument.to_string_lossy().into()).collect();
    let before = || arguments.array_windows().filter(|[_, argument]| argument == text).map(|[before, _]| before);
    if before().any(|before| before == "--") {
        return Ok(());
    }
    let may_go_on = |list: &&str| {
        list.ends_with(',')
            || parse_countries(&format!("{list} {text}")).is_ok()
            || parse_countries(text).is_ok_and(|named| !named.is_empty())
    };
    if let Some(list) = before().filter_map(|before| policy.list_in(before)).find(may_go_on) {
        return Err(BadInput(format!(
            "{text:?} may be the message, or the rest of the list {list:?}: put the whole list in quotes, or -- before the message"
        )));
    }
    if has_an_unread_file().map_err(BadInput::new)? {
        return Err(BadInput(format!(
            "the message may be {text:?}, or the file on standard input: put an option's words in quotes, or -- before the message"
        )));
    }
    Ok(())
}

/// A pipe, or a file that has been read from, may be feeding a loop around this command.
fn has_an_unread_file() -> std::io::Result<bool> {
    let mut input = File::from(stdin().as_fd().try_clone_to_owned()?);
    let about = input.metadata()?;
    Ok(about.is_file() && about.len() > 0 && input.stream_position()? == 0)
}
