//! `verify.html` in a real browser, beside `alibi verify`. `tools/cross` builds it.

use std::fs;

use serde_json::Value;

use crate::browser::Browser;
use crate::common::{FAR, eventually};
use crate::{Newsroom, STORY, noise};

struct Page<'a> {
    tab: Browser,
    room: &'a Newsroom,
}

impl Page<'_> {
    /// Picks these files afresh, and returns whether they pass, and what the program says.
    fn check(&mut self, picks: &[(&str, &str)]) -> (bool, String) {
        self.tab.click("[type=reset]");
        self.tab.shows("#verdict", "Pick what to check");
        for (input, name) in picks {
            match *input {
                "#fingerprint" => self.tab.fill(input, name),
                _ => self.tab.pick_file(input, &self.room.path(name)),
            }
        }
        let verdict = self.tab.text("#verdict:is(.good, .bad, .warn)");
        let words = self.tab.eval("document.querySelector('#words').textContent");
        (verdict.starts_with("It holds"), words.as_str().unwrap().to_owned())
    }
}

/// Every way to change or remove one field.
fn forgeries(value: &Value) -> Vec<Value> {
    let other_letter = |text: &str| match text.chars().next_back() {
        Some(last) => format!("{}{}", &text[..text.len() - last.len_utf8()], if last == '1' { '2' } else { '1' }),
        None => "1".into(),
    };
    match value {
        Value::Null => vec![1.into(), "1".into()],
        Value::Bool(is_so) => vec![(!is_so).into()],
        Value::Number(number) => {
            vec![number.as_u64().map_or_else(|| (number.as_f64().unwrap() + 0.5).into(), |it| (it + 1).into())]
        }
        Value::String(text) => vec![other_letter(text).into()],
        Value::Array(all) => {
            let with = |place: usize, other| [&all[..place], &[other], &all[place + 1..]].concat().into();
            let changed =
                all.iter().enumerate().flat_map(|(place, it)| forgeries(it).into_iter().map(move |it| with(place, it)));
            changed.chain(all.split_last().map(|(_, rest)| rest.into())).collect()
        }
        Value::Object(fields) => {
            let with =
                |name: &String, other| Value::from_iter(fields.clone().into_iter().chain([(name.clone(), other)]));
            fields.iter().flat_map(|(name, it)| forgeries(it).into_iter().map(move |it| with(name, it))).collect()
        }
    }
}

#[test]
#[ignore = "needs verify.html in ALIBI_TEST_VERIFY_HTML"]
fn the_page_says_what_the_command_does_and_fails_whatever_was_changed() {
    let room = Newsroom::start();
    let mut photo = noise(1, 100_000);
    fs::write(room.path("año.jpg"), &photo).unwrap();
    let folder = format!("edna-items/{}", room.seal("--message news año.jpg"));
    let certificate = format!("{folder}/certificate.json");
    room.tend_outbox();
    let said = eventually("the certificate holds", || {
        room.fetch("edna");
        let ran = room.run(&format!("verify {certificate} --network alibi-network/network.toml"));
        if ran.code == Some(0) { Ok(ran.out) } else { Err(ran) }
    });
    let url = format!("file://{}", std::env::var("ALIBI_TEST_VERIFY_HTML").unwrap());
    let (mut page, keys) = (Page { tab: Browser::open(&url), room: &room }, ("#network", "alibi-network/network.toml"));

    let network = alibi_records::Network::read(&room.path(keys.1)).unwrap();
    let (passes, words) = page.check(&[("#file", &certificate), keys]);
    assert!(
        passes && words.lines().take_while(|it| !it.starts_with("All this is")).all(|it| said.contains(it)),
        "{words}"
    );
    page.tab.shows("#name", "\"test\"");
    network.log_keys.iter().for_each(|key| page.tab.shows("#log-keys", &key.to_string()));
    let (passes, words) = page.check(&[("#folder", &folder), keys]);
    assert!(
        passes && words.contains("is the item's \"files/año.jpg\"") && words.contains("is the item's \"message.txt\"")
    );
    assert!(page.check(&[("#file", &certificate), ("#files", "año.jpg"), keys]).0);
    page.tab.shows("#verdict", "Only 1 of its 2 files were checked.");

    photo[99_999] ^= 1;
    for path in ["año.jpg", &format!("{folder}/files/año.jpg")] {
        fs::write(room.path(path), &photo).unwrap();
    }
    for picks in [&[("#file", &*certificate), ("#files", "año.jpg"), keys][..], &[("#folder", &folder), keys]] {
        let (passes, words) = page.check(picks);
        assert!(!passes && words.contains("año.jpg FAILS"), "{words}");
    }
    let other = alibi_records::Network { log_keys: network.snapshot_keys.clone(), ..network };
    alibi_base::files::write_toml(&room.path("other.toml"), &other).unwrap();
    assert!(page.check(&[("#file", &certificate), ("#network", "other.toml")]).1.contains("log did not sign it"));

    let true_one: Value = serde_json::from_slice(&fs::read(room.path(&certificate)).unwrap()).unwrap();
    let forged = forgeries(&true_one);
    assert!(forged.len() > 50, "{true_one}");
    for (number, certificate) in [&true_one].into_iter().chain(&forged).enumerate() {
        let name = format!("{number}.json");
        fs::write(room.path(&name), certificate.to_string()).unwrap();
        assert_eq!(page.check(&[("#file", &name), keys]).0, number == 0, "{certificate}");
    }

    // A stall may have failed the audit, and then both must say so.
    let audit = room.run(&format!("audit --home edna --story {STORY} --never {FAR} --bundle bundle"));
    let ran = room.run("verify bundle --network edna/network.toml");
    let picks = [("#file", "bundle"), ("#network", "edna/network.toml"), ("#disowned", "edna/disowned.toml")];
    assert_eq!(page.check(&picks), (audit.code == Some(0), ran.out.clone()));
    let fingerprint = &ran.out.split_once("its fingerprint is ").unwrap().1[..64];
    assert!(page.check(&[("#file", "bundle"), ("#fingerprint", fingerprint)]).1.contains("The bundle is whole"));
    page.tab.shows("#name", "\"test\"");
    let bundle = fs::read_to_string(room.path("bundle")).unwrap();
    fs::write(room.path("changed"), bundle.replacen(STORY, "harbor", 1)).unwrap();
    assert!(!page.check(&[("#file", "changed"), keys]).1.contains("The bundle is whole"));

    assert!(page.tab.fetched().iter().all(|it| *it == url || it.starts_with("blob:")), "{:?}", page.tab.fetched());
    page.tab.assert_clean("");
}

