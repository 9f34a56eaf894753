//! The inbox, as an endpoint reaches it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use alibi_base::{Hash, codec};
use alibi_inbox::{Guests, Store, Visit, serve};
use alibi_protocol::upload::{Answer, Ask, MARK, MAX_FILE_BYTES, Manifest, PIECE_BYTES, frame, measure};
use alibi_stream::keyed::Sealer;
use tokio::runtime::Runtime;

struct Inbox {
    address: SocketAddr,
    _runtime: Runtime,
}

impl Inbox {
    fn start(folder: &Path) -> Self {
        let runtime = Runtime::new().unwrap();
        let any = "127.0.0.1:0".parse().unwrap();
        let (address, serving) =
            runtime.block_on(async { serve(Store::open(folder).unwrap(), any, Guests::default()) }).unwrap();
        runtime.spawn(serving);
        Self { address, _runtime: runtime }
    }

    fn call(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let (mut connection, mut reply) = (TcpStream::connect(self.address)?, Vec::new());
        connection.write_all(request)?;
        connection.shutdown(Shutdown::Write)?;
        connection.read_to_end(&mut reply).map(|_| reply)
    }

    fn ask(&self, ask: &Ask) -> Answer {
        self.ask_by(ask, Sealer::seal_openly)
    }

    fn ask_by(&self, ask: &Ask, seal: impl Fn(&mut Sealer, &[u8]) -> Vec<u8>) -> Answer {
        let mut connection = TcpStream::connect(self.address).unwrap();
        let mut sealer = Sealer::new(MARK);
        let answers = std::iter::repeat_with(|| {
            let mut length = [0; 4];
            connection
                .write_all(&seal(&mut sealer, &frame(ask)))
                .and_then(|()| connection.read_exact(&mut length))
                .unwrap();
            let mut answer = vec![0; u32::from_be_bytes(length) as usize];
            connection.read_exact(&mut answer).unwrap();
            codec::decode(&answer).unwrap()
        });
        answers.take(400).find(|answer| !matches!(answer, Answer::Checking(_))).unwrap()
    }

    /// It gives a stored file's whole path.
    fn offer(&self, manifest: &Manifest) -> Answer {
        match self.ask(&Ask::Offer { secret: Hash::ZERO, manifest: manifest.clone() }) {
            Answer::Stored(folder) => Answer::Stored(manifest.path_in(&folder)),
            other => other,
        }
    }

    fn piece(&self, manifest: &Manifest, index: u64, bytes: &[u8]) -> Answer {
        self.ask(&Ask::Piece { id: manifest.id(&Hash::ZERO), index, bytes: bytes.to_vec() })
    }

    fn upload(&self, manifest: &Manifest, bytes: &[u8]) -> Answer {
        self.offer(manifest);
        self.piece(manifest, 0, bytes);
        self.offer(manifest)
    }
}

fn manifest(name: &str, bytes: &[u8]) -> Manifest {
    let (size, sha256) = measure(bytes).unwrap();
    Manifest { name: name.into(), size, sha256 }
}

#[track_caller]
fn stored(answer: Answer) -> String {
    let Answer::Stored(path) = answer else { panic!("{answer:?}") };
    path
}

#[test]
fn a_message_is_stored_or_its_connection_is_reset() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    let reply = String::from_utf8(inbox.call(b"<b>news</b>").unwrap()).unwrap();
    let path = reply.trim().strip_prefix("Stored as ").unwrap();
    assert_eq!(fs::read(folder.path().join(path)).unwrap(), b"<b>news</b>");

    assert!(inbox.call(&vec![b'x'; 70_000]).is_err());
    fs::remove_dir_all(folder.path().join("messages")).unwrap();
    fs::write(folder.path().join("messages"), "in the way").unwrap();
    assert!(inbox.call(b"more news").is_err());
}

