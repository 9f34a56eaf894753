//! The editor's web page, in a real browser, on the demo's receipts. It needs `chromium` on the `PATH`.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::{Value, json};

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

/// A process that is asked to stop when the test ends.
struct Running {
    child: Child,
    out: BufReader<ChildStdout>,
}

impl Running {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { out: BufReader::new(child.stdout.take().unwrap()), child }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
        self.child.wait().unwrap();
    }
}

/// One tab, driven over Chromium's debugging pipe.
struct Browser {
    process: Running,
    session: Option<Value>,
    events: Vec<Value>,
}

impl Browser {
    fn open(page: &Path, profile: &Path) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", "exec chromium \"$@\" 3<&0 4>&1 >/dev/null 2>&1", "sh", "--remote-debugging-pipe"]);
        command.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
        command.args(["--disable-background-networking", "--disable-component-update"]);
        command.arg(format!("--user-data-dir={}", profile.display()));
        command.args(geteuid().is_root().then_some("--no-sandbox"));
        let mut browser = Self { process: Running::start(&mut command), session: None, events: Vec::new() };
        let target = browser.call("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({"targetId": target, "flatten": true}));
        browser.session = Some(attached["sessionId"].take());
        for domain in ["Page", "Network", "Runtime", "Log"] {
            browser.call(&format!("{domain}.enable"), json!({}));
        }
        browser.events.clear();
        browser.call("Page.navigate", json!({"url": format!("file://{}", page.display())}));
        while browser.count("Page.loadEventFired") == 0 {
            let event = browser.next();
            browser.events.push(event);
        }
        browser
    }

    fn next(&mut self) -> Value {
        let mut message = Vec::new();
        self.process.out.read_until(0, &mut message).unwrap();
        serde_json::from_slice(message.strip_suffix(&[0]).expect("chromium is installed, and runs")).unwrap()
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut request = json!({"id": 1, "method": method, "params": params});
        if let Some(session) = &self.session {
            request["sessionId"] = session.clone();
        }
        write!(self.process.child.stdin.as_ref().unwrap(), "{request}\0").unwrap();
        loop {
            match self.next() {
                mut answer if answer["id"] == 1 => return answer["result"].take(),
                event => self.events.push(event),
            }
        }
    }

    fn count(&self, event: &str) -> usize {
        self.events.iter().filter(|seen| seen["method"] == event).count()
    }

    fn eval(&mut self, script: &str) -> Value {
        let mut answer = self.call("Runtime.evaluate", json!({"expression": script, "returnByValue": true}));
        assert!(answer["exceptionDetails"].is_null(), "{answer}");
        answer["result"]["value"].take()
    }

    fn text(&mut self, id: &str) -> String {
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
    let told = (&mut demo.out).lines().find_map(|line| Some(line.unwrap().strip_prefix("  cd '")?.to_owned()));
    let folder = PathBuf::from(told.expect("the demo says where it is").trim_end_matches('\''));
    let run = |who: &str, arguments: &[&str]| {
        Command::new(folder.join(who)).args(arguments).current_dir(&folder).output().unwrap().status.code()
    };
    assert_eq!(
        run("madrid", &["send", "Hello", "--service", "echo", "--never", "AU", "--story", HOSTILE_STORY]),
        Some(0)
    );
    assert_eq!(run("editor", &["audit", "--page", "audit.html"]), Some(1), "the hijacked round trip fails the audit");

    let profile = tempfile::tempdir().unwrap();
    let mut browser = Browser::open(&folder.join("audit.html"), profile.path());
    assert_eq!(browser.text("outcome"), "failed");
    assert_eq!(browser.text("totals"), "4 Proved, 1 Unproved. Reporters: 3.");
    assert!(browser.text("report").contains("The receipts do not show"));

    assert!(browser.text("findings").contains("Unproved round trips (1)"));
    assert!(browser.text("verdict").contains("Unproved"), "it opens on what failed");

    browser.pick("verdict", "Unproved");
    assert_eq!(browser.text("totals"), "0 Proved, 1 Unproved. Reporters: 1.");
    assert!(browser.text("inequality").contains(" km ≥ "));
    // A slow enough detour reaches all of the region that the map has room for.
    assert_eq!(browser.map_shows()[1..], [true; 2]);

    browser.pick("verdict", "Proved");
    for story in ["straight", "around"] {
        browser.pick("story", story);
        assert!(browser.text("inequality").contains(" km < "));
        assert_eq!(browser.map_shows(), [true, true, false], "{story}");
    }
    assert!(browser.text("facts").contains("(landmark)"));
    let stages = browser.text("inequality");
    assert!(stages.starts_with("Stage 1, Reporter to Landmark") && stages.contains("Stage 2, Landmark"), "{stages}");
    browser.pick("story", "twice");
    assert!(browser.text("inequality").contains("No country is within reach of both"));

    browser.pick("story", "Any");
    browser.pick("verdict", "Any");
    assert_eq!(browser.eval(LABELS_THAT_OVERLAP), json!([]));
    browser.eval("[...document.querySelectorAll('tbody tr')].find((row) => row.textContent.includes('img')).click()");
    assert!(browser.text("facts").contains(HOSTILE_STORY));
    assert_eq!(browser.eval("[document.images.length, 'broken' in window]"), json!([0, false]));
    let troubles = ["Runtime.exceptionThrown", "Log.entryAdded"].map(|event| browser.count(event));
    assert_eq!(troubles, [0, 0], "{:#?}", browser.events);
    // The browser's own date picker fetches its icon from a `data:` address.
    let fetched = browser.events.iter().filter_map(|event| event["params"]["request"]["url"].as_str());
    let fetched: Vec<&str> = fetched.filter(|url| !url.starts_with("data:")).collect();
    assert_eq!(fetched, [format!("file://{}", folder.join("audit.html").display())]);
}
