//! The editor's web page, in a real browser, on the demo's receipts. It needs `chromium` on the `PATH`.

mod browser;

use std::collections::BTreeSet;
use std::io::BufRead;
use std::path::PathBuf;
use std::process::Command;

use browser::{Browser, Running};
use serde_json::{Value, json};

/// A stall can leave any one round trip Unproved.
const TRIES: usize = 5;
const HOSTILE_STORY: &str = "</script><img src=x onerror=\"window.broken=1\"><!-- &amp; é";

/// Shows each receipt, and gives the pairs of labels on one map whose boxes meet.
const LABELS_THAT_OVERLAP: &str = "[...document.querySelectorAll('tbody tr').keys()].flatMap((row) => {
    const [pen, drawn] = [document.getElementById('map').getContext('2d'), []];
    pen.fillText = (text, x, y) => drawn.push({ text, x, y, width: pen.measureText(text).width });
    [(row + 1) % 2, row].forEach((row) => (drawn.length = 0, document.querySelectorAll('tbody tr')[row].click()));
    delete pen.fillText;
    const meet = (a, b) => a !== b && Math.abs(a.y - b.y) < 16 && 2 * Math.abs(a.x - b.x) < a.width + b.width;
    const anchors = document.getElementById('facts').textContent.split('(landmark)').length;
    return drawn.length !== anchors ? ['not one label for each anchor'] : drawn.filter((a) => drawn.some((b) => meet(a, b)));
})";

impl Browser {
    /// The text of an element, shown or not.
    fn content(&mut self, id: &str) -> String {
        self.eval(&format!("document.getElementById('{id}').textContent")).as_str().unwrap().to_owned()
    }

    /// Picks the option of a filter that shows this text.
    fn pick(&mut self, filter: &str, text: &str) {
        self.eval(&format!(
            "{{ const menu = document.forms[0].{filter};
                menu.value = [...menu.options].find((option) => option.text === {}).value;
                menu.dispatchEvent(new Event('input', {{ bubbles: true }})); }}",
            json!(text)
        ));
    }

    /// Whether the map shows a forbidden region, a reachable area, and a place that is both.
    fn map_shows(&mut self) -> [bool; 3] {
        [[232, 140, 128], [130, 180, 240], [130, 50, 150]].map(|[r, g, b]| {
            let pixels = "document.getElementById('map').getContext('2d').getImageData(0, 0, 900, 520).data";
            self.eval(&format!(
                "{pixels}.some((v, i, all) => i % 4 == 0 && v == {r} && all[i + 1] == {g} && all[i + 2] == {b})"
            )) == true
        })
    }
}