#[test]
fn an_upload_resumes_after_a_restart() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), (0..100_000_u32).map(|n| (n % 251) as u8).collect::<Vec<_>>());
    let (manifest, pieces) = (manifest("a.bin", &bytes), bytes.chunks(PIECE_BYTES as usize).collect::<Vec<_>>());
    let inbox = Inbox::start(folder.path());
    assert_eq!(inbox.piece(&manifest, 1, pieces[1]), Answer::Unknown);
    inbox.offer(&manifest);
    assert_eq!(inbox.piece(&manifest, 1, pieces[1]), Answer::Taken);
    assert!(Store::open(folder.path()).is_err(), "two inboxes share a folder");
    drop(inbox);

    let inbox = Inbox::start(folder.path());
    assert_eq!(inbox.offer(&manifest), Answer::Missing { pieces: vec![0..1, 2..4], held_bytes: PIECE_BYTES });
    for (index, piece) in [(3, pieces[0]), (4, pieces[3]), (u64::MAX, &[][..])] {
        assert!(matches!(inbox.piece(&manifest, index, piece), Answer::Refused(_)));
    }
    for (index, piece) in [(3, pieces[3]), (0, pieces[0]), (2, pieces[2]), (1, pieces[0])] {
        assert_eq!(inbox.piece(&manifest, index, piece), Answer::Taken);
    }
    let path = stored(inbox.offer(&manifest));
    assert_eq!(fs::read(folder.path().join(&path)).unwrap(), bytes);
    assert_eq!(inbox.offer(&manifest), Answer::Stored(path));
}

#[test]
fn bytes_that_come_again_take_the_place_of_those_whose_key_was_withheld() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..PIECE_BYTES).map(|n| (n % 251) as u8)));
    let (inbox, manifest) = (Inbox::start(folder.path()), manifest("a.bin", &bytes));
    // Every third round trip is Unproved, and its bytes come again in frames of another size.
    let seal = |sealer: &mut Sealer, ask: &[u8]| {
        let (mut unsent, mut frames) = (ask.to_vec(), Vec::new());
        for (trip, room) in [4_000, 1_000].into_iter().cycle().enumerate() {
            if sealer.wanted(unsent.len(), room) == 0 {
                break;
            }
            let (frame, ticket) = sealer.seal(&mut unsent, room);
            frames.extend(frame);
            ticket.into_iter().for_each(|ticket| sealer.judge(ticket, trip % 3 > 0));
        }
        frames
    };
    inbox.offer(&manifest);
    let piece = Ask::Piece { id: manifest.id(&Hash::ZERO), index: 0, bytes: bytes.clone() };
    assert_eq!(inbox.ask_by(&piece, seal), Answer::Taken);
    assert_eq!(fs::read(folder.path().join(stored(inbox.offer(&manifest)))).unwrap(), bytes);
}

#[test]
fn stored_is_said_only_of_a_file_that_has_its_hash() {
    let folder = tempfile::tempdir().unwrap();
    let (inbox, manifest) = (Inbox::start(folder.path()), manifest("a", b"right"));
    assert_eq!(inbox.upload(&manifest, b"wrong"), Answer::Damaged);
    let path = folder.path().join(stored(inbox.upload(&manifest, b"right")));
    fs::write(&path, "edited").unwrap();
    assert!(matches!(inbox.offer(&manifest), Answer::Missing { held_bytes: 0, .. }));
    stored(inbox.upload(&manifest, b"right"));
    assert_eq!(fs::read(path).unwrap(), b"right");
    assert_eq!(fs::read_dir(folder.path().join("files")).unwrap().count(), 2, "the editor's copy is kept");
    assert!(matches!(inbox.offer(&Manifest { size: MAX_FILE_BYTES + 1, ..manifest }), Answer::Refused(_)));
}

