//! `alibi verify` on exports and bundles that someone has changed.

use alibi_base::Hash;
use alibi_proof::Alliance;
use alibi_records::receipts::{Line, Permit, Verified, Verifier};
use alibi_verify::{Bundle, Question, Tally, Trust, verify_file};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::*;

/// Every value that differs from this one in one field, however deep: changed, added or removed.
fn mutations(value: &Value) -> Vec<Value> {
    let mut all = match value {
        Value::Null => vec![json!(0), json!(""), json!("too_slow"), json!({"lat": 0, "lon": 0, "radius_m": 0})],
        Value::Bool(flag) => vec![json!(!flag)],
        Value::Number(number) => match (number.as_u64(), number.as_f64().unwrap()) {
            (Some(whole), _) => vec![json!(whole + 1), json!(whole as i64 - 1), json!(whole + (1 << 32))],
            (None, real) => vec![json!(real.next_up()), json!(real + 1.0)],
        },
        Value::String(text) => {
            let replaced = text.char_indices().map(|(at, old)| {
                format!("{}{}{}", &text[..at], if old == 'B' { 'C' } else { 'B' }, &text[at + old.len_utf8()..])
            });
            let whole =
                ["proved", "unproved", "lost_cell", "", &format!("{text}\n"), &text.to_uppercase()].map(Value::from);
            replaced.map(Value::from).chain(whole).collect()
        }
        Value::Array(items) => {
            let mut all = vec![json!([items.as_slice(), &[items.first().cloned().unwrap_or(json!("US"))]].concat())];
            all.push(items.iter().rev().cloned().collect());
            for (at, item) in items.iter().enumerate() {
                let with = |new: &[Value]| json!([&items[..at], new, &items[at + 1..]].concat());
                all.extend(mutations(item).into_iter().map(|new| with(&[new])).chain([with(&[])]));
            }
            all
        }
        Value::Object(fields) => {
            let mut all = vec![value.clone()];
            all[0]["extra"] = json!(null);
            for (name, field) in fields {
                let others = || fields.clone().into_iter().filter(|(other, _)| other != name);
                all.push(others().collect());
                all.extend(mutations(field).into_iter().map(|new| others().chain([(name.clone(), new)]).collect()));
            }
            all
        }
    };
    all.push(Value::Null);
    all.retain(|changed| changed != value);
    all
}

/// Saves a story with every kind of field, and writes `all.jsonl` and `all.bundle`.
async fn exported() -> Newsroom {
    let mut room = Newsroom::start().await;
    // Never-twice needs a last stage that stays out of the first one's country.
    let (_, orleans) = room.rig.add_anchors(&[(None, point("47.90,1.91"))]).await.unwrap().remove(0);
    room.landmarks.push(orleans);
    room.snapshot = room.rig.directory.view().snapshot().unwrap();
    let alliances = vec![Alliance { name: "two".into(), members: never(&["NO", "SE"]).never }];
    let areas = vec![Disc::new(point("41.9,12.5"), 20_000)];
    let mut both = room.reporter("story", Policy { never_twice: true, alliances, areas, ..never(&["BY", "RU"]) }).await;
    room.save(&both.run(room.snapshot, [true, false])).await;
    room.save(&both.close()).await;
    let mut twice = room.reporter("story", Policy::new([], true)).await;
    room.save(&twice.run(room.snapshot, [false])).await;
    room.alibi("audit --home editor --export all.jsonl --bundle all.bundle", 1);
    room
}

impl Newsroom {
    pub fn file(&self, name: &str) -> String {
        std::fs::read_to_string(self.rig.path().join(name)).unwrap()
    }

