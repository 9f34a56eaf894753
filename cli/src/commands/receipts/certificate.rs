//! `alibi verify` of an item's certificate.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_protocol::upload::measure;
use alibi_records::receipts::Cosigners;
use alibi_records::{Disowned, Network};
use alibi_verify::Certificate;

use super::verify::{NO_LIST, checked_against};

/// Says whether it holds, shows all of the content Proved, and lists each of these files. `folder` is where it lies.
pub fn verify(
    certificate: &Certificate,
    folder: &Path,
    paths: &[PathBuf],
    network: &Network,
    disowned: Option<&Disowned>,
    cosigners: &Cosigners,
) -> anyhow::Result<bool> {
    if disowned.is_some_and(|list| !list.is_of(network)) {
        return Err(BadInput::new("the list of disowned anchors is not this network's").into());
    }
    let read = |path: &PathBuf| File::open(path).and_then(measure).map_err(|why| files::blame(path, why));
    let (measured, out) = (paths.iter().map(read).collect::<Result<Vec<_>, _>>()?, &mut io::stdout().lock());
    let certified = match certificate.check(network, disowned).and_then(|it| it.require(cosigners)) {
        Ok(certified) => certified,
        Err(why) => return Ok(writeln!(out, "The certificate FAILS: {why}.").map(|()| false)?),
    };
    writeln!(out, "{certified}")?;
    if cosigners.are_needed() {
        writeln!(out, "Enough of your cosigners have signed a checkpoint of the log that has this item.")?;
    }
    let mut passes = certified.word.content().is_proved();
    match passes {
        true => writeln!(out, "The certificate holds.")?,
        false => writeln!(out, "The certificate is genuine, but FAILS to show that all of the content was Proved.")?,
    }
    for (path, file) in paths.iter().zip(measured) {
        let found = certified.find(alibi_parcel::as_posted(&std::path::absolute(path)?).as_os_str(), file, folder)?;
        passes &= matches!(found, Ok(Some(_)));
        match found {
            Ok(Some(listed)) => writeln!(out, "{} is the item's {listed:?}.", path.display())?,
            Ok(None) => {
                writeln!(out, "{} FAILS: it is none of the item's files, or not the one of that name.", path.display())?
            }
            Err(why) => writeln!(out, "{} FAILS: {why}.", path.display())?,
        }
    }
    match disowned {
        Some(list) => writeln!(out, "{}", checked_against(&list.as_of))?,
        None => writeln!(out, "All this is as of {}. {NO_LIST}", certified.word.given_on)?,
    }
    Ok(passes)
}