#[test]
fn a_name_is_never_a_path() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    for name in [
        "../../format",
        "..",
        "",
        "manifest.toml",
        "a\0\n\u{202e}$(b)",
        &"ж".repeat(127),
        &String::from_utf8_lossy(&[0xff; 255]),
    ] {
        let path = folder.path().join(stored(inbox.upload(&manifest(name, b"x"), b"x")));
        assert_eq!(path.ancestors().nth(2).unwrap(), folder.path().join("files"));
        assert_eq!(fs::read(&path).unwrap(), b"x");
        assert_eq!(alibi_base::files::read_toml::<Manifest>(&path.with_file_name("manifest.toml")).unwrap().name, name);
    }
}

/// Makes an upload, or a stored file, look as if nothing had touched it for so many days.
fn age(upload: &Path, days: u32) {
    let then = SystemTime::now() - Duration::from_secs(24 * 3600) * days;
    let paths = upload.read_dir().unwrap().map(|entry| entry.unwrap().path()).chain([upload.to_owned()]);
    paths.for_each(|path| fs::File::open(path).unwrap().set_modified(then).unwrap());
}

fn abandon(inbox: &Inbox, folder: &Path, name: &str, days: u32) -> PathBuf {
    let manifest = manifest(name, &[1; 40_000]);
    inbox.offer(&manifest);
    assert_eq!(inbox.piece(&manifest, 0, &[1; PIECE_BYTES as usize]), Answer::Taken);
    let upload = folder.join("partial").join(manifest.id(&Hash::ZERO).to_string());
    age(&upload, days);
    upload
}

#[test]
fn an_upload_is_given_up_after_a_month_and_a_stored_file_never() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    let file = folder.path().join(stored(inbox.upload(&manifest("done", b"x"), b"x")));
    let [recent, old] = [29, 31].map(|days| abandon(&inbox, folder.path(), &days.to_string(), days));
    let notes = folder.path().join("partial/an editor's notes");
    fs::create_dir(&notes).unwrap();
    [file.parent().unwrap(), &notes].into_iter().for_each(|folder| age(folder, 400));
    drop(inbox);

    let inbox = Inbox::start(folder.path());
    (0..6000).take_while(|_| old.exists()).for_each(|_| std::thread::sleep(Duration::from_millis(10)));
    assert!(!old.exists());
    assert_eq!(inbox.piece(&manifest("31", &[1; 40_000]), 1, &[1; 7360]), Answer::Unknown);
    assert!(matches!(inbox.offer(&manifest("31", &[1; 40_000])), Answer::Missing { held_bytes: 0, .. }));
    assert!(recent.exists() && file.exists() && notes.exists());
}

#[test]
fn a_full_inbox_gives_up_its_stalest_upload_but_none_of_the_last_day() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    let uploads = [0, 2, 3].map(|days| abandon(&inbox, folder.path(), &days.to_string(), days));
    (3..4096).for_each(|number| fs::create_dir(folder.path().join(format!("partial/{number:032x}"))).unwrap());
    for (name, left) in [("a", [true, true, false]), ("b", [true, false, false])] {
        assert!(matches!(inbox.offer(&manifest(name, b"x")), Answer::Missing { .. }));
        assert_eq!(uploads.each_ref().map(|upload| upload.exists()), left);
    }
    assert_eq!(inbox.offer(&manifest("c", b"x")), Answer::Refused("it has too many unfinished uploads".into()));
    stored(inbox.upload(&manifest("a", b"x"), b"x"));
}

fn upload_folder(inbox: &Path, manifest: &Manifest) -> PathBuf {
    inbox.join("partial").join(manifest.id(&Hash::ZERO).to_string())
}

