use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Cursor;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use alibi_base::{Home, codec};
use alibi_protocol::mail::lock::{MAX_COVER_BYTES, MAX_KEY_BYTES};
use alibi_protocol::mail::{ItemId, Kind, Label, Shelf};
use alibi_records::Network;
use alibi_records::masthead::Masthead;
use alibi_records::roster::Member;

use crate::fuzz::{self, parcel_of, person};
use crate::*;

fn gather(folder: &Path, paths: &[&str]) -> Result<Sources, String> {
    let paths = Vec::from_iter(paths.iter().map(|path| folder.join(path)));
    Sources::gather("the crane fell".into(), &paths, &Home::new(folder.join("home"))).map_err(|why| why.0)
}

fn write(folder: &Path, path: impl AsRef<Path>, bytes: &[u8]) {
    let path = folder.join(path);
    fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
}

fn contents() -> Contents {
    pack(gather(Path::new("."), &[]).unwrap(), "harbour", &person(1), Vec::new()).unwrap()
}

/// Person 8 is its operator, and person 9 its directory.
fn network() -> Network {
    let (operator_keys, snapshot_keys) = (vec![person(8).public()], vec![person(9).public()]);
    let (name, log_keys, directory, witnesses) = Default::default();
    Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired: Vec::new() }
}

#[test]
fn files_as_people_name_them_come_out_whole_for_each_recipient_and_for_nobody_else() {
    let (folder, large) = (tempfile::tempdir().unwrap(), b"the crane fell".repeat(20_000));
    let (folder, long) = (folder.path(), [&b"photos/"[..], &[0xff; 250], b".jpg"].concat());
    let sent: [(&[u8], &str, &[u8]); 8] = [
        (b"a.txt", "a.txt", b"first"),
        (b"other/a.txt", "a.txt (2)/a.txt", b"second"),
        (b"photos/deep/er/empty", "photos/deep/er/empty", b""),
        (
            "photos/\u{645}\u{64a}\u{646}\u{627}\u{621} <b>.jpg".as_bytes(),
            "photos/\u{645}\u{64a}\u{646}\u{627}\u{621} <b>.jpg",
            &large,
        ),
        (b"photos/..\\up\n\x1b[2J", "photos/.._up__[2J", b"third"),
        (b"photos/caf\xe8", "photos/caf%E8", b"fourth"),
        (b"photos/caf\xe9", "photos/caf%E9", b"fifth"),
        (
            &long,
            &format!("photos/{0}…/{0}…/{1}%F…/F{2}.jpg", "%FF".repeat(80), "%FF".repeat(45), "%FF".repeat(44)),
            b"sixth",
        ),
    ];
    sent.iter().for_each(|(path, _, bytes)| write(folder, OsStr::from_bytes(path), bytes));
    let (sources, mut parcel) = (gather(folder, &["a.txt", "other/a.txt", "photos/deep/.."]).unwrap(), Vec::new());
    let contents = pack(sources, "harbour", &person(1), &mut parcel).unwrap();
    let recipients = vec![person(2).public(), person(3).public()];
    parcel.extend(
        Cover { contents, recipients, heading: Heading::Unaddressed, successions: Vec::new() }
            .seal(&person(1))
            .unwrap(),
    );
    for secret in [&b"crane"[..], b"photos", b"harbour", &person(1).public().0, &person(2).public().0] {
        assert!(!parcel.windows(secret.len()).any(|window| window == secret));
    }
    for recipient in [2, 3] {
        let draft = Draft::begin_in(&folder.join("out")).unwrap();
        Parcel::open(Cursor::new(&parcel), &person(recipient)).unwrap().unpack(&draft).unwrap();
        let item = draft.finish(&recipient.to_string()).unwrap();
        assert_eq!(fs::read(item.join(MESSAGE)).unwrap(), b"the crane fell");
        sent.iter()
            .for_each(|(_, path, bytes)| assert_eq!(fs::read(item.join(FILES).join(path)).unwrap(), *bytes, "{path}"));
    }
    for stranger in [1, 4] {
        assert!(matches!(Parcel::open(Cursor::new(&parcel), &person(stranger)), Err(Unopened::NotYours)));
    }
}

