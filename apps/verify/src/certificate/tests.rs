use alibi_base::{Hash, Identity, PublicKey};
use alibi_proof::{Alliance, Country, Disc, Policy, Timing, Timings};
use alibi_records::footing::Located;
use alibi_records::item::Origin;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::receipts::{Anchor, Basis, Context, Day, Hop, ItemTag, Record, Run, Session};
use alibi_records::roster::{Member, Role, Roster};
use alibi_records::snapshot::CircuitKey;
use alibi_records::word::{KeyStart, Way};
use serde_json::Value;

use alibi_proof::Waiver;

use super::*;

const ANCHOR: PublicKey = PublicKey([7; 32]);

fn key(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn network() -> Network {
    let (keys, directory) = (vec![key(1).public()], Vec::new());
    let (operator_keys, snapshot_keys) = (keys.clone(), keys.clone());
    Network {
        format: 1,
        name: "test".into(),
        operator_keys,
        snapshot_keys,
        log_keys: keys,
        directory,
        witnesses: None,
        retired: Vec::new(),
    }
}

fn listing(files: u64) -> Listing {
    let file = |size| Listed { path: format!("files/{size}"), size, sha256: Hash::of("file", &size) };
    let files = Vec::from_iter((0..files).map(file));
    Listing { statement: Statement::new(&key(2), "harbour".into(), ItemTag([3; 16]), &files), files }
}

/// By way of Lisbon to Warsaw, under never CN.
fn word() -> Word {
    let anchors = ["38.72,-9.14", "52.23,21.01"].map(|place| (ANCHOR, Disc::new(place.parse().unwrap(), 1000))).into();
    let way = Way {
        bureau: "warsaw".into(),
        anchors,
        borders: Borders::current().hash(),
        timing: Timing::Own,
        link: Link::Udp,
    };
    let mut worst = Worst::of_one(way.clone(), Timings::summed(&[9_000, 30_000]), 10);
    worst.add(&Worst::of_one(way, Timings::summed(&[8_000, 31_000]), 20));
    Word {
        sender: key(2).public(),
        sender_name: Some("ana".into()),
        item: ItemTag([3; 16]),
        story: Some("harbour".into()),
        first_day: Day(10),
        last_day: Day(11),
        given_on: Day(12),
        policy: Policy::new(["CN".parse().unwrap()], false),
        since: Day(0),
        attempts: Attempts { sessions: 1, proved: 2, unproved: 4, ..Attempts::default() },
        circuits: vec![worst],
        waived: Default::default(),
        left_out: 0,
        rests_on: Some([KeyStart::of(&ANCHOR)].into()),
    }
}

fn certificate(files: u64, change: impl FnOnce(&mut Word)) -> Certificate {
    let mut word = word();
    change(&mut word);
    Certificate::new(listing(files), word.sign(&key(1)))
}

/// The closing count of a session of six landmarks, as the first leaf of a trillion. `signer` stands for the sender.
fn footing(word: &Word, signer: u8, cosigners: usize) -> Footing {
    footing_of(word, |context| Run::close(&key(signer), context, 6), cosigners)
}

fn footing_of(word: &Word, close: impl FnOnce(Hash) -> Run, cosigners: usize) -> Footing {
    let anchor = Anchor { key: ANCHOR, circuit_key: CircuitKey([8; 32]), disc: word.circuits[0].way.anchors[0].1 };
    let context = Context {
        session: Session {
            client: word.sender,
            nonce: [9; 16],
            shard: 0,
            story: word.story.clone(),
            item: Some(word.item),
            first_day: None,
            waived: Default::default(),
        },
        policy: word.policy.clone(),
        borders: Hash::ZERO,
        endpoint_name: word.circuits[0].way.bureau.clone(),
        endpoint: anchor,
        hops: vec![Hop::SteadyLandmark(anchor); 6],
        basis: Basis::Stages { timing: Timing::Own, link: Link::Udp },
    };
    let record = Record { day: Day(11), run: close(context.hash()), verdicts: Default::default() };
    let path = vec![Hash::ZERO; 40];
    let root = path.iter().fold(record.leaf(), |left, right| alibi_records::merkle::node_hash(&left, right));
    let checkpoint = Checkpoint::sign(&network(), 0, &TreeHead { size: 1 << path.len(), root }, &key(1));
    let line = format!("\u{2014} {} {}", "n".repeat(64), "A".repeat(104));
    let checkpoint = (0..cosigners).fold(checkpoint, |so_far, _| so_far.with_line(&line));
    Footing::new(checkpoint, &Located::new(context, record, 0, path))
}

#[test]
fn a_footing_takes_every_signature_that_the_log_takes() {
    // The neutral point, as the key and as the commitment, holds under the log's rules and under no stricter ones.
    let word = Word { sender: PublicKey(std::array::from_fn(|at| u8::from(at == 0))), ..word() };
    let signature = alibi_base::Signature(std::array::from_fn(|at| u8::from(at == 0)));
    let footing = footing_of(&word, |context| Run { signature, ..Run::close(&key(2), context, 6) }, 0);
    assert!(footing.check(&word, &network()).is_some());
}

#[test]
fn a_checkpoint_counts_only_with_the_senders_own_record_of_that_item_story_and_policy() {
    let flaw = |footing| certificate(1, |_| {}).with(footing).check(&network(), None).err();
    assert_eq!(flaw(footing(&word(), 2, 1)), None);
    let others = [
        (word(), 3),
        (Word { sender: key(3).public(), ..word() }, 3),
        (Word { item: ItemTag([4; 16]), ..word() }, 2),
        (Word { story: None, ..word() }, 2),
        (Word { policy: Policy::default(), ..word() }, 2),
    ];
    for (word, signer) in others {
        assert_eq!(flaw(footing(&word, signer, 1)), Some(Uncertified::NotInCheckpoint));
    }
    let json = serde_json::to_vec(&footing(&word(), 2, 0)).unwrap();
    for at in 0..json.len() {
        let mut changed = json.clone();
        changed[at] ^= 1;
        assert!(serde_json::from_slice(&changed).ok().is_none_or(|footing| flaw(footing).is_some()), "byte {at}");
    }
}

/// Each way to change one number, truth or text in it.
fn changes(json: &Value, at: String, all: &mut Vec<(String, Value)>) {
    match json {
        Value::Array(items) => (0..).zip(items).for_each(|(place, item)| changes(item, format!("{at}/{place}"), all)),
        Value::Object(fields) => fields.iter().for_each(|(name, field)| changes(field, format!("{at}/{name}"), all)),
        Value::Bool(truth) => all.push((at, (!truth).into())),
        Value::Number(it) => {
            all.push((at, it.as_u64().map_or((it.as_f64().unwrap() + 0.1).into(), |it| (it + 1).into())))
        }
        Value::String(text) => {
            all.push((at, format!("{}{}", &text[..text.len() - 1], if text.ends_with('1') { 2 } else { 1 }).into()));
        }
        Value::Null => {}
    }
}

#[test]
fn it_gives_both_facts_and_each_stages_worst_time_and_fails_after_any_change() {
    let holds = |text: String| {
        let certificate = Certificate::read(text.as_bytes()).ok()??;
        certificate.check(&network(), None).ok().map(|certified| certified.to_string())
    };
    let json = certificate(2, |_| {}).to_json();
    let told = holds(format!("\u{feff}{}", json.replace('\n', "\r\n"))).unwrap();
    let words = [
        "all content Proved at any speed; 4 round trips Unproved",
        ": 9.000 ms of",
        ": 31.000 ms of",
        "ends at the bureau",
    ];
    assert!(words.iter().all(|words| told.contains(words)), "{told}");

    let (json, mut all): (Value, _) = (from_json(&json).unwrap(), Vec::new());
    changes(&json, String::new(), &mut all);
    assert!(all.len() > 50);
    for (at, other) in all {
        let mut changed = json.clone();
        *changed.pointer_mut(&at).unwrap() = other;
        assert_eq!(holds(changed.to_string()), None, "{at}");
    }
}

#[test]
fn the_logs_signature_does_not_excuse_a_slow_round_trip_another_item_or_a_disowned_anchor() {
    let flaw = |change: fn(&mut Word), key_and_day: Option<(PublicKey, u16)>| {
        let mut roster = Roster::default();
        let member = |(key, day)| Member { key, name: "lisbon".into(), role: Role::Disowned { from: Day(day) } };
        key_and_day.map(member).into_iter().for_each(|member| roster.insert(member));
        certificate(1, change)
            .check(&network(), Some(&Disowned::sign(&key(1), std::time::UNIX_EPOCH, 0, &roster)))
            .err()
    };
    let slow = |word: &mut Word| word.circuits[0].slowest[1].stages[1] = 200_000;
    assert_eq!(flaw(slow, None), Some(Uncertified::Unproved(Reason::TooSlow)));
    assert_eq!(flaw(|word| word.item.0[0] = 0, None), Some(Uncertified::OtherItem));
    assert_eq!(flaw(|word| word.sender = ANCHOR, None), Some(Uncertified::OtherItem));
    let other = PublicKey([8; 32]);
    assert_eq!(
        [(ANCHOR, 11), (ANCHOR, 12), (other, 0)].map(|it| flaw(|_| {}, Some(it)).is_some()),
        [true, false, false]
    );
    assert!(matches!(
        flaw(|word| word.rests_on = None, Some((other, 900))),
        Some(Uncertified::Disowned(Fall::Possible(_)))
    ));
}

#[test]
fn a_word_shows_proved_content_only_under_the_policy_and_from_the_first_day_that_its_sender_signed() {
    let doubt = |policy: &Policy, since| {
        let mut listing = listing(1);
        listing.statement = listing.statement.with_origin(&key(2), Origin::new([5; 16], policy, Day(9)));
        let word = Word { item: listing.statement.item, since: Day(since), ..word() };
        Certificate::new(listing, word.sign(&key(1))).check(&network(), None).unwrap().word.attempts.doubt
    };
    assert_eq!([8, 9, 10].map(|since| doubt(&word().policy, since)), [None, None, Some(Doubt::Loss)]);
    assert_eq!(doubt(&Policy::new("RU".parse().ok(), false), 9), Some(Doubt::OtherTerms));
    let undated = certificate(1, |word| word.since = Day(1));
    assert_eq!(undated.check(&network(), None).unwrap().word.content(), Content::NotKnown);
}

#[test]
fn a_certificate_shows_a_waiver_that_either_its_sender_or_the_log_names_and_what_went_before_it() {
    use alibi_records::item::Past;
    let (none, some) = (Waiver::default(), Waiver::of_all(&Policy::new("GB".parse().ok(), false)));
    let checked = |hers: &Waiver, logs: &Waiver, past| {
        let mut listing = listing(1);
        let origin = Origin::waiving([5; 16], &word().policy, hers.clone(), past, Day(9));
        listing.statement = listing.statement.with_origin(&key(2), origin);
        let word = Word { item: listing.statement.item, since: Day(9), waived: logs.clone(), ..word() };
        let certificate = Certificate::read(Certificate::new(listing, word.sign(&key(1))).to_json().as_bytes());
        let certificate = certificate.unwrap().unwrap();
        let certified = certificate.check(&network(), None).unwrap();
        assert!(certified.to_string().contains("WAIVED, and so not proved: GB"));
        (certified.word.content(), certified.word.attempts.is_counted(), certified.word.rests_on.is_some())
    };
    assert_eq!(checked(&some, &some, Past::Nothing), (Content::Waived, true, true));
    assert_eq!(checked(&some, &some, Past::Proved), (Content::Waived, false, false));
    assert_eq!(checked(&some, &some, Past::NotKnown).0, Content::NotKnown);
    for (hers, logs) in [(&some, &none), (&none, &some)] {
        assert_eq!(checked(hers, logs, Past::Nothing).0, Content::NotKnown);
    }
}

/// Its log is one of release 0.7.0 or 0.8.0, which signed these fields in this order.
fn released(
    content_proved: bool,
    (proved, unclosed, missing): (u64, u64, u64),
    is_exposed: bool,
    founded: Option<Day>,
) -> String {
    let Word { sender, sender_name, item, story, first_day, last_day, given_on, policy, circuits, rests_on, .. } =
        word();
    let attempts = (1_u64, unclosed, 0_u64, proved, 4_u64, missing, is_exposed, false, false, founded);
    let signed = (
        sender,
        sender_name,
        item,
        story,
        first_day,
        last_day,
        given_on,
        policy,
        content_proved,
        attempts,
        circuits,
        0_u64,
        rests_on,
    );
    let mut json: Value = from_json(&certificate(1, |_| {}).to_json()).unwrap();
    json["certificate"] = 1.into();
    json["log"]["signature"] =
        serde_json::json!(key(1).sign("alibi word on an item 1", &alibi_base::codec::encode(&signed)));
    json["log"]["word"].as_object_mut().unwrap().retain(|field, _| field != "since" && field != "waived");
    json["log"]["word"]["content_proved"] = content_proved.into();
    json["log"]["word"]["attempts"] = serde_json::json!({
        "sessions": 1, "unclosed": unclosed, "lost": 0, "proved": proved, "unproved": 4, "missing": missing,
        "is_exposed": is_exposed, "is_partial": false, "is_unanswered": false, "founded": founded,
    });
    json.to_string()
}

#[test]
fn a_certificate_of_format_1_keeps_its_verdict() {
    let mut roster = Roster::default();
    roster.insert(Member { key: PublicKey([8; 32]), name: "paris".into(), role: Role::Disowned { from: Day(12) } });
    let disowned = Disowned::sign(&key(1), std::time::UNIX_EPOCH, 0, &roster);
    let judge = |json: String| {
        let certificate = Certificate::read(json.as_bytes()).unwrap().unwrap();
        assert_eq!(Certificate::read(certificate.to_json().as_bytes()).unwrap().unwrap(), certificate);
        let certified = certificate.check(&network(), None).unwrap();
        assert!(certified.to_string().contains("the attempts that were on record"));
        (certified.word.content(), certificate.check(&network(), Some(&disowned)).is_ok())
    };
    let whole = (2, 0, 0);
    assert_eq!(judge(released(true, whole, false, None)), (Content::Proved, true));
    assert_eq!(judge(released(false, whole, false, None)).0, Content::NotKnown);
    for lacking in [(2, 1, 0), (2, 0, 1), (0, 1, 0)] {
        assert_eq!(judge(released(true, lacking, false, None)), (Content::NotKnown, false));
    }
    assert_eq!(
        [9, 10].map(|day| judge(released(true, whole, false, Some(Day(day)))).0),
        [Content::Proved, Content::NotKnown]
    );
    assert_eq!(judge(released(true, (0, 0, 0), false, None)).0, Content::NotKnown);
    assert_eq!(judge(released(false, (2, 1, 0), true, None)).0, Content::NotProved);
}

#[test]
fn a_file_is_found_in_the_certificate_or_in_the_signed_list_beside_it() {
    for files in [41, 10_000] {
        let (certificate, folder) = (certificate(files, |_| {}), tempfile::tempdir().unwrap());
        let certified = certificate.check(&network(), None).unwrap();
        let count = || certified.contents(folder.path()).map(|signed| signed.map(|it| it.iter().count() as u64));
        let write =
            |files| std::fs::write(folder.path().join(Listing::FILE), serde_json::to_vec(&listing(files)).unwrap());
        assert_eq!(count().is_ok(), files == 41);
        write(files).unwrap();
        assert_eq!(count().unwrap(), Ok(files));
        write(files + 1).unwrap();
        assert_eq!(count().unwrap(), if files == 41 { Ok(41) } else { Err(Uncertified::OtherFiles) });
    }
}

#[test]
fn the_longest_policy_and_any_number_of_files_and_circuits_fit() {
    let certificate = certificate(10_000, |word| {
        let codes = (b'A'..=b'Z').flat_map(|first| (b'A'..=b'Z').map(move |second| [first, second]));
        let countries =
            Vec::from_iter(codes.filter_map(|code| str::from_utf8(&code).ok()?.parse::<Country>().ok()).take(256));
        let (disc, name) = (Disc::new("-12.3456789,-123.4567891".parse().unwrap(), u32::MAX), "\0".repeat(64));
        let alliance =
            |members: &[Country]| Alliance { name: name[..40].into(), members: members.iter().copied().collect() };
        word.policy.alliances = countries.chunks(32).map(alliance).collect();
        (word.policy.never, word.policy.areas) = (countries.into_iter().collect(), vec![disc; Policy::MOST_AREAS]);
        let way = Way { bureau: name.clone(), anchors: vec![(ANCHOR, disc); 6], ..word.circuits[0].way.clone() };
        word.circuits = vec![Worst::of_one(way, Timings::summed(&[999_999; 6]), 30_000); 256];
        word.rests_on = Some((0..Word::MOST_ANCHORS as u64).map(|number| KeyStart(number.to_le_bytes())).collect());
        (word.sender_name, word.story) = (Some(name.clone()), Some(name));
    });
    let LogsWord::Present(signed) = &certificate.log else { panic!() };
    let word = signed.verify(&network()).unwrap();
    let length = certificate.clone().with(footing(word, 2, 15)).to_json().len();
    assert!(length < Certificate::MOST_BYTES, "{length}");
    assert!(!word.circuits.is_empty() && word.circuits.len() as u64 + word.left_out == 256);
}

#[test]
fn a_retired_key_vouches_for_no_later_certificate_and_an_earlier_one_says_that_it_is_by_that_key() {
    let check = |last_day: Option<u16>, change: fn(&mut Word)| {
        let retired =
            Vec::from_iter(last_day.map(|day| alibi_records::Retired { key: key(1).public(), last_day: Day(day) }));
        let certificate = certificate(1, change);
        certificate.check(&Network { retired, ..network() }, None).map(|it| it.to_string().contains("retired"))
    };
    assert_eq!(
        [None, Some(12), Some(11)].map(|day| check(day, |_| {})),
        [Ok(false), Ok(true), Err(Uncertified::Retired)]
    );
    assert_eq!(check(Some(12), |word| word.last_day = Day(13)), Err(Uncertified::Retired));
}
