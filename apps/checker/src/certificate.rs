//! An item's certificate, and the files that must be the item's.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_parcel::{FILES, MESSAGE, Renamed, as_posted};
use alibi_protocol::upload::measure;
use alibi_records::receipts::{Content, Cosigners};
use alibi_records::{Disowned, Network};
use alibi_text::{caseless, nearest};
use alibi_verify::{Certificate, Contents, Found, Listing, Measure};

use crate::places::Places;
use crate::{Files, Finding, NO_LIST, NOT_TRUSTED, bytes_of, checked_against, text_of};

/// What a desk writes beside an item's files.
const NOTES: [&str; 5] =
    [Certificate::FILE, "certificate-without-name.json", Listing::FILE, Renamed::FILE, "item.json"];

/// A file to check against the item.
pub struct Given {
    pub path: PathBuf,
    /// Its path in the item, if the user has said.
    pub listed_as: Option<String>,
    /// Whether the user says that it is the item's. Otherwise it only lies in the item's folder, and may be a stray.
    pub is_claimed: bool,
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
    (network, vouched, trusts_retired): (&Network, Option<&Path>, bool),
    disowned: Option<&Disowned>,
    cosigners: &Cosigners,
    out: &mut impl Write,
) -> anyhow::Result<Finding> {
    if disowned.is_some_and(|list| !list.is_of(network)) {
        return Err(BadInput::new("the list of disowned anchors is not this network's").into());
    }
    let read = |Given { path, .. }: &Given| picked.open(path).and_then(measure).map_err(|why| files::blame(path, why));
    let measured = given.iter().map(|it| it.is_claimed.then(|| read(it)).transpose()).collect::<Result<Vec<_>, _>>()?;
    let finding = |passes, caveat| Finding { passes, caveat, network: Some(network.clone()) };
    let mut certified = match certificate.check(network, disowned).and_then(|it| it.require(cosigners)) {
        Ok(certified) => certified,
        Err(why) => return Ok(writeln!(out, "The certificate FAILS: {why}.").map(|()| finding(false, None))?),
    };
    if let (true, Some(mark)) = (certified.is_by_retired_key, certified.mark) {
        certified.is_by_retired_key = !crate::are_vouched(picked, vouched, network, &[mark])?;
    }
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
    let list = folder.join(Listing::FILE);
    let listing = || Listing::parse(&list, &text_of(picked, &list)?);
    match (!given.is_empty()).then(|| certified.contents_by(listing)).transpose()? {
        None => {}
        Some(Err(why)) => passes = writeln!(out, "Each file FAILS: {why}.").map(|()| false)?,
        Some(Ok(contents)) => {
            let mut unseen = BTreeSet::from_iter(contents.iter().map(|it| &*it.path));
            let renamed = Renamed::from_file(folder, |path| bytes_of(picked, path))?;
            let (places, mut strays) = (Places::of(&contents, &renamed), Vec::new());
            for (given, file) in given.iter().zip(measured) {
                let (path, below) = (given.path.display(), picked.path_below(folder, &given.path));
                let meant = below.iter().find(|place| is_an_items(place)).map(|place| places.meant_by(place));
                if !given.is_claimed && meant.is_none_or(<[_]>::is_empty) {
                    if !below.iter().any(|place| NOTES.iter().any(|note| place == Path::new(note))) {
                        writeln!(out, "{path:?} is NOT the item's, and the certificate says nothing of it.")?;
                        strays.push(below.first().unwrap_or(&given.path).clone());
                    }
                    continue;
                }
                match given.find(&contents, file.map_or_else(|| read(given), Ok)?, meant) {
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
            let lack =
                (!unseen.is_empty()).then(|| format!("Only {} of its {all} files were checked.", all - unseen.len()));
            caveat = lack.into_iter().chain(name_strays(&strays)).reduce(|one, other| format!("{one} {other}"));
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

fn name_strays(strays: &[PathBuf]) -> Option<String> {
    const MOST_NAMED: usize = 5;
    let named = Vec::from_iter(strays.iter().take(MOST_NAMED).map(|path| format!("{path:?}"))).join(", ");
    let more = strays.get(MOST_NAMED..).filter(|rest| !rest.is_empty()).map(|rest| format!(" and {} more", rest.len()));
    (!strays.is_empty())
        .then(|| format!("The folder also has what is NOT the item's: {named}{}.", more.unwrap_or_default()))
}

impl Given {
    /// `meant` has the paths that belong at its place, if it lies where an item keeps its files.
    fn find<'a>(&self, contents: &'a Contents, file: Measure, meant: Option<&[&str]>) -> Result<Found<'a>, String> {
        match (&self.listed_as, meant) {
            (Some(listed), _) if contents.iter().any(|it| it.path == *listed) => Ok(contents.at(listed, file)),
            (Some(listed), _) => {
                match &nearest(listed, contents.iter().map(|it| &*it.path), |it| it, &[caseless])[..] {
                    [] => Err(format!(
                        "the item has no {listed:?}; its paths are {MESSAGE} and those that begin with {FILES}/"
                    )),
                    paths => Ok(contents.among(paths, file)),
                }
            }
            (None, Some(paths)) => Ok(contents.among(paths, file)),
            (None, None) => Ok(contents.named(as_posted(self.path.file_name().unwrap_or_default()).as_ref(), file)),
        }
    }
}

/// Whether an item keeps its files at this path from its folder.
fn is_an_items(place: &Path) -> bool {
    let starts_with = |name| place.iter().next().is_some_and(|first| first.eq_ignore_ascii_case(name));
    starts_with(if place.iter().count() == 1 { MESSAGE } else { FILES }) && place.iter().all(|part| part != "..")
}