#[test]
fn what_she_may_not_mean_to_send_is_refused_by_name() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    write(folder, "home/identity.key", person(1).key_file().as_bytes());
    ["linked", "empty"].iter().for_each(|name| fs::create_dir(folder.join(name)).unwrap());
    std::os::unix::fs::symlink(folder.join("home"), folder.join("linked/link")).unwrap();
    File::create(folder.join("huge")).unwrap().set_len(MAX_FILES_BYTES + 1).unwrap();
    for (path, words) in [
        ("home", "identity.key: it is your secret key"),
        ("linked", "link: it is a link"),
        ("empty", "empty: there is no file"),
        ("absent", "absent: No such file"),
        ("huge", "at most 7950000000 bytes"),
        ("/dev/null", "neither a plain file"),
    ] {
        let packed = |sources| pack(sources, "harbour", &person(1), Vec::new()).map_err(|why| why.to_string());
        let why = gather(folder, &[path]).and_then(packed).err().unwrap();
        assert!(why.contains(words), "{why}");
    }
    const { assert!(MAX_FILES_BYTES + MAX_FILES_BYTES / 4000 + MAX_COVER_BYTES < alibi_protocol::upload::MAX_FILE_BYTES) };
}

#[test]
fn no_name_leaves_its_folder_or_takes_anothers_place() {
    let opens =
        |paths: &[&str]| fuzz::open(&parcel_of(&paths.iter().map(|path| (path.to_string(), vec![1], None)).collect()));
    opens(&["files/a", "files/b/..a", "files/b/c"]).unwrap();
    let (long, deep) = (format!("files/{}", "a".repeat(256)), format!("files{}", "/a".repeat(1100)));
    let bad = [
        "files/../a",
        "files/../../a",
        "/a",
        "a",
        "files",
        "files/",
        "files//a",
        "files/./a",
        "filesa/b",
        "certificate.json",
    ];
    let worse = ["message.txt", "files/a\0", "files/..\\a", "files/\x1b[2J", "files/\u{202e}gpj.exe", &long, &deep];
    for path in bad.into_iter().chain(worse) {
        assert!(matches!(opens(&[path]), Err(Unopened::Malformed)), "{path:?}");
    }
    for paths in [["files/a", "files/a"], ["files/a", "files/a/b"], ["files/a/b", "files/a"]] {
        assert!(matches!(opens(&paths), Err(Unopened::Malformed)), "{paths:?}");
    }
    let many_folders = Vec::from_iter((0..101).map(|number| format!("files/{number}{}", "/a".repeat(1000))));
    assert!(matches!(opens(&Vec::from_iter(many_folders.iter().map(String::as_str))), Err(Unopened::Malformed)));
    for size in [0, 2, u64::MAX] {
        assert!(matches!(
            fuzz::open(&parcel_of(&vec![("files/a".into(), vec![1], Some(size))])),
            Err(Unopened::Malformed)
        ));
    }
}

#[test]
fn a_parcel_that_is_changed_or_cut_anywhere_does_not_open() {
    let parcel = parcel_of(&vec![("files/a".into(), b"news".into(), None)]);
    for at in (0..parcel.len()).step_by(7) {
        let mut changed = parcel.clone();
        changed[at] ^= 0x10;
        for other in [&changed, &parcel[..at], &parcel[at + 1..]] {
            assert!(matches!(fuzz::open(other), Err(Unopened::Damaged)), "{at}");
        }
    }
}

#[test]
fn a_header_that_never_ends_is_refused() {
    let endless = std::io::Read::chain(&b"age-encryption.org/v1\n-> X25519 "[..], std::io::repeat(b'A'));
    assert!(keys::opening(&keys::secret(&person(2)), std::io::BufReader::new(endless)).is_err());
}