#[test]
fn the_outcome_of_a_check_is_told_only_to_those_who_waited_for_it() {
    let (folder, manifest) = (tempfile::tempdir().unwrap(), manifest("a", b"right"));
    let (store, id) = (Store::open(folder.path()).unwrap(), manifest.id(&Hash::ZERO));
    let offer = |visit: &Visit| store.answer(Ask::Offer { secret: Hash::ZERO, manifest: manifest.clone() }, visit);
    let (waits, later) = (Visit::default(), Visit::default());
    offer(&waits);
    store.answer(Ask::Piece { id, index: 0, bytes: b"right".to_vec() }, &waits);
    let writer = fs::File::open(upload_folder(folder.path(), &manifest).join("pieces")).unwrap();
    writer.lock_shared().unwrap();
    assert_eq!([offer(&waits), offer(&Visit::default())], [Answer::Checking(0), Answer::Checking(0)]);
    let witness = Visit::default();
    offer(&witness);
    drop(writer);
    let outcome =
        |visit| std::iter::repeat_with(|| offer(visit)).find(|it| !matches!(it, Answer::Checking(_))).unwrap();
    fs::write(folder.path().join(manifest.path_in(&stored(outcome(&witness)))), "edited").unwrap();
    assert!(matches!(outcome(&later), Answer::Missing { held_bytes: 0, .. }));
    stored(offer(&waits));
}

#[test]
fn a_stored_folder_is_whole_as_it_appears_and_is_not_the_one_that_was_in_partial() {
    let (folder, manifest) = (tempfile::tempdir().unwrap(), manifest("a", b"x"));
    let inbox = Inbox::start(folder.path());
    inbox.offer(&manifest);
    let held_open = fs::File::open(upload_folder(folder.path(), &manifest)).unwrap();
    let (arrival, desk) =
        (folder.path().join(format!("files/{}", manifest.id(&Hash::ZERO))), folder.path().join("desk"));
    let moved = desk.clone();
    let editor = std::thread::spawn(move || while fs::rename(&arrival, &moved).is_err() {});
    inbox.piece(&manifest, 0, b"x");
    stored(inbox.offer(&manifest));
    editor.join().unwrap();
    for name in ["file-a", "manifest.toml", "pieces"] {
        rustix::fs::unlinkat(&held_open, name, rustix::fs::AtFlags::empty()).ok();
    }
    assert_eq!((fs::read(desk.join("file-a")).unwrap(), desk.read_dir().unwrap().count()), (b"x".to_vec(), 2));
}

#[test]
fn a_file_that_a_crash_left_checked_is_stored_without_being_sent_again() {
    let (folder, manifest) = (tempfile::tempdir().unwrap(), manifest("a", b"x"));
    let inbox = Inbox::start(folder.path());
    let path = stored(inbox.upload(&manifest, b"x"));
    drop(inbox);
    fs::rename(folder.path().join("files"), folder.path().join("checked")).unwrap();
    assert_eq!(Inbox::start(folder.path()).offer(&manifest), Answer::Stored(path));
}

#[test]
fn an_upload_that_has_lost_any_of_its_parts_starts_again() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    for (byte, part) in (0..).zip(["file-a", "pieces", "manifest.toml"]) {
        let manifest = manifest("a", &[byte]);
        inbox.offer(&manifest);
        fs::remove_file(upload_folder(folder.path(), &manifest).join(part)).unwrap();
        stored(inbox.upload(&manifest, &[byte]));
    }
}

#[test]
fn a_resend_mends_a_stored_folder_whatever_an_editor_has_done_to_it() {
    let (folder, manifest) = (tempfile::tempdir().unwrap(), manifest("a", b"x"));
    let inbox = Inbox::start(folder.path());
    let path = folder.path().join(stored(inbox.upload(&manifest, b"x")));
    fs::remove_file(path.with_file_name("manifest.toml")).unwrap();
    stored(inbox.offer(&manifest));
    assert_eq!(alibi_base::files::read_toml::<Manifest>(&path.with_file_name("manifest.toml")).unwrap(), manifest);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    stored(inbox.upload(&manifest, b"x"));
    assert_eq!(fs::read(path).unwrap(), b"x");
}

