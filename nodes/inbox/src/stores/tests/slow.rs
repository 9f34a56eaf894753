//! A store that is slow, and stores that have much.

use std::fs;
use std::time::Duration;

use alibi_base::Hash;
use alibi_protocol::mail::{ItemId, Kind, Label, Shelf};
use alibi_protocol::upload::{Answer, Manifest, PIECE_BYTES, UploadId, measure};

use super::Site;
use super::disk::Mode;
use crate::roll::Condition::{Slow, Whole};
use crate::stores::listing::{Known, Lister};
use crate::stores::{OWN, Parcels, Stores};
use crate::uploads::{Uploads, Visit};

const SLOW: Duration = Duration::from_millis(1500);

fn item(number: u8, bytes: &[u8]) -> (UploadId, Manifest) {
    let label = Label { kind: Kind::Item, id: ItemId([number; 16]), shelf: Shelf([0; 16]) };
    let (size, sha256) = measure(bytes).unwrap();
    let manifest = Manifest { name: label.to_string(), size, sha256 };
    (manifest.id(&Hash::ZERO), manifest)
}

/// As a sender does, who offers the file again whenever the inbox does not know it.
fn post(uploads: &Uploads, number: u8, bytes: &[u8]) -> UploadId {
    let ((id, manifest), visit) = (item(number, bytes), Visit::default());
    loop {
        match uploads.offer(id, manifest.clone(), &visit) {
            Answer::Stored(_) => return id,
            Answer::Missing { pieces, .. } => {
                let piece = bytes.chunks(PIECE_BYTES as usize).nth(pieces[0].start as usize).unwrap();
                uploads.take_piece(id, pieces[0].start, piece.into());
            }
            answer => assert!(matches!(answer, Answer::Checking(_)), "{answer:?}"),
        }
    }
}

#[test]
fn an_upload_leaves_a_slow_store_unless_it_has_much_to_lose() {
    let site = Site::new(3);
    let (uploads, (id, large)) = (Uploads::new(site.inbox.clone()), item(1, &[]));
    let (large, visit) = (Manifest { size: 100_000 * PIECE_BYTES, ..large }, Visit::default());
    std::iter::repeat_with(|| uploads.offer(id, large.clone(), &visit)).find(|it| matches!(it, Answer::Missing { .. }));
    site.disks[OWN].0.lock().delay = SLOW;
    let small = post(&uploads, 2, &[7; 3 * PIECE_BYTES as usize]);
    let has_piece = |path: &String| path.contains(&format!("partial/{small}/")) && !path.ends_with("offer");
    let has_any = |path: &String| has_piece(path) || path.starts_with("kept/");
    assert!(!site.disks[OWN].0.lock().objects.keys().any(has_any), "it was waited for");
    assert_eq!(uploads.take_piece(id, 99_000, vec![0; PIECE_BYTES as usize]), Answer::Taken);
}

#[test]
fn a_store_is_slow_only_if_the_others_are_not() {
    let site = Site::new(3);
    site.disks[1].0.lock().delay = SLOW / 3;
    assert_eq!(site.inbox.examine().1, [Whole, Slow, Whole]);
    site.disks.iter().for_each(|disk| disk.0.lock().delay = SLOW / 3);
    assert!(site.inbox.time_writing().iter().all(Result::is_ok));
}

#[test]
fn a_reader_is_served_by_another_store_and_a_listing_leaves_the_messages_alone() {
    let site = Site::new(3);
    site.message(1).unwrap();
    let (file, parcels) = (post(&Uploads::new(site.inbox.clone()), 1, b"news"), Parcels::new(site.inbox.clone()));
    site.disks.iter().for_each(|disk| disk.0.lock().listed.clear());
    assert_eq!(parcels.list(|_| true).unwrap().len(), 1);
    assert!(site.disks.iter().all(|disk| disk.0.lock().listed.iter().all(|path| !path.contains("messages"))));

    // It is just quick enough for no call to be given up.
    site.disks[OWN].0.lock().delay = 6 * SLOW;
    let began = std::time::Instant::now();
    (0..10).for_each(|_| assert_eq!(parcels.read(file, 0, |_| true).unwrap(), b"news"));
    site.disks[OWN].set(Mode::Hung);
    (0..10).for_each(|_| assert_eq!(parcels.list(|_| true).unwrap().len(), 1));
    assert!(began.elapsed() < 6 * SLOW);
}

#[test]
fn a_folder_is_listed_again_only_once_it_has_changed() {
    let folder = tempfile::tempdir().unwrap();
    let stores = Stores::open(folder.path(), None).unwrap();
    stores.mark_new();
    let (uploads, lister, known) = (Uploads::new(stores.clone()), Lister::default(), Known::default());
    let list = || lister.list(stores.member(OWN), &known, std::time::Instant::now()).unwrap();
    let once_settled = || loop {
        let listings = [list(), list()];
        if std::sync::Arc::ptr_eq(&listings[0], &listings[1]) {
            break listings[0].parcels.len();
        }
        std::thread::sleep(Duration::from_millis(100));
    };
    let first = post(&uploads, 1, b"news");
    assert_eq!(once_settled(), 1);
    let second = post(&uploads, 2, b"news");
    assert_eq!((list().parcels.len(), once_settled()), (2, 2));
    fs::remove_dir_all(folder.path().join(format!("files/{first}"))).unwrap();
    assert_eq!((list().parcels.len(), once_settled()), (1, 1));

    let name = crate::Name::of_file(second);
    let copy = folder.path().join(name.path(&item(2, b"news").1));
    fs::write(&copy, "rot").unwrap();
    stores.member(OWN).inspect(&name);
    assert_eq!((list().parcels.len(), once_settled()), (0, 0));
    fs::write(&copy, "news").unwrap();
    assert_eq!(list().parcels.len(), 1);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_bucket_that_has_not_changed_is_not_listed_again() {
    let (site, lister, known) = (Site::new(1), Lister::default(), Known::default());
    site.file(1).unwrap();
    let [first, second] = [(); 2].map(|()| {
        site.disks[0].0.lock().listed.clear();
        lister.list(site.inbox.member(OWN), &known, std::time::Instant::now()).unwrap();
        site.disks[0].0.lock().listed.iter().any(|path| path == crate::item::FILES)
    });
    assert!(first);
    assert!(!second, "a known issue");
}
