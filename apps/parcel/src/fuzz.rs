//! A hostile sender, for fuzzing. She has a key of her own, so whatever she writes is sealed and signed.

use std::fs;
use std::io::{Cursor, Write};
use std::path::Path;

use alibi_base::{Hash, Home, Identity, codec};
use alibi_records::item::{Listed, Statement};
use alibi_records::receipts::ItemTag;

use crate::{Contents, Cover, Draft, Dropped, Heading, Parcel, Unopened, keys, pack};

/// Each file's path, its bytes, and the size to list if that is not theirs.
pub type Files = Vec<(String, Vec<u8>, Option<u64>)>;

pub(crate) fn person(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

/// A parcel from person 1 to person 2.
pub fn parcel_of(files: &Files) -> Vec<u8> {
    let (mut listed, mut body) =
        (vec![Contents::list_message("")], keys::sealing(&[person(3).public()], Vec::new()).unwrap());
    for (path, bytes, size) in files {
        listed.push(Listed {
            path: path.clone(),
            size: size.unwrap_or(bytes.len() as u64),
            sha256: Hash::of_parts(&[bytes]),
        });
        body.write_all(bytes).unwrap();
    }
    let statement = Statement::new(&person(1), "story".into(), ItemTag([0; 16]), &listed);
    let contents = Contents { statement, listed, message: String::new(), written_ms: 0, body_key: person(3).seed() };
    let cover = Cover {
        contents,
        recipients: vec![person(2).public()],
        heading: Heading::Unaddressed,
        successions: Vec::new(),
    };
    [body.finish().unwrap(), cover.seal(&person(1)).unwrap()].concat()
}

/// Panics if files that were dropped on a page make a parcel that does not open.
pub fn dropped(files: &Files) -> anyhow::Result<Vec<u8>> {
    let listed =
        Vec::from_iter(files.iter().map(|(path, bytes, size)| (path.clone(), size.unwrap_or(bytes.len() as u64))));
    let (bytes, mut parcel) = (Vec::from_iter(files.iter().flat_map(|(_, bytes, _)| bytes.clone())), Vec::new());
    let folder = tempfile::tempdir().unwrap();
    let home = Home::new(folder.path());
    fs::write(home.identity_path(), person(1).key_file()).unwrap();
    let contents = pack(Dropped::new(String::new(), &[listed], &bytes[..], &home)?, "story", &person(1), &mut parcel)?;
    let cover = Cover {
        contents,
        recipients: vec![person(2).public()],
        heading: Heading::Unaddressed,
        successions: Vec::new(),
    };
    parcel.extend(cover.seal(&person(1)).unwrap());
    open(&parcel).unwrap();
    Ok(parcel)
}

/// Panics if anything is written outside the parcel's folder, or if that holds anything but what is listed.
pub fn open(parcel: &[u8]) -> Result<(), Unopened> {
    let mut parcel = Parcel::open(Cursor::new(parcel), &person(2))?;
    let around = tempfile::tempdir().unwrap();
    let draft = Draft::begin_in(&around.path().join("items")).unwrap();
    let unpacked = parcel.unpack(&draft);
    assert!(!matches!(unpacked, Err(Unopened::Io(_))), "{unpacked:?}");
    assert_eq!(count_files(around.path()), count_files(draft.path()));
    unpacked?;
    let listed = &parcel.cover().contents.listed;
    assert_eq!(count_files(draft.path()), listed.len());
    for file in listed {
        assert_eq!(Hash::of_parts(&[&fs::read(draft.path().join(&file.path)).unwrap()]), file.sha256);
    }
    Ok(())
}

/// An input's first byte says whether the rest is a parcel, the inside of a cover, or [`Files`] that she lists or drops.
pub fn hostile_sender(input: &[u8]) -> bool {
    match input.split_first() {
        Some((0, parcel)) => open(parcel).is_ok(),
        Some((1, opened)) => Cover::check(opened).is_ok(),
        Some((3, files)) => codec::decode(files).is_ok_and(|files| dropped(&files).is_ok()),
        Some((_, files)) => codec::decode(files).is_ok_and(|files| open(&parcel_of(&files)).is_ok()),
        None => false,
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let files: Files = ["files/a.txt", "files/b/..c/d"].map(|path| (path.into(), b"news".into(), None)).into();
    let parcel = parcel_of(&files);
    let text = codec::encode(Parcel::open(Cursor::new(&parcel), &person(2)).unwrap().cover());
    let signature = person(1).sign(crate::cover::PURPOSE, &text);
    vec![
        [&[0], &parcel[..]].concat(),
        [&[1], &signature.0[..], &text].concat(),
        [vec![2], codec::encode(&files)].concat(),
        [vec![3], codec::encode(&files)].concat(),
    ]
}

fn count_files(folder: &Path) -> usize {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.map(|path| if path.is_dir() { count_files(&path) } else { 1 }).sum()
}
