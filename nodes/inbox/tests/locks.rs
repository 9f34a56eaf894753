//! NFS takes an exclusive lock only on a file that is open for writing.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use alibi_base::Hash;
use alibi_inbox::{Store, Visit};
use alibi_protocol::upload::{Ask, Manifest, measure};

#[test]
fn the_lock_that_a_check_waits_for_is_on_a_file_that_is_open_for_writing() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (size, sha256)) = (Store::open(folder.path()).unwrap(), measure(&b"hello"[..]).unwrap());
    let manifest = Manifest { name: "note".into(), size, sha256 };
    let (id, offer) = (manifest.id(&Hash::ZERO), Ask::Offer { secret: Hash::ZERO, manifest });
    let visit = Visit::default();
    store.answer(offer.clone(), &visit);
    store.answer(Ask::Piece { id, index: 0, bytes: b"hello".to_vec() }, &visit);
    let path = folder.path().join(format!("partial/{id}/pieces")).canonicalize().unwrap();
    let writer = File::options().read(true).write(true).open(&path).unwrap();
    writer.lock_shared().unwrap();
    store.answer(offer, &visit);

    let (inode, since) = (format!(":{} ", path.metadata().unwrap().ino()), Instant::now());
    while !fs::read_to_string("/proc/locks").unwrap().lines().any(|line| line.contains("->") && line.contains(&inode)) {
        assert!(since.elapsed() < Duration::from_secs(30), "the check never waits for the writer");
        std::thread::sleep(Duration::from_millis(5));
    }
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let open = descriptors.filter(|link| link.read_link().is_ok_and(|file| file == path));
    // A descriptor's link has the permissions that it was opened with.
    assert_eq!(Vec::from_iter(open.map(|link| link.symlink_metadata().unwrap().permissions().readonly())), [false; 2]);
}
