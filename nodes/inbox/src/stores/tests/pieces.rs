//! An inbox whose only folder is dead, beside two buckets.

use std::time::SystemTime;

use alibi_base::Hash;
use alibi_protocol::upload::{Answer, Manifest, PIECE_BYTES, measure};
use tempfile::NamedTempFile;

use super::Site;
use super::disk::Mode;
use crate::abandoned::KEPT;
use crate::pieces::Pieces;
use crate::uploads::{Uploads, Visit};

struct Sending {
    site: Site,
    uploads: Uploads,
    bytes: Vec<u8>,
    manifest: Manifest,
    _in_the_way: NamedTempFile,
}

impl Sending {
    fn of(size: u64) -> Self {
        let (mut site, in_the_way) = (Site::new(3), NamedTempFile::new().unwrap());
        site.refill();
        site.inbox.0[0] = crate::stores::in_folder(in_the_way.path()).unwrap();
        let bytes = Vec::from_iter((0..size).map(|at| (at % 251) as u8));
        let manifest = Manifest { name: "a".into(), size, sha256: measure(&bytes[..]).unwrap().1 };
        Self { uploads: Uploads::new(site.inbox.clone()), site, bytes, manifest, _in_the_way: in_the_way }
    }

    fn offer(&self) -> Answer {
        let visit = Visit::default();
        let offer = || self.uploads.offer(self.manifest.id(&Hash::ZERO), self.manifest.clone(), &visit);
        std::iter::repeat_with(offer).find(|it| !matches!(it, Answer::Checking(_))).unwrap()
    }

    fn give(&self, index: u64) -> Answer {
        let piece = self.bytes.chunks(PIECE_BYTES as usize).nth(index as usize).unwrap();
        self.uploads.take_piece(self.manifest.id(&Hash::ZERO), index, piece.into())
    }

    /// Returns the pieces that were asked for, and the answer after them.
    fn finish(&self) -> (Vec<u64>, Answer) {
        let asked = match self.offer() {
            Answer::Missing { pieces, .. } => Vec::from_iter(pieces.into_iter().flatten()),
            other => return (Vec::new(), other),
        };
        asked.iter().for_each(|index| assert_eq!(self.give(*index), Answer::Taken));
        (asked, self.offer())
    }

    /// Returns the file's name in the stores.
    #[track_caller]
    fn assert_stored_after(&self, pieces: &[u64]) -> String {
        let (asked, answer) = self.finish();
        let Answer::Stored(name) = answer else { panic!("{answer:?}") };
        assert_eq!(asked, pieces);
        for bucket in &self.site.disks[1..] {
            assert!(bucket.bytes(&self.manifest.path_in(&name)).is_some_and(|copy| copy == self.bytes));
        }
        assert_eq!(self.leftovers(), [""; 0]);
        name
    }

    fn leftovers(&self) -> Vec<String> {
        self.site.disks[1].0.lock().objects.keys().filter(|path| path.contains("/partial/")).cloned().collect()
    }
}

const THREE_PIECES: u64 = 2 * PIECE_BYTES + 1;

#[test]
fn a_file_resumes_after_a_restart_is_taken_once_and_gets_a_new_name_after_its_removal() {
    Sending::of(0).assert_stored_after(&[]);
    let mut sending = Sending::of(THREE_PIECES);
    sending.offer();
    sending.give(1);
    sending.uploads = Uploads::new(sending.site.inbox.clone());
    let name = sending.assert_stored_after(&[0, 2]);
    assert_eq!(sending.assert_stored_after(&[]), name);
    super::open(&sending.site.disks).remove(std::slice::from_ref(&name)).unwrap();
    assert_ne!(sending.assert_stored_after(&[0, 1, 2]), name);
}

#[test]
fn one_bucket_alone_confirms_no_file() {
    let sending = Sending::of(THREE_PIECES);
    sending.site.disks[2].set(Mode::Full);
    assert!(matches!(sending.finish(), (_, Answer::Refused(_))));
    sending.site.disks[2].set(Mode::Up);
    sending.assert_stored_after(&[]);
}

#[test]
fn a_rotten_piece_is_asked_for_again_and_a_changed_one_spoils_the_upload() {
    for (spoilt, told, again) in [(None, Answer::Unknown, &[2][..]), (Some(&b"x"[..]), Answer::Damaged, &[0, 1, 2])] {
        let sending = Sending::of(THREE_PIECES);
        sending.offer();
        sending.give(2);
        sending.site.disks[1].spoil(&sending.leftovers()[0], spoilt);
        assert_eq!(sending.finish(), (vec![0, 1], told));
        sending.assert_stored_after(again);
    }
}

#[test]
fn pieces_go_when_they_are_abandoned_or_their_file_is_removed() {
    let sending = Sending::of(THREE_PIECES);
    sending.offer();
    sending.give(0);
    let begun = sending.site.disks[1].0.lock().objects.clone();
    sending.uploads.sweep();
    assert_eq!(sending.leftovers().len(), 2);
    Pieces::of(&sending.site.inbox).next().unwrap().sweep_at(SystemTime::now() + KEPT).unwrap();
    assert_eq!(sending.give(1), Answer::Unknown);
    let name = sending.assert_stored_after(&[0, 1, 2]);

    sending.site.disks[1].0.lock().objects.extend(begun);
    super::open(&sending.site.disks).remove(&[name]).unwrap();
    assert_eq!(sending.leftovers(), [""; 0]);
}
