//! What reporters and editors ask an inbox about parcels, and what an editor's page uploads.

use std::fs;

use alibi_base::{Hash, codec};
use alibi_protocol::mail::{Answer, Ask, Failure, ItemId, Kind, Label, Search, Shelf, ShelfKey, editors_file};
use alibi_protocol::upload::Manifest;

use crate::values;

/// Each ask follows whether it is an editor's. A reporter stores nothing, and what is listed can be read whole.
pub fn asks(input: &[u8]) -> bool {
    let Some(asks) = values::<(bool, Ask)>(input) else { return false };
    let folder = tempfile::tempdir().unwrap();
    let store = alibi_inbox::Store::open(folder.path()).unwrap();
    for (is_editors, ask) in asks {
        let is_forbidden =
            !is_editors && matches!(ask, Ask::Put { .. } | Ask::ReadItem { .. } | Ask::List(Search::Stories(_)));
        let may_be_misfiled = matches!(ask, Ask::ReadItem { .. });
        let answer = store.answer_mail(ask, is_editors);
        assert!((answer == Answer::Failed(Failure::NotYours)) == is_forbidden || is_editors && may_be_misfiled);
        for held in if let Answer::Listed(all) = answer { all } else { Vec::new() } {
            let read = store.answer_mail(Ask::Read { file: held.file, offset: 0 }, false);
            assert!(matches!(read, Answer::Bytes(bytes) if bytes.len() as u64 == held.size));
        }
    }
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (key, size, sha256) = (ShelfKey([1; 16]), 4, Hash::of_parts(&[b"news"]));
    let label = Label { kind: Kind::Reply, id: ItemId([2; 16]), shelf: key.shelf() };
    let story = Shelf::of_story("harbour");
    let file = editors_file(&Manifest { name: label.name_under(story), size, sha256 });
    let put = (true, Ask::Put { story, label, size, sha256, offset: 0, bytes: b"news".into() });
    let asks =
        [Ask::List(Search::Mailbox(key)), Ask::Read { file, offset: 1 }, Ask::Inspect(file)].map(|ask| (false, ask));
    vec![[put].iter().chain(&asks).flat_map(codec::encode).collect()]
}

/// A reply from the editor's page writes no more than came, and only in its own folder.
pub fn reply(input: &[u8]) -> bool {
    let around = tempfile::tempdir().unwrap();
    let folder = around.path().canonicalize().unwrap().join("reply");
    fs::create_dir(&folder).unwrap();
    let received = alibi_desk::receive_reply(input, &folder);
    assert_eq!(fs::read_dir(around.path()).unwrap().count(), 1);
    let Ok((message, paths)) = received.map(|it| (it.message, it.paths)) else { return false };
    assert!(paths.iter().all(|path| path.canonicalize().unwrap().ancestors().nth(2) == Some(&folder)));
    assert!(paths.iter().map(|path| fs::read(path).unwrap().len()).sum::<usize>() + message.len() < input.len());
    true
}
