//! The inbox, as an endpoint reaches it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use alibi_base::{Hash, codec};
use alibi_inbox::upload::{Answer, Ask, MARK, MAX_FILE_BYTES, Manifest, PIECE_BYTES, frame, measure};
use alibi_inbox::{Store, serve};
use tokio::runtime::Runtime;

struct Inbox {
    address: SocketAddr,
    _runtime: Runtime,
}

impl Inbox {
    fn start(folder: &Path) -> Self {
        let runtime = Runtime::new().unwrap();
        let any = "127.0.0.1:0".parse().unwrap();
        let (address, serving) = runtime.block_on(async { serve(Store::open(folder).unwrap(), any) }).unwrap();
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
        let mut connection = TcpStream::connect(self.address).unwrap();
        connection.write_all(MARK).unwrap();
        let answers = std::iter::repeat_with(|| {
            let mut length = [0; 4];
            connection.write_all(&frame(ask)).and_then(|()| connection.read_exact(&mut length)).unwrap();
            let mut answer = vec![0; u32::from_be_bytes(length) as usize];
            connection.read_exact(&mut answer).unwrap();
            codec::decode(&answer).unwrap()
        });
        answers.take(400).find(|answer| *answer != Answer::Checking).unwrap()
    }

    fn offer(&self, manifest: &Manifest) -> Answer {
        self.ask(&Ask::Offer { secret: Hash::ZERO, manifest: manifest.clone() })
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
    for name in ["../../format", "..", "", "manifest.toml", "a\0\n\u{202e}$(b)", &"ж".repeat(127)] {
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
