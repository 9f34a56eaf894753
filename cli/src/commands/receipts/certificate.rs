//! `alibi verify` of an item's certificate.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_parcel::{FILES, MESSAGE, as_posted};
use alibi_protocol::upload::measure;
use alibi_records::receipts::{Content, Cosigners};
use alibi_records::{Disowned, Network};
use alibi_verify::{Certificate, Contents, Found, Measure};

use super::verify::{NO_LIST, NOT_TRUSTED, checked_against};
use crate::commands::letters::plain;

/// A file that must be one of the item's.
pub struct Given {
    pub path: PathBuf,
    /// Its path in the item, if the user has said.
    pub listed_as: Option<String>,
}

/// Says whether it holds, shows all of the content Proved, and lists each of these files. `folder` is where it lies.
pub fn verify(
    certificate: &Certificate,
    folder: &Path,
    given: &[Given],
    (network, trusts_retired): (&Network, bool),
    disowned: Option<&Disowned>,
    cosigners: &Cosigners,
) -> anyhow::Result<bool> {
    if disowned.is_some_and(|list| !list.is_of(network)) {
        return Err(BadInput::new("the list of disowned anchors is not this network's").into());
    }
    let read = |Given { path, .. }: &Given| File::open(path).and_then(measure).map_err(|why| files::blame(path, why));
    let (measured, out) = (given.iter().map(read).collect::<Result<Vec<_>, _>>()?, &mut io::stdout().lock());
    let certified = match certificate.check(network, disowned).and_then(|it| it.require(cosigners)) {
        Ok(certified) => certified,
        Err(why) => return Ok(writeln!(out, "The certificate FAILS: {why}.").map(|()| false)?),
    };
    writeln!(out, "{certified}")?;
    if cosigners.are_needed() {
        writeln!(out, "Enough of your cosigners have signed a checkpoint of the log that has this item.")?;
    }
    let is_vouched = trusts_retired || !certified.is_by_retired_key;
    let mut passes = is_vouched && certified.word.content().is_proved();
    match passes {
        false if !is_vouched => writeln!(out, "{NOT_TRUSTED}")?,
        true => writeln!(out, "The certificate holds.")?,
        false if certified.word.content() == Content::Waived => writeln!(
            out,
            "The certificate is genuine, and shows the rest of the policy Proved, but FAILS for what was waived: {}.",
            certified.word.waived
        )?,
        false => writeln!(out, "The certificate is genuine, but FAILS to show that all of the content was Proved.")?,
    }
    let mut doubts = Vec::new();
    match (!given.is_empty()).then(|| certified.contents(folder)).transpose()? {
        None => {}
        Some(Err(why)) => passes = writeln!(out, "Each file FAILS: {why}.").map(|()| false)?,
        Some(Ok(contents)) => {
            for (given, file) in given.iter().zip(measured) {
                let path = given.path.display();
                match given.find(&contents, file, folder) {
                    Ok(Found::Is(listed)) => writeln!(out, "{path} is the item's {listed:?}.")?,
                    Ok(Found::Not) => {
                        passes = false;
                        writeln!(out, "{path} FAILS: it is none of the item's files, or not the one of that name.")?
                    }
                    Ok(Found::Perhaps(listed)) => doubts.push(format!(
                        "{path} is NOT CHECKED: it has the bytes of the item's {listed:?}, but may be another file that \
                         was emptied or overwritten. If you mean that one, give --as {}",
                        plain(&shlex::try_quote(listed).unwrap_or_default())
                    )),
                    Err(doubt) => doubts.push(format!("{path} is NOT CHECKED: {doubt}")),
                }
            }
        }
    }
    doubts.iter().try_for_each(|doubt| writeln!(out, "{doubt}"))?;
    match disowned {
        Some(list) => writeln!(out, "{}", checked_against(&list.as_of))?,
        None => writeln!(out, "All this is as of {}. {NO_LIST}", certified.word.given_on)?,
    }
    match doubts.first() {
        Some(doubt) if passes => Err(BadInput::new(doubt).into()),
        _ => Ok(passes),
    }
}

impl Given {
    fn find<'a>(&self, contents: &'a Contents, file: Measure, folder: &Path) -> Result<Found<'a>, String> {
        match (&self.listed_as, place_in(folder, &self.path)) {
            (Some(listed), _) if contents.iter().all(|it| it.path != *listed) => {
                Err(format!("the item has no {listed:?}; its paths are {MESSAGE} and those that begin with {FILES}/"))
            }
            (Some(listed), _) => Ok(contents.at(listed, file)),
            (None, Some(place)) => {
                let (renamed, paths) = (alibi_parcel::Renamed::read(folder), || contents.iter().map(|it| &it.path));
                // That list is not signed, so it cannot give away a file's own place.
                let own = paths().find(|path| place == Path::new(path));
                let listed = own.or_else(|| paths().find(|path| place == Path::new(&renamed.place_of(path))));
                Ok(listed.map_or(Found::Not, |listed| contents.at(listed, file)))
            }
            (None, None) => Ok(contents.named(as_posted(self.path.file_name().unwrap_or_default()).as_ref(), file)),
        }
    }
}

/// Its path from a certificate's folder, if it lies where an item keeps its files. A link there counts by its own name.
fn place_in(folder: &Path, path: &Path) -> Option<PathBuf> {
    let (folder, typed) = (folder.canonicalize().ok()?, std::path::absolute(path).ok()?);
    let below = |path: &Path| {
        let root = path.ancestors().skip(1).find(|it| it.canonicalize().is_ok_and(|it| it == folder))?;
        let place = PathBuf::from_iter(path.strip_prefix(root).ok()?);
        let is_an_items = place == Path::new(MESSAGE) || place.parent()?.starts_with(FILES);
        (is_an_items && place.iter().all(|part| part != "..")).then_some(place)
    };
    below(&typed).or_else(|| below(&typed.parent()?.canonicalize().ok()?.join(typed.file_name()?)))
}
