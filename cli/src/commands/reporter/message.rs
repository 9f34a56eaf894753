//! The message that `alibi send` was given.

use std::fs::File;
use std::io::{Read, Seek, stdin};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use alibi_base::BadInput;
use alibi_places::{parse_countries, possible_meanings};
use alibi_protocol::service::MAX_BODY_BYTES;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::commands::explain::PolicyArgs;

/// Time for a program that has nothing for the pipe to close it.
const PIPE_PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub fn read(typed: Option<&str>, policy: &PolicyArgs) -> Result<Vec<u8>, BadInput> {
    let arguments: Vec<String> = std::env::args_os().map(|argument| argument.to_string_lossy().into()).collect();
    let pairs = arguments.array_windows().filter(|[_, argument]| Some(argument.as_str()) == typed);
    let before: Vec<&str> = pairs.map(|[before, _]| before.as_str()).collect();
    let mut body = typed.unwrap_or_default().as_bytes().to_vec();
    match typed {
        Some(_) if before.contains(&"--") => {}
        None | Some("-") => {
            body.clear();
            stdin().take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut body).map_err(BadInput::new)?;
        }
        Some(text) => refuse_a_stray_word(text, &before, policy)?,
    }
    match body.len() {
        0 => Err(BadInput::new("the message is empty")),
        1..=MAX_BODY_BYTES => Ok(body),
        _ => Err(BadInput(format!("a message holds at most {MAX_BODY_BYTES} bytes; send a longer one as a file"))),
    }
}

/// Without quotes, the shell hands over the end of an option's value, which stands `before` it, as the message.
fn refuse_a_stray_word(text: &str, before: &[&str], policy: &PolicyArgs) -> Result<(), BadInput> {
    let lists: Vec<&str> = before.iter().filter_map(|before| policy.list_in(before)).collect();
    let follows_an_area = before.iter().any(|before| policy.has_area_in(before));
    let names_countries =
        !possible_meanings(text).is_empty() || parse_countries(text).is_ok_and(|named| !named.is_empty());
    let may_go_on =
        |list: &&&str| names_countries || list.ends_with(',') || parse_countries(&format!("{list} {text}")).is_ok();
    let may_be_policy = follows_an_area || !lists.is_empty();
    let other = match lists.iter().find(may_go_on) {
        Some(list) => format!("{text:?} may be the rest of the list {list:?}"),
        None if follows_an_area && Path::new(text).is_file() => format!("{text:?} may be another area's file"),
        None if has_input(may_be_policy).map_err(BadInput::new)? => {
            "it may be the file or pipe on standard input".into()
        }
        None => return Ok(()),
    };
    Err(BadInput(format!(
        "the message may be {text:?}, or {other}: put an option's words in quotes, give each file its own option, or put -- before the message"
    )))
}

/// A pipe, or a file that has been read from, may be feeding a loop around this command. So a pipe counts only if asked,
/// and then unless it has ended with nothing in it.
fn has_input(even_in_a_pipe: bool) -> std::io::Result<bool> {
    let mut input = File::from(stdin().as_fd().try_clone_to_owned()?);
    let about = input.metadata()?;
    if (about.file_type().is_fifo() || about.file_type().is_socket()) && even_in_a_pipe {
        let is_ready = poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&PIPE_PATIENCE))? > 0;
        return Ok(!is_ready || rustix::io::ioctl_fionread(&input)? > 0);
    }
    Ok(about.is_file() && about.len() > 0 && input.stream_position()? == 0)
}