#[test]
fn a_recipient_cannot_pass_a_parcel_off_as_written_to_another() {
    let cover = Cover {
        contents: contents(),
        recipients: vec![person(2).public()],
        heading: Heading::Unaddressed,
        successions: Vec::new(),
    };
    let (text, third) = (codec::encode(&cover), vec![person(3).public()]);
    let forwarded = cover::seal_text(&text, person(1).sign(cover::PURPOSE, &text), &third).unwrap();
    let readdressed = Cover { recipients: third, ..cover }.seal(&person(2)).unwrap();
    for parcel in [forwarded, readdressed] {
        assert!(matches!(Parcel::open(Cursor::new(parcel), &person(3)), Err(Unopened::Forged)));
    }
}

#[test]
fn whoever_can_open_an_items_lock_can_hand_it_over_and_the_lock_shows_no_content() {
    let (contents, spare, sender) = (contents(), person(4), person(1));
    let (story, name) = ("harbour".into(), "ana".into());
    let masthead =
        Masthead { story, nonce: [0; 16], reporter: sender.public(), name, editors: Vec::new(), unsigned: 0 };
    let (masthead, shelf) = (masthead.sign(&person(9)), Shelf([1; 16]));
    let heading = Heading::Item(ItemHeading { masthead, mailbox: shelf, fetched: shelf });
    let (senders_key, cover) = (
        contents.senders_key(),
        Cover { contents, recipients: vec![person(2).public()], heading, successions: Vec::new() },
    );
    let [parcel, another] =
        [(); 2].map(|()| cover.seal_also_to(&[spare.public(), senders_key.public()], &sender).unwrap());
    let lock = lock_in(Cursor::new(&parcel)).unwrap();
    let hand = |lock: &[u8], giver, handed: &[Vec<u8>], holder| {
        CoverKey::of(lock, giver, handed).map(|key| key.seal_to(person(holder).public()).unwrap())
    };
    let open = |holder, handed: &[Vec<u8>]| Parcel::open_with(Cursor::new(&parcel), &person(holder), handed);
    let unfit = [hand(&lock_in(Cursor::new(another)).unwrap(), &spare, &[], 5).unwrap(), b"junk".to_vec()];
    let (editor, successor) = (person(2), person(5));
    for giver in [&editor, &spare, &senders_key] {
        let handed = [&unfit[..], &[hand(&lock, giver, &[], 5).unwrap()]].concat();
        assert!(open(5, &handed).unwrap().into_cover() == cover && handed[2].len() as u64 <= MAX_KEY_BYTES);
        assert!(matches!(open(6, &handed), Err(Unopened::NotYours)));
        assert!(open(6, &[hand(&lock, &successor, &handed, 6).unwrap()]).is_ok());
    }
    assert!(matches!(open(5, &unfit), Err(Unopened::NotYours)));
    assert!(matches!(hand(&lock, &sender, &[], 5), Err(Unopened::NotYours)));
    let mut opened = Vec::new();
    let _ = std::io::Read::read_to_end(&mut keys::opening(&keys::secret(&spare), &lock[..]).unwrap(), &mut opened);
    assert_eq!(opened, b"");
}

