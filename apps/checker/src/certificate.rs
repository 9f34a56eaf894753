//! An item's certificate, and the files that must be the item's.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_parcel::{FILES, MESSAGE, Renamed, as_posted};
use alibi_protocol::upload::measure;
use alibi_records::receipts::{Content, Cosigners};
use alibi_records::{Disowned, Network};
use alibi_verify::{Certificate, Contents, Found, Listing, Measure};

use crate::{Files, Finding, NO_LIST, NOT_TRUSTED, checked_against, text_of};

/// A file that must be one of the item's.
pub struct Given {
    pub path: PathBuf,
    /// Its path in the item, if the user has said.
    pub listed_as: Option<String>,
}

pub struct Item<'a, F> {
    pub picked: &'a F,
    /// Where its certificate lies.
    pub folder: &'a Path,
    pub given: &'a [Given],
}

/// Says whether it holds, shows all of the content Proved, and lists each of these files.
pub fn verify(
    certificate: &Certificate,
    Item { picked, folder, given }: Item<impl Files>,
    (network, trusts_retired): (&Network, bool),
    disowned: Option<&Disowned>,
    cosigners: &Cosigners,
    out: &mut impl Write,
) -> anyhow::Result<Finding> {
    if disowned.is_some_and(|list| !list.is_of(network)) {
        return Err(BadInput::new("the list of disowned anchors is not this network's").into());
    }
    let read = |Given { path, .. }: &Given| picked.open(path).and_then(measure).map_err(|why| files::blame(path, why));
    let measured = given.iter().map(read).collect::<Result<Vec<_>, _>>()?;
    let finding = |passes, caveat| Finding { passes, caveat, network: Some(network.clone()) };
    let certified = match certificate.check(network, disowned).and_then(|it| it.require(cosigners)) {
        Ok(certified) => certified,
        Err(why) => return Ok(writeln!(out, "The certificate FAILS: {why}.").map(|()| finding(false, None))?),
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
    let (mut doubts, mut caveat) = (Vec::new(), Some("No file was checked against it.".to_owned()));
    let (list, renamed) = (folder.join(Listing::FILE), folder.join(Renamed::FILE));
    let listing = || Listing::parse(&list, &text_of(picked, &list)?);
    let renamed = text_of(picked, &renamed).and_then(|text| files::parse_toml(&renamed, &text)).unwrap_or_default();
    match (!given.is_empty()).then(|| certified.contents_by(listing)).transpose()? {
        None => {}
        Some(Err(why)) => passes = writeln!(out, "Each file FAILS: {why}.").map(|()| false)?,
        Some(Ok(contents)) => {
            let mut unseen = BTreeSet::from_iter(contents.iter().map(|it| &*it.path));
            for (given, file) in given.iter().zip(measured) {
                let path = given.path.display();
                match given.find(&contents, file, place_in(picked, folder, &given.path), &renamed) {
                    Ok(Found::Is(listed)) => {
                        unseen.remove(listed);
                        writeln!(out, "{path} is the item's {listed:?}.")?
                    }
                    Ok(Found::Not) => {
                        passes = false;
                        writeln!(out, "{path} FAILS: it is none of the item's files, or not the one of that name.")?
                    }
                    Ok(Found::Perhaps(listed)) => doubts.push(format!(
                        "{path} is NOT CHECKED: it has the bytes of the item's {listed:?}, but may be another file that \
                         was emptied or overwritten. If you mean that one, give --as {}",
                        shlex::try_quote(listed).unwrap_or_default().replace(char::is_control, "\u{fffd}")
                    )),
                    Err(doubt) => doubts.push(format!("{path} is NOT CHECKED: {doubt}")),
                }
            }
            let all = contents.iter().count();
            caveat =
                (!unseen.is_empty()).then(|| format!("Only {} of its {all} files were checked.", all - unseen.len()));
        }
    }
    doubts.iter().try_for_each(|doubt| writeln!(out, "{doubt}"))?;
    match disowned {
        Some(list) => writeln!(out, "{}", checked_against(&list.as_of))?,
        None => writeln!(out, "All this is as of {}. {NO_LIST}", certified.word.given_on)?,
    }
    match doubts.first() {
        Some(doubt) if passes => Err(BadInput::new(doubt).into()),
        _ => Ok(finding(passes, caveat)),
    }
}

impl Given {
    fn find<'a>(
        &self,
        contents: &'a Contents,
        file: Measure,
        place: Option<PathBuf>,
        renamed: &Renamed,
    ) -> Result<Found<'a>, String> {
        match (&self.listed_as, place) {
            (Some(listed), _) if contents.iter().all(|it| it.path != *listed) => {
                Err(format!("the item has no {listed:?}; its paths are {MESSAGE} and those that begin with {FILES}/"))
            }
            (Some(listed), _) => Ok(contents.at(listed, file)),
            (None, Some(place)) => {
                let paths = || contents.iter().map(|it| &it.path);
                // That list is not signed, so it cannot give away a file's own place.
                let own = paths().find(|path| place == Path::new(path));
                let listed = own.or_else(|| paths().find(|path| place == Path::new(&renamed.place_of(path))));
                Ok(listed.map_or(Found::Not, |listed| contents.at(listed, file)))
            }
            (None, None) => Ok(contents.named(as_posted(self.path.file_name().unwrap_or_default()).as_ref(), file)),
        }
    }
}

/// Its path from a certificate's folder, if it lies where an item keeps its files.
fn place_in(picked: &impl Files, folder: &Path, path: &Path) -> Option<PathBuf> {
    picked.path_below(folder, path).into_iter().find(|place| {
        let is_an_items = place == Path::new(MESSAGE) || place.parent().is_some_and(|it| it.starts_with(FILES));
        is_an_items && place.iter().all(|part| part != "..")
    })
}
