//! The message that `alibi send` was given.

use std::io::{Read, stdin};
use std::path::Path;

use alibi_base::BadInput;
use alibi_client::Reporter;
use alibi_parcel::OwnKey;
use alibi_protocol::service::MAX_BODY_BYTES;

use crate::commands::explain::PolicyArgs;
use crate::commands::strays::{self, Input};

pub fn read(typed: Option<&str>, policy: &PolicyArgs, sender: &Reporter) -> Result<Vec<u8>, BadInput> {
    let mut body = typed.unwrap_or_default().as_bytes().to_vec();
    match typed {
        Some(text) if std::env::args_os().skip_while(|word| word != "--").skip(1).any(|word| word == text) => {}
        None | Some("-") => {
            body.clear();
            stdin().take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut body).map_err(BadInput::new)?;
        }
        Some(text) => refuse_a_stray_word(text, policy)?,
    }
    OwnKey::new(&sender.identity, &sender.home).check_message(&body)?;
    match body.len() {
        0 => Err(BadInput::new("the message is empty")),
        1..=MAX_BODY_BYTES => Ok(body),
        _ => Err(BadInput(format!("a message holds at most {MAX_BODY_BYTES} bytes; send a longer one as a file"))),
    }
}

fn refuse_a_stray_word(text: &str, policy: &PolicyArgs) -> Result<(), BadInput> {
    let is_policy = |word: &String| policy.list_in(word).is_some() || policy.area_in(word).is_some();
    let follows_policy = strays::words_before(text).iter().any(is_policy);
    let has_other = |mut input: Input| {
        Ok(input.is_file_with_bytes() && input.is_at_start()? || follows_policy && input.is_live_pipe()?)
    };
    let other = match strays::as_policy(text.as_ref(), policy, |_| Path::new(text).is_file()) {
        Some(doubt) => doubt,
        None if Input::look().and_then(has_other).map_err(BadInput::new)? => {
            "it may be the file or pipe on standard input".into()
        }
        None => return Ok(()),
    };
    Err(BadInput(format!(
        "the message may be {text:?}, or {other}: put an option's words in quotes, give each file its own option, or put -- before the message"
    )))
}