#[test]
fn a_message_may_begin_like_an_upload() {
    let folder = tempfile::tempdir().unwrap();
    let inbox = Inbox::start(folder.path());
    for message in [MARK[..MARK.len() - 1].to_vec(), MARK.to_vec(), [MARK, b"and some more text"].concat()] {
        let reply = String::from_utf8(inbox.call(&message).unwrap()).unwrap();
        assert_eq!(fs::read(folder.path().join(reply.trim().strip_prefix("Stored as ").unwrap())).unwrap(), message);
    }
}

#[test]
fn uploads_under_way_are_promised_no_more_room_than_the_disk_has() {
    let folder = tempfile::tempdir().unwrap();
    let (inbox, disk) = (Inbox::start(folder.path()), rustix::fs::statvfs(folder.path()).unwrap());
    // Others may free some of the disk meanwhile, but not more than all of it.
    let size = MAX_FILE_BYTES.min(disk.f_bavail * disk.f_frsize / 4);
    let large = |number: u64| Manifest { size, ..manifest(&number.to_string(), b"") };
    let fits = |number| matches!(inbox.offer(&large(number)), Answer::Missing { .. });
    let most = disk.f_blocks * disk.f_frsize / size;
    let admitted = (0..=most).take_while(|number| fits(*number)).count() as u64;
    assert!((1..=most).contains(&admitted), "{admitted} of {most}");

    // One that nobody is sending keeps no room, and must find some when it is resumed.
    let (first, hour_ago) = (upload_folder(folder.path(), &large(0)), SystemTime::now() - Duration::from_secs(3600));
    fs::File::open(first.join("pieces")).unwrap().set_modified(hour_ago).unwrap();
    (admitted..=most + 1).take_while(|number| fits(*number)).for_each(drop);
    let book = |number| {
        let booked = upload_folder(folder.path(), &large(number));
        fs::create_dir(&booked).and_then(|()| fs::copy(first.join("pieces"), booked.join("pieces"))).unwrap();
    };
    (most + 2..most + 4).for_each(book);
    assert_eq!(inbox.offer(&large(0)), Answer::Refused("its disk has no room for the file".into()));
}

#[test]
fn silent_connections_make_room_for_a_message() {
    // Both ends of each connection are this process's.
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: limit.maximum, ..limit },
    )
    .unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (inbox, began) = (Inbox::start(folder.path()), std::time::Instant::now());
    let _silent = Vec::from_iter((0..600).map(|_| TcpStream::connect(inbox.address).unwrap()));
    assert!(inbox.call(b"urgent").unwrap().starts_with(b"Stored as "));
    assert!(began.elapsed() < Duration::from_secs(19), "it waited for them to time out");
}

#[test]
fn an_earlier_releases_upload_resumes_with_or_without_its_tag() {
    for tag in ["", "tag = 7\n"] {
        let folder = tempfile::tempdir().unwrap();
        let (inbox, manifest) = (Inbox::start(folder.path()), manifest("a", &[1; 40_000]));
        let path = abandon(&inbox, folder.path(), "a", 2).join("manifest.toml");
        fs::write(path, toml::to_string(&manifest).unwrap() + tag).unwrap();
        assert!(matches!(inbox.offer(&manifest), Answer::Missing { held_bytes: PIECE_BYTES, .. }));
        assert_eq!(inbox.piece(&manifest, 1, &[1; 7360]), Answer::Taken);
        stored(inbox.offer(&manifest));
    }
}

#[test]
fn an_empty_message_is_answered_only_if_one_could_be_stored_and_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (inbox, messages) = (Inbox::start(folder.path()), folder.path().join("messages"));
    assert_eq!(inbox.call(b"").unwrap(), alibi_protocol::service::INBOX_IS_WELL.as_bytes());
    fs::remove_dir(&messages).and_then(|()| fs::write(&messages, "")).unwrap();
    assert!(inbox.call(b"").is_err());
}