#[test]
#[ignore = "needs verify.html in ALIBI_TEST_VERIFY_HTML"]
fn a_verdict_is_only_for_what_the_page_shows_and_names_what_it_leaves_out() {
    let room = Newsroom::start();
    let photos = (0..400).map(|number| format!("many/{number}.jpg"));
    for path in ["one/a.jpg", "two/a.jpg", "one/a\u{f1}o.txt"].map(String::from).into_iter().chain(photos) {
        fs::create_dir_all(room.path(&path).parent().unwrap())
            .and_then(|()| fs::write(room.path(&path), &path))
            .unwrap();
    }
    let [few, many] = ["one two", "many"].map(|paths| format!("edna-items/{}", room.seal(paths)));
    room.tend_outbox();
    let is_proved = |told: &Value| [0, 1].iter().all(|it| told["items"][it]["facts"]["content"] == "proved");
    room.until("desk fetch --home edna --out edna-items", is_proved);
    let url = format!("file://{}", std::env::var("ALIBI_TEST_VERIFY_HTML").unwrap());
    let (mut page, keys) = (Page { tab: Browser::open(&url), room: &room }, ("#network", "edna/network.toml"));
    let certificate = format!("{few}/certificate.json");

    assert!(!page.check(&[("#file", &certificate), ("#files", "two/a.jpg"), keys]).0);
    page.tab.shows("#verdict", "give --as files/two/a.jpg");
    for (path, verdict) in
        [("files/two/a.jpg", "It holds"), ("files/one/a.jpg", "It FAILS"), ("files/two/a.jpg", "It holds")]
    {
        page.tab.eval("document.getElementById('as-0').select()");
        page.tab.write(path);
        page.tab.shows("#verdict", verdict);
    }
    let edited = fs::File::create(room.path("two/a.jpg")).unwrap();
    edited.set_len(9).and_then(|()| edited.set_modified(std::time::UNIX_EPOCH)).unwrap();
    page.tab.eval("dispatchEvent(new Event('focus'))");
    page.tab.shows("#verdict", "has changed since");
    page.tab.pick_file("#files", &room.path("two/a.jpg"));
    page.tab.shows("#verdict", "It FAILS");

    let (listing, large) = (format!("{many}/files.json"), format!("{many}/certificate.json"));
    assert!(page.check(&[("#listing", &listing), ("#file", &large), ("#files", "many/3.jpg"), keys]).0);
    page.tab.shows("#verdict", "Only 1 of its 401 files");

    let inside = |path: &str| room.path(&few).join(path);
    fs::rename(inside("files/one/a\u{f1}o.txt"), inside("files/one/AN\u{303}O.txt")).unwrap();
    assert!(page.check(&[("#folder", &few), keys]).0);
    assert_eq!(page.tab.text("#verdict.good").trim(), "It holds, if you trust the keys below.");
    ["forged.pdf", "files/.DS_Store"].iter().for_each(|path| fs::write(inside(path), "stray").unwrap());
    assert!(page.check(&[("#folder", &few), keys]).0);
    ["NOT the item's", "forged.pdf", "files/.DS_Store"].iter().for_each(|it| page.tab.shows("#verdict.warn", it));
    fs::write(inside("files/two/A.JPG"), "one/a.jpg").unwrap();
    assert!(page.check(&[("#folder", &few), keys]).1.contains("A.JPG FAILS"));
    page.tab.shows("#verdict", "It FAILS");

    // The field keeps the focus.
    let audit = format!("audit --home edna --story {STORY} --bundle bundle");
    let said = room.run_until(&audit, |ran| ran.err.contains("fingerprint is ")).err;
    page.check(&[("#file", "bundle"), ("#fingerprint", &said.split_once("fingerprint is ").unwrap().1[..64])]);
    page.tab.shows("#words", "The bundle is whole");
    page.tab.eval("document.getElementById('fingerprint').select()");
    page.tab.write(&"0".repeat(64));
    page.tab.shows("#words", "not the bundle that has that fingerprint");
    page.tab.shows("#verdict", "It FAILS");
    page.tab.assert_clean("");
}