#[test]
fn an_item_is_bound_to_its_label_and_its_senders_name_and_a_reply_to_an_editor_of_its_story() {
    let card = |who: u8, story: &str, signer| {
        Member::editor(person(who).public(), "edna".into(), Some(vec![story.into()]), &person(signer))
            .card(story)
            .unwrap()
    };
    let (contents, recipients) = (contents(), vec![person(2).public()]);
    let cover = |heading| Cover {
        contents: contents.clone(),
        recipients: recipients.clone(),
        heading,
        successions: Vec::new(),
    };
    let item = |reporter, signer| {
        let (story, name, editors) = ("harbour".into(), "ana".into(), vec![card(2, "harbour", 8)]);
        let masthead =
            Masthead { story, nonce: [0; 16], reporter: person(reporter).public(), name, editors, unsigned: 0 };
        let masthead = masthead.sign(&person(signer));
        cover(Heading::Item(ItemHeading { masthead, mailbox: Shelf([1; 16]), fetched: Shelf([2; 16]) }))
    };
    let label = Label { kind: Kind::Item, id: contents.id(), shelf: Shelf::of_story("harbour") };
    assert_eq!(item(1, 9).as_item(&label, &network()).unwrap().1.name, "ana");
    let [other_id, other_story] =
        [Label { id: ItemId([0; 16]), ..label }, Label { shelf: Shelf::of_story("mine"), ..label }];
    for (item, label) in [(item(1, 9), other_id), (item(1, 9), other_story), (item(4, 9), label), (item(1, 1), label)] {
        assert!(item.as_item(&label, &network()).is_err());
    }

    let reply = |editor| cover(Heading::Reply(ReplyHeading { item: label.id, editor }));
    assert!(reply(card(1, "harbour", 8)).as_reply(label.id, &network()).is_ok());
    assert!(reply(card(1, "harbour", 8)).as_reply(other_id.id, &network()).is_err());
    for forged in [reply(card(2, "harbour", 8)), reply(card(1, "mine", 8)), reply(card(1, "harbour", 9)), item(1, 9)] {
        assert!(forged.as_reply(label.id, &network()).is_err());
    }
}

#[test]
fn a_draft_that_a_crash_left_is_removed_and_one_in_use_is_not() {
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), ".alibi-draft-dead/files/a", b"half");
    let (first, second) = (Draft::begin_in(folder.path()).unwrap(), Draft::begin_in(folder.path()).unwrap());
    drop(second);
    first.finish("whole").unwrap();
    assert_eq!(Vec::from_iter(fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().file_name())), ["whole"]);
}

#[test]
fn dropped_files_keep_their_bytes_under_safe_names_or_are_refused() {
    let names = [
        ("a", "a"),
        ("a/b.jpg", "a (2)/b.jpg"),
        ("a/b.jpg", "a (2)/b.jpg (2)/b.jpg"),
        ("../up", ". (2)./up"),
        ("/root", " (2)/root"),
        ("c\\d\u{202e}", "c_d_"),
    ];
    let parcel = fuzz::dropped(&names.map(|(given, safe)| (given.into(), safe.into(), None)).into()).unwrap();
    let mut parcel = Parcel::open(Cursor::new(parcel), &person(2)).unwrap();
    for (_, safe) in names {
        let mut bytes = Vec::new();
        parcel.write_file(&format!("files/{safe}"), &mut bytes).unwrap();
        assert_eq!(bytes, safe.as_bytes(), "{safe}");
    }
    for (path, bytes, size, cause) in [
        ("a".into(), "news".into(), Some(5), "not all of it came"),
        ("a".into(), "news".into(), Some(3), "has grown"),
        ("a".into(), String::new(), Some(u64::MAX), "hold at most"),
        ("a/".repeat(100_000), String::new(), None, "too long"),
        ("renamed".into(), person(1).key_file(), None, "your secret key"),
    ] {
        let why = fuzz::dropped(&vec![(path, bytes.into(), size)]).unwrap_err().to_string();
        assert!(why.contains(cause), "{why}");
    }
}

#[test]
fn a_disk_that_fills_at_any_point_fails_the_sealing_with_its_own_error() {
    let folder = tempfile::tempdir().unwrap();
    write(folder.path(), "film", &vec![7; 8 << 20]);
    for room in [0, 1 << 20, 8 << 20] {
        let why = pack(gather(folder.path(), &["film"]).unwrap(), "harbour", &person(1), &mut vec![0; room][..]);
        assert_eq!(why.err().unwrap().downcast::<std::io::Error>().unwrap().kind(), std::io::ErrorKind::WriteZero);
    }
}