#[test]
fn the_page_shows_each_receipt_loads_nothing_and_keeps_text_as_text() {
    let mut demo = Running::start(Command::new(env!("CARGO_BIN_EXE_alibi")).args(["demo", "--keep"]));
    let mut lines = (&mut demo.out).lines().map(Result::unwrap).inspect(|line| println!("{line}"));
    // A step that met a stall was tried again, under another story.
    let audit = lines.find(|line| line.contains("$ alibi audit")).expect("the demo audits its stories");
    let [straight, around, twice] = [4, 6, 8].map(|word| audit.split_whitespace().nth(word).unwrap());
    let told = lines.find_map(|line| Some(line.strip_prefix("  cd '")?.to_owned()));
    let folder = PathBuf::from(told.expect("the demo says where it is").trim_end_matches('\''));
    let run = |who: &str, arguments: &[&str]| {
        Command::new(folder.join(who)).args(arguments).current_dir(&folder).output().unwrap().status.code()
    };
    let respelled = HOSTILE_STORY.replace(" é", "  e\u{301}");
    for story in [HOSTILE_STORY, &respelled] {
        let hostile = ["send", "Hello", "--service", "echo", "--never", "AU", "--story", story];
        assert!((0..TRIES).any(|_| run("madrid", &hostile) == Some(0)));
    }
    let audit = run("editor", &["audit", "--page", "audit.html", "--export", "all.jsonl"]);
    assert_eq!(audit, Some(1), "the hijacked round trip fails the audit");
    let export = std::fs::read_to_string(folder.join("all.jsonl")).unwrap();
    let receipts = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (proved, unproved): (Vec<_>, Vec<_>) = receipts.partition(|receipt| receipt["verdict"] == "proved");
    let unlucky = BTreeSet::from_iter(unproved.iter().map(|receipt| receipt["reporter"].as_str().unwrap())).len();
    let hijacks = unproved.iter().filter_map(|it| it["story"].as_str().filter(|story| story.starts_with("hijacked")));
    let hijacked = hijacks.max_by_key(|story| (story.len(), *story)).unwrap();
    let hostile =
        proved.iter().filter(|it| [HOSTILE_STORY, &respelled].map(Some).contains(&it["story"].as_str())).count();
    let (proved, unproved) = (proved.len(), unproved.len());
    assert!(proved >= 4 && unproved >= 1, "{export}");

    let url = format!("file://{}", folder.join("audit.html").display());
    let mut browser = Browser::open(&url);
    assert_eq!(browser.content("outcome"), "failed");
    assert_eq!(browser.content("totals"), format!("{proved} Proved, {unproved} Unproved. Reporters: 3."));
    assert!(browser.content("report").contains("The receipts do not show"));

    assert!(browser.content("findings").contains(&format!("Unproved round trips ({unproved})")));
    assert!(browser.content("verdict").contains("Unproved"), "it opens on what failed");

    browser.pick("verdict", "Unproved");
    assert_eq!(browser.content("totals"), format!("0 Proved, {unproved} Unproved. Reporters: {unlucky}."));
    browser.pick("story", hijacked);
    assert!(browser.content("inequality").contains(" km ≥ "));
    // A slow enough detour reaches all of the region that the map has room for.
    assert_eq!(browser.map_shows()[1..], [true; 2]);

    browser.pick("verdict", "Proved");
    for story in [straight, around] {
        browser.pick("story", story);
        assert!(browser.content("inequality").contains(" km < "));
        assert_eq!(browser.map_shows(), [true, true, false], "{story}");
    }
    assert!(browser.content("facts").contains("(landmark)"));
    let stages = browser.content("inequality");
    assert!(stages.starts_with("Stage 1, Reporter to Landmark") && stages.contains("Stage 2, Landmark"), "{stages}");
    browser.pick("story", twice);
    assert!(browser.content("inequality").contains("No country is within reach of both"));

    browser.pick("story", "Any");
    browser.pick("verdict", "Any");
    assert_eq!(browser.eval(LABELS_THAT_OVERLAP), json!([]));
    let all = browser.content("totals");
    for (words, totals) in [("PARÍS", &*all), ("parı\u{301}sa", "0 Proved, 0 Unproved. Reporters: 0."), ("", &all)] {
        browser.fill("[name=text]", words);
        assert_eq!(browser.content("totals"), totals, "{words}");
    }
    browser.pick("story", HOSTILE_STORY);
    assert!(browser.content("totals").starts_with(&format!("{hostile} Proved")), "both spellings are one story");
    assert_eq!(browser.eval("[...document.forms[0].story].filter((it) => it.text.includes('img')).length"), 1);
    browser.eval("[...document.querySelectorAll('tbody tr')].find((row) => row.textContent.includes('é')).click()");
    assert!(browser.content("facts").contains(HOSTILE_STORY));
    assert_eq!(browser.eval("[document.images.length, 'broken' in window]"), json!([0, false]));
    let troubles = ["Runtime.exceptionThrown", "Log.entryAdded"].map(|event| browser.count(event));
    assert_eq!(troubles, [0, 0], "{:#?}", browser.events);
    assert_eq!(browser.fetched(), [url]);
}