    #[track_caller]
    pub fn verify(&self, text: &str, code: i32) -> String {
        std::fs::write(self.rig.path().join("copy"), text).unwrap();
        self.alibi("verify copy --network editor/network.toml", code)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changing_adding_or_removing_any_field_fails() {
    let room = exported().await;
    let (bundle, verifier) = (room.file("all.bundle"), Verifier::new(room.rig.network.clone()));
    let holds = |text: &str| Line::parse(text).is_ok_and(|line| verifier.verify(&[line])[0].is_ok());
    let lines: Vec<&str> = bundle.lines().filter(|line| holds(line)).collect();
    assert_eq!(lines.len(), 4, "three receipts and a closing");
    for line in &lines {
        let original: Value = serde_json::from_str(line).unwrap();
        assert!(holds(&original.to_string()), "the order of fields means nothing");
        let changed = mutations(&original);
        assert!(changed.len() > 800);
        changed.iter().for_each(|changed| assert!(!holds(&changed.to_string()), "{changed}\nwas\n{original}"));
    }

    let export = room.file("all.jsonl");
    assert_says(&room.verify(&format!("\u{feff}{}\r\n", export.replace('\n', "\r\n")), 0), "1 Proved, 2 Unproved");
    assert_says(&room.verify(&export.replace("\"unproved\"", "\"proved\""), 1), "line 2 fails: its field `verdict`");
    room.verify(&export.replacen('{', "{\"verdict\":\"unproved\",", 1), 1);
    for not_receipts in ["", "\n", "[1]", "words", &export[..100], &"x".repeat(17 << 20)] {
        room.verify(not_receipts, 2);
    }
    let other = alibi_records::Network { log_keys: vec![room.editor.public()], ..room.rig.network.clone() };
    assert_eq!(verify_file(export.as_bytes(), Trust::Network(other)).unwrap().failed, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bundle_verifies_with_the_network_gone_and_only_if_it_is_whole() {
    let mut room = exported().await;
    room.save_session(room.reporter("good", never(&["RU"])).await, 2).await;
    let printed = room.alibi("audit --home editor --story good --never RU --bundle good.bundle", 0);
    room.rig.logs.clear();

    let fingerprint = printed.split("fingerprint is ").nth(1).unwrap().trim();
    assert_says(&room.alibi(&format!("verify good.bundle --fingerprint {fingerprint}"), 0), "do not show");
    room.alibi(&format!("verify good.bundle --fingerprint {}", "0".repeat(64)), 1);
    room.alibi("verify good.bundle", 2);
    assert_says(&room.verify(&room.file("all.bundle"), 1), "Unproved round trips (2)");

    let good = room.file("good.bundle");
    room.verify(&good.replace('\n', "\r\n"), 0);
    room.verify(&good.replace("\"never\":[\"RU\"]", "\"never\":[\"RU\",\"US\"]"), 1);
    room.verify(&good.replacen("\"bundle\":2", "\"bundle\":3", 1), 1);
    let lines: Vec<&str> = good.lines().collect();
    for gone in 0..lines.len() {
        room.verify(&[&lines[..gone], &lines[gone + 1..]].concat().join("\n"), 1);
    }
    room.verify(&format!("{good}{}", lines[1]), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_bundle_is_a_twentieth_of_its_export_and_holds_only_with_every_pack_unchanged() {
    let room = Newsroom::start().await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    room.save(&reporter.open()).await;
    for _ in 0..80 {
        room.save(&reporter.run(room.snapshot, [true; 64])).await;
    }
    room.save(&reporter.close()).await;
    room.alibi("audit --home editor --export all.jsonl --bundle all.bundle", 0);
    let bundle = room.file("all.bundle");
    assert!(20 * bundle.len() < room.file("all.jsonl").len(), "{}", bundle.len());
    assert_says(&room.verify(&bundle, 0), "5120 Proved, 0 Unproved.\nThe bundle is whole");

    let lines: Vec<Value> = bundle.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines[0]["bundle"] == 3 && lines[1]["opens"].is_string() && lines[2]["count"] == 5120);
    let pack = lines[4]["brotli"].as_str().unwrap();
    let (line, (front, back)) = (format!("{}\n", lines[4]), pack.split_at(pack.len() / 2));
    let changed = format!("{front}{}{}", if back.starts_with('B') { 'C' } else { 'B' }, &back[1..]);
    for instead in [String::new(), line.repeat(2), line.replace(pack, &changed), line.replace(pack, front)] {
        room.verify(&bundle.replace(&line, &instead), 1);
    }
    assert_says(&room.verify(&line, 1), "it is not a receipt");
}

impl Newsroom {
    /// A bundle with only those of another's lines that are of this session, and a report to match.
    fn cut_down(&self, bundle: &str, session: &str, permit: Permit, sealer: &Identity) -> String {
        let (network, question) = (&self.rig.network, Question::default());
        let mut forged = Bundle::begin(Vec::new(), network, &question, permit);
        let (mut tally, verifier) = (Tally::new(question), Verifier::new(network.clone()));
        for (text, line) in bundle.lines().filter_map(|text| Some((text, Line::parse(text).ok()?))) {
            let Verified { circuit, record, receipt, .. } = verifier.verify(&[line]).remove(0).unwrap();
            if circuit.session().to_string() == session {
                forged.add(text.into(), receipt.is_some(), circuit.context().borders).unwrap();
                match receipt {
                    Some((claim, verdict)) => tally.receipt(&circuit, record.day, &claim, verdict, None),
                    None => tally.opening_or_closing(&circuit, &record.run.body),
                };
            }
        }
        String::from_utf8(forged.seal(&tally.report(), sealer).unwrap().0).unwrap()
    }
}

/// Seals these lines anew, as anyone can.
fn resealed(lines: &[String], sealer: &Identity) -> String {
    let chain = lines.iter().fold(Hash::ZERO, |chain, line| Hash::of_parts(&[&chain.0, line.as_bytes()]));
    let seal = json!({"sealed_by": sealer.public(), "signature": sealer.sign("alibi bundle 1", &chain.0)});
    format!("{}\n{seal}\n", lines.join("\n"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bundle_with_a_failing_session_left_out_is_not_the_editors_and_has_another_fingerprint() {
    let room = exported().await;
    let good = room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    let printed = room.alibi("audit --home editor --bundle all.bundle", 1);
    let by_fingerprint =
        format!("verify copy --fingerprint {}", printed.split("fingerprint is ").nth(1).unwrap().trim());
    let (bundle, session) = (room.file("all.bundle"), good.context().session.id().to_string());
    let header: Value = serde_json::from_str(bundle.lines().next().unwrap()).unwrap();
    let permit: Permit = serde_json::from_value(header["permit"].clone()).unwrap();

    let forger = Identity::generate();
    let own = Permit::sign(forger.public(), &Filter::default(), permit.day, permit.checkpoints.clone(), &forger);
    for (permit, words) in [(permit.clone(), "not sealed by the editor"), (own, "did not give an editor")] {
        assert_says(&room.verify(&room.cut_down(&bundle, &session, permit, &forger), 1), words);
        room.alibi(&by_fingerprint, 1);
    }
    // Only the editor herself can, and not under the fingerprint that she gave out.
    let hers = room.cut_down(&bundle, &session, permit, &room.editor);
    assert_says(&room.verify(&hers, 0), "an editor of this network");
    assert_says(&room.alibi(&by_fingerprint, 1), "not the bundle that has that fingerprint");

    // It cannot pass for a bundle from before there were permits, with its openings or without.
    let mut lines: Vec<String> = hers.lines().map(String::from).collect();
    lines.pop();
    lines[0] = json!({"bundle": 1, "network": header["network"], "scope": header["scope"], "policy": null}).to_string();
    for _ in ["with", "without"] {
        assert_says(&room.verify(&resealed(&lines, &forger), 1), "newer than any bundle of the first format");
        lines.retain(|line| !line.starts_with("{\"opens\""));
    }

    room.rig.home("reporter", &good.identity).unwrap();
    assert_says(&room.alibi("audit --home reporter --bundle own.bundle", 2), "only an editor");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_files_never_crash_the_verifier_or_pass_for_something_else() {
    let room = exported().await;
    let (export, mut rng) = (room.file("all.jsonl"), StdRng::seed_from_u64(1));
    let values = |text: &[u8]| serde_json::Deserializer::from_slice(text).into_iter().flatten().collect::<Vec<Value>>();
    let genuine = values(export.as_bytes());
    for _ in 0..1500 {
        let mut bytes = export.clone().into_bytes();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len() - 40);
            match rng.random_range(0..3) {
                0 => bytes[at] = rng.random(),
                1 => drop(bytes.drain(at..at + rng.random_range(1..40))),
                _ => bytes.copy_within(at..at + 20, rng.random_range(0..at + 1)),
            }
        }
        let checked = verify_file(bytes.as_slice(), Trust::Network(room.rig.network.clone()));
        if checked.is_ok_and(|checked| checked.passed()) {
            assert_eq!(values(&bytes), genuine);
        }
    }
}
