//! What a store does not show decides nothing.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::{fs, net, thread};

use super::Site;
use super::disk::Mode;
use crate::stores::bucket::Bucket;
use crate::stores::{Member, Parcels, Stores};

#[test]
fn a_shortage_of_open_files_blames_no_copy_and_hides_none() {
    let site = Site::new(1);
    let item = site.file(1).unwrap();
    site.disks[0].set(Mode::Starved);
    site.tend();
    assert!(!site.misses(&item));
    assert!(Parcels::new(site.inbox.clone()).list(|_| true).is_err());
}

#[test]
fn one_of_two_stores_is_enough_to_read() {
    let site = Site::new(2);
    site.disks[1].set(Mode::Unmounted);
    assert!(Parcels::new(site.inbox.clone()).list(|_| true).is_ok());
    site.disks[0].0.lock().objects.clear();
    assert!(Parcels::new(site.inbox.clone()).list(|_| true).is_err());
}

#[test]
fn a_backup_fails_while_a_store_is_unread_since_another_may_be_older_than_it_seems() {
    let site = Site::new(3);
    let image = site.disks[0].0.lock().objects.clone();
    site.disks[2].set(Mode::Down);
    let item = site.message(1).unwrap();
    site.disks[0].0.lock().objects = image;
    site.disks[2].set(Mode::Up);
    site.disks[1].set(Mode::Down);
    assert!(site.command().back_up().is_err() && !site.backup.has(&item));
}

/// A bucket in whose place a web server answers every request with one page.
fn page(status: u16, headers: &'static str) -> Bucket {
    let server = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("endpoint = 'http://{}'", server.local_addr().unwrap());
    thread::spawn(move || {
        for mut line in server.incoming().flatten() {
            let head =
                Vec::from_iter(BufReader::new(&line).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let body = if head.first().is_some_and(|it| it.starts_with("HEAD")) { "" } else { "<p>Soon</p>" };
            let head = format!("Connection: close\r\nContent-Type: text/html\r\n{headers}Content-Length: 11");
            write!(line, "HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}").ok();
        }
    });
    let text = endpoint + "\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'\nsyncs = true";
    Bucket::new(toml::from_str(&text).unwrap()).unwrap()
}

#[test]
fn a_page_in_a_buckets_place_is_no_note_of_removal_no_copy_and_no_alias() {
    for (status, headers) in [(200, ""), (200, "ETag: 1\r\n"), (404, "")] {
        let mut site = Site::new(3);
        site.inbox.0[2] = Member::new("a page".into(), page(status, headers));
        site.disks[1].0.lock().delay = std::time::Duration::from_millis(5);
        assert_eq!(site.inbox.clone().without_aliases().unwrap().0.len(), 3);
        let name = crate::Name::for_message();
        assert!(!site.inbox.was_removed(name.clone()) && site.inbox.muster().0[2].is_err());
        site.disks[1].set(Mode::Down);
        assert!(site.inbox.keep_bytes(&name, b"news".into()).is_err());
    }
}

#[test]
fn a_folder_takes_nothing_while_its_disk_is_not_mounted_even_after_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let [own, second, list] = ["own", "second", "list"].map(|name| root.path().canonicalize().unwrap().join(name));
    fs::write(&list, "folders = ['second']").unwrap();
    let open = || Stores::open(&own, Some(&list)).unwrap();
    let is_marked = |folder: &Path| folder.join("format").exists();
    let (first, store) = (open(), |stores: &Stores| stores.keep_bytes(&crate::Name::for_message(), b"news".into()));
    // A disk that stalls counts as unread.
    while !is_marked(&own) || !is_marked(&second) {
        first.mark_new();
    }
    fs::remove_dir_all(&second).unwrap();
    assert!(store(&first).is_ok(), "an emptied folder is refilled");

    *first.member(1).medium.mount().unwrap().lock() = Some(second.clone());
    first.note_mounts(0).unwrap();
    fs::remove_dir_all(&second).and_then(|()| fs::create_dir(&second)).unwrap();
    let restarted =
        std::iter::repeat_with(open).take(20).find(|it| it.member(1).medium.mount().unwrap().lock().is_some());
    let is_note = |path: &std::path::PathBuf| path.to_string_lossy().contains("/mounts-");
    fs::write(own.read_dir().unwrap().map(|it| it.unwrap().path()).find(is_note).unwrap(), "rot").unwrap();
    let with_a_damaged_note =
        std::iter::repeat_with(open).take(20).find(|it| it.member(1).medium.mount().unwrap().lock().is_some());
    for stores in [with_a_damaged_note.unwrap(), first, restarted.unwrap()] {
        stores.mark_new();
        assert!(store(&stores).is_err_and(|why| why.to_string().contains("no disk is mounted")));
        assert!(stores.muster().0[1].is_err() && second.read_dir().unwrap().count() == 0);
    }
}

#[test]
fn a_damaged_note_of_mounts_beside_a_sound_one_bars_no_new_folder() {
    let root = tempfile::tempdir().unwrap();
    let mut site = Site::new(3);
    let note = site.inbox.note_of_mounts();
    let sound = alibi_base::checksummed::encode(1, &crate::stores::mounts::Mounts::new());
    for (index, bytes) in [&b"rot"[..], &sound, &sound].into_iter().enumerate() {
        site.inbox.0[index].medium.write(&note, bytes).unwrap();
    }
    site.inbox.0.push(crate::stores::in_folder(root.path()).unwrap());
    site.inbox.recall_mounts(|index| index == 3);
    assert_eq!(*site.inbox.member(3).medium.mount().unwrap().lock(), None);
}
