//! Answering reporters and editors about parcels, which the inbox cannot open.

use std::collections::HashSet;
use std::io;

use alibi_protocol::mail::{self, Answer, Ask, Failure, Kind, Label, MAX_ANSWER_BYTES, Search, Shelf, lock};
use alibi_protocol::upload::{self, Manifest, PIECE_BYTES, frame};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::{Store, Visit, roll};

/// Asks on an editor's behalf. It starts like a roll call, which no endpoint passes on for a reporter.
pub async fn ask_for_editor(mut inbox: TcpStream, ask: &Ask) -> io::Result<Answer> {
    inbox.write_all(&[roll::MARK, mail::MARK, &frame(ask)].concat()).await?;
    mail::read_mark(&mut inbox).await?;
    mail::read_frame(&mut inbox, MAX_ANSWER_BYTES).await
}

impl Store {
    /// It blocks.
    pub fn answer_mail(&self, ask: Ask, is_editors: bool) -> Answer {
        let answer = match ask {
            _ if !is_editors && !ask.is_for_reporters() => Err(Failure::NotYours),
            Ask::List(search) => self.list(search).map(Answer::Listed),
            Ask::Read { file, offset } => {
                self.parcels.read(file, offset, |it| it.kind != Kind::Item).map(Answer::Bytes)
            }
            Ask::ReadItem { story, file, offset } => {
                self.parcels.read(file, offset, |it| it.shelf == story).map(Answer::Bytes)
            }
            Ask::ReadLock { story, file } => {
                self.parcels.read_lock(file, |it| it.kind == Kind::Item && it.shelf == story).map(Answer::Bytes)
            }
            Ask::Put { label, size, .. } if label.kind == Kind::Key && size > lock::MAX_KEY_BYTES => {
                Err(Failure::Refused("it is too long for a key".into()))
            }
            Ask::Release => Ok(Answer::Bytes(alibi_base::version::RELEASE.into())),
            Ask::Inspect(file) => self.parcels.inspect(file).map(|()| Answer::Inspected),
            Ask::Put { story, label, size, sha256, offset, bytes } => {
                // Release 0.7.0 stored replies under their bare labels.
                let names = [label.name_under(story), label.to_string()].map(|name| Manifest { name, size, sha256 });
                let is_removed = |manifest| self.parcels.was_ever_removed(mail::editors_file(manifest));
                match label.kind == Kind::Reply && offset == 0 && names.iter().any(is_removed) {
                    true => Err(Failure::Removed),
                    false => self.check_story(label, story).and_then(|()| self.put(names[0].clone(), offset, &bytes)),
                }
            }
        };
        answer.unwrap_or_else(Answer::Failed)
    }

    fn list(&self, search: Search) -> Result<Vec<mail::Held>, Failure> {
        let on = |kind, shelves: Option<HashSet<_>>| {
            self.parcels
                .list(|it: &Label| it.kind == kind && shelves.as_ref().is_none_or(|all| all.contains(&it.shelf)))
        };
        match search {
            Search::Items(ids) if ids.is_empty() => Ok(Vec::new()),
            Search::Items(ids) => {
                let ids = HashSet::<_>::from_iter(ids);
                self.parcels.list(|label| ids.contains(&label.id))
            }
            Search::Mailbox(key) => on(Kind::Reply, Some([key.shelf()].into())),
            Search::Stories(shelves) => on(Kind::Item, shelves.map(HashSet::from_iter)),
        }
    }

    /// A reply's label names no item, so its reporter checks its story.
    fn check_story(&self, label: Label, story: Shelf) -> Result<(), Failure> {
        let item = Label { kind: Kind::Item, id: label.id, shelf: story };
        match label.kind {
            Kind::Reply => Ok(()),
            Kind::Key | Kind::Answered => self.parcels.expect(item),
            // Every bureau gets this word. Its sender heeds it only on a shelf that the item's cover names.
            // One that lacks the item takes it under any story, so an item that has only just come need not be seen.
            Kind::Fetched if self.parcels.lately(|it| (it.kind, it.id) == (item.kind, item.id))?.is_empty() => Ok(()),
            Kind::Fetched => self.parcels.expect(item),
            Kind::Item => Err(Failure::Refused("only reporters send items".into())),
        }
    }

    /// Makes an upload of it, so that it is let in, checked and stored as any file is.
    fn put(&self, manifest: Manifest, offset: u64, bytes: &[u8]) -> Result<Answer, Failure> {
        let (id, visit) = (mail::editors_file(&manifest), Visit::default());
        let offer = || loop {
            match self.uploads.offer(id, manifest.clone(), &visit) {
                upload::Answer::Checking(_) => {}
                upload::Answer::Missing { pieces, .. } => return Ok(Answer::Lacks(pieces[0].start * PIECE_BYTES)),
                upload::Answer::Stored(folder) => return Ok(Answer::Stored(manifest.path_in(&folder))),
                other => return Err(refusal(other)),
            }
        };
        let offered = offer()?;
        if offered != Answer::Lacks(offset) {
            return Ok(offered);
        }
        for (index, piece) in (offset / PIECE_BYTES..).zip(bytes.chunks(PIECE_BYTES as usize)) {
            match self.answer(upload::Ask::Piece { id, index, bytes: piece.into() }, &visit) {
                upload::Answer::Taken => {}
                // It has moved to another store.
                upload::Answer::Unknown => break,
                other => return Err(refusal(other)),
            }
        }
        offer()
    }
}

