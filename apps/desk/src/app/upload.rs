//! A reply as the page sends it: a line of JSON, and then each file's bytes.

use std::fs::{self, File};
use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};

use alibi_parcel::{MAX_FILES_BYTES, MOST_ENTRIES};
use alibi_protocol::mail::ItemId;
use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::folder::inside;

const LONGEST_HEAD: u64 = 32 << 20;

#[derive(Deserialize)]
struct Head {
    message: String,
    /// Each one's name and size.
    files: Vec<(String, u64)>,
    #[serde(default)]
    told: Vec<ItemId>,
}

pub struct Upload {
    pub message: String,
    pub paths: Vec<PathBuf>,
    /// The earlier replies that the page has shown as stored.
    pub told: Vec<ItemId>,
}

/// Writes the files below `folder`.
pub fn receive(mut body: impl BufRead, folder: &Path) -> anyhow::Result<Upload> {
    let mut line = Vec::new();
    (&mut body).take(LONGEST_HEAD).read_until(b'\n', &mut line)?;
    let Head { message, files, told } =
        serde_json::from_slice(&line).context("the reply is too long, or was cut short")?;
    let bytes = files.iter().map(|(_, size)| *size).fold(0, u64::saturating_add);
    ensure!(
        bytes <= MAX_FILES_BYTES && files.len() <= MOST_ENTRIES,
        "a reply holds at most {MAX_FILES_BYTES} bytes, in {MOST_ENTRIES} files"
    );
    let write = |(number, (name, size)): (usize, (String, u64))| {
        // Two files may have one name.
        let own = folder.join(number.to_string());
        let path = inside(&own, &name)?;
        let mut file =
            fs::create_dir(&own).and_then(|()| File::create_new(&path)).with_context(|| format!("{name:?}"))?;
        ensure!(io::copy(&mut (&mut body).take(size), &mut file)? == size, "{name:?} was cut short");
        Ok(path)
    };
    Ok(Upload { message, paths: files.into_iter().enumerate().map(write).collect::<Result<_, _>>()?, told })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_taken_only_whole_and_its_files_stay_in_its_folder() {
        let take = |body: &str| {
            let folder = tempfile::tempdir().unwrap();
            let Upload { message, paths, .. } = receive(body.as_bytes(), folder.path()).ok()?;
            Some((message, Vec::from_iter(paths.iter().map(|path| fs::read_to_string(path).unwrap()))))
        };
        let body = "{\"message\":\"a\\nb\",\"files\":[[\"map\",2],[\"map\",0],[\"last\",3]]}\n1\n234";
        assert_eq!(take(body), Some(("a\nb".into(), vec!["1\n".into(), String::new(), "234".into()])));
        assert!((0..body.len()).all(|end| take(&body[..end]).is_none()));
        assert!(["../last", "..", "", "a/b"].iter().all(|name| take(&body.replace("last", name)).is_none()));
    }
}