fn refusal(answer: upload::Answer) -> Failure {
    Failure::Refused(match answer {
        upload::Answer::Refused(why) => why,
        upload::Answer::Damaged => "what it was given has another hash".into(),
        _ => "it has given up the upload".into(),
    })
}

#[cfg(test)]
mod tests {
    use alibi_base::Hash;
    use alibi_protocol::mail::{ItemId, ShelfKey};

    use super::*;

    fn upload_empty(store: &Store, label: Label) -> upload::UploadId {
        let (manifest, visit) =
            (Manifest { name: label.to_string(), size: 0, sha256: Hash::of_parts(&[]) }, Visit::default());
        let offer = upload::Ask::Offer { secret: Hash::ZERO, manifest: manifest.clone() };
        let uploaded = std::iter::repeat_with(|| store.answer(offer.clone(), &visit))
            .find(|it| !matches!(it, upload::Answer::Checking(_)));
        assert!(matches!(uploaded, Some(upload::Answer::Stored(_))));
        manifest.id(&Hash::ZERO)
    }

    #[test]
    fn an_item_is_read_and_called_fetched_only_under_its_own_story() {
        let (folder, id, shelf) = (tempfile::tempdir().unwrap(), ItemId([1; 16]), Shelf::of_story("harbour"));
        let store = Store::open(folder.path()).unwrap();
        let (file, offset) = (upload_empty(&store, Label { kind: Kind::Item, id, shelf }), 0);
        let is_answered = |ask| !matches!(store.answer_mail(ask, true), Answer::Failed(_));
        assert!(!is_answered(Ask::Read { file, offset }));
        for story in [Shelf::of_story("sport"), shelf] {
            let (label, sha256) = (Label { kind: Kind::Fetched, id, shelf: Shelf([2; 16]) }, Hash::of_parts(&[]));
            let put = Ask::Put { story, label, size: 0, sha256, offset, bytes: Vec::new() };
            let key = Ask::put_key(story, Label { kind: Kind::Key, ..label }, vec![1; 200]);
            let sign = Ask::put_key(story, Label { kind: Kind::Answered, ..label }, Vec::new());
            assert_eq!([Ask::ReadItem { story, file, offset }, put, key, sign].map(is_answered), [story == shelf; 4]);
        }
    }

    #[test]
    fn word_of_other_bureaus_items_has_the_stores_listed_once() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path()).unwrap();
        let put = |number| {
            let (label, sha256) =
                (Label { kind: Kind::Fetched, id: ItemId([number; 16]), shelf: Shelf([2; 16]) }, Hash::of_parts(&[]));
            let put = Ask::Put { story: Shelf([3; 16]), label, size: 0, sha256, offset: 0, bytes: Vec::new() };
            // A disk that stalls counts as unread.
            assert!((0..20).any(|_| matches!(store.answer_mail(put.clone(), true), Answer::Stored(_))));
        };
        (0..3).for_each(put);
        assert_eq!(store.parcels.lately(|_| true), Ok(Vec::new()));
    }

    #[test]
    fn a_reporter_can_neither_list_a_story_nor_leave_a_reply() {
        let (folder, key, sha256) = (tempfile::tempdir().unwrap(), ShelfKey([1; 16]), Hash::of_parts(&[]));
        let store = Store::open(folder.path()).unwrap();
        let [forged, real] =
            [1, 2].map(|number| Label { kind: Kind::Reply, id: ItemId([number; 16]), shelf: key.shelf() });
        upload_empty(&store, forged);
        let put = |label| Ask::Put { story: Shelf([0; 16]), label, size: 0, sha256, offset: 0, bytes: Vec::new() };
        for ask in [put(forged), Ask::List(Search::Stories(None))] {
            assert_eq!(store.answer_mail(ask, false), Answer::Failed(Failure::NotYours));
        }
        assert!(matches!(store.answer_mail(put(real), true), Answer::Stored(_)));
        // A disk that stalls counts as unread.
        let listed = |key| std::iter::repeat_with(|| store.list(Search::Mailbox(key))).find_map(Result::ok).unwrap();
        assert_eq!(Vec::from_iter(listed(key).iter().map(|held| held.label)), [real]);
        assert_eq!(listed(ShelfKey(key.shelf().0)), []);
    }
}
