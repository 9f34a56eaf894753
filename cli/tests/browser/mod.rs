//! A real browser for the tests of pages. It needs `chromium` on the `PATH`.
#![allow(dead_code, reason = "each test program uses a part")]

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Only a page that will never get there takes this long.
const PATIENCE: Duration = Duration::from_secs(180);

/// A process that is asked to stop when the test ends.
pub struct Running {
    pub child: Child,
    pub out: BufReader<ChildStdout>,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { out: BufReader::new(child.stdout.take().unwrap()), child }
    }

    /// The next address of a page that it prints.
    pub fn url(&mut self) -> String {
        let address = |line: String| line.split_whitespace().find(|word| word.starts_with("http://")).map(String::from);
        (&mut self.out).lines().find_map(|line| address(line.unwrap())).expect("it prints its page's address")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.child.try_wait().unwrap().is_none() {
            for signal in [Signal::CONT, Signal::TERM] {
                kill_process(Pid::from_child(&self.child), signal).unwrap();
            }
            self.child.wait().unwrap();
        }
    }
}

/// One tab, driven over Chromium's debugging pipe. Whatever takes a CSS selector waits until it is shown.
pub struct Browser {
    process: Running,
    session: Option<Value>,
    pub events: Vec<Value>,
    profile: TempDir,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        Self::open_by(Command::new("sh"), url)
    }

    /// One that files' modes hold back, even if the test runs as root.
    pub fn open_unprivileged(url: &str) -> Self {
        let mut command = Command::new("setpriv");
        command.args(geteuid().is_root().then_some("--bounding-set=-dac_override,-dac_read_search")).arg("sh");
        Self::open_by(command, url)
    }

    /// The `command` runs a shell.
    fn open_by(mut command: Command, url: &str) -> Self {
        let profile = tempfile::tempdir().unwrap();
        command.args(["-c", "exec chromium \"$@\" 3<&0 4>&1 >/dev/null 2>&1", "sh", "--remote-debugging-pipe"]);
        command.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"]);
        command.args(["--disable-background-networking", "--disable-component-update"]);
        command.arg(format!("--user-data-dir={}", profile.path().display()));
        command.args(geteuid().is_root().then_some("--no-sandbox"));
        let mut browser = Self { process: Running::start(&mut command), session: None, events: Vec::new(), profile };
        let target = browser.call("Target.createTarget", json!({"url": "about:blank"}))["targetId"].take();
        let mut attached = browser.call("Target.attachToTarget", json!({"targetId": target, "flatten": true}));
        browser.session = Some(attached["sessionId"].take());
        for domain in ["Page", "Network", "Runtime", "Log"] {
            browser.call(&format!("{domain}.enable"), json!({}));
        }
        browser.go(url);
        browser
    }

    /// Loads a page, and forgets the events of the last.
    pub fn go(&mut self, url: &str) {
        self.events.clear();
        self.call("Page.navigate", json!({"url": url}));
        self.await_page();
    }

    /// A browser may then fill a form in again.
    pub fn reload(&mut self) {
        self.call("Page.reload", json!({}));
        self.await_page();
    }

    /// Clicks something that leads to a new page, and waits for that.
    pub fn click_and_load(&mut self, selector: &str) {
        self.click(selector);
        self.await_page();
    }

    /// Waits until the tab has come to an address that starts so.
    pub fn await_address(&mut self, start: &str) {
        let began = Instant::now();
        while !self.call("Target.getTargetInfo", json!({}))["targetInfo"]["url"].as_str().unwrap().starts_with(start) {
            assert!(began.elapsed() < PATIENCE, "never at {start}, but in {}", self.eval("document.body.innerText"));
            std::thread::sleep(Duration::from_millis(30));
        }
    }

    fn await_page(&mut self) {
        self.event(|event| {
            event["method"] == "Page.frameNavigated" && event["params"]["frame"]["url"] != "about:blank"
        });
        self.until("document.readyState === 'complete'");
    }

    fn next(&mut self) -> Value {
        let mut message = Vec::new();
        self.process.out.read_until(0, &mut message).unwrap();
        serde_json::from_slice(message.strip_suffix(&[0]).expect("chromium is installed, and runs")).unwrap()
    }

    /// Waits for an event, and takes it.
    fn event(&mut self, wanted: impl Fn(&Value) -> bool) -> Value {
        loop {
            if let Some(index) = self.events.iter().position(&wanted) {
                return self.events.remove(index);
            }
            let event = self.next();
            self.events.push(event);
        }
    }

    pub fn call(&mut self, method: &str, params: Value) -> Value {
        let mut request = json!({"id": 1, "method": method, "params": params});
        if let Some(session) = &self.session {
            request["sessionId"] = session.clone();
        }
        self.process.child.stdin.as_ref().unwrap().write_all(format!("{request}\0").as_bytes()).unwrap();
        let mut answer = self.event(|answer| answer["id"] == 1);
        assert!(answer["error"].is_null(), "{method}: {answer}");
        answer["result"].take()
    }

    pub fn count(&self, event: &str) -> usize {
        self.events.iter().filter(|seen| seen["method"] == event).count()
    }

    pub fn eval(&mut self, script: &str) -> Value {
        let how = json!({"expression": script, "returnByValue": true, "awaitPromise": true, "userGesture": true});
        let mut answer = self.call("Runtime.evaluate", how);
        assert!(answer["exceptionDetails"].is_null(), "{script}: {answer}");
        answer["result"]["value"].take()
    }

    /// Waits until a script gives something other than `false`, `null` or `undefined`.
    pub fn until(&mut self, script: &str) -> Value {
        let began = Instant::now();
        loop {
            match self.eval(script) {
                Value::Null | Value::Bool(false) => std::thread::sleep(Duration::from_millis(30)),
                value => return value,
            }
            assert!(began.elapsed() < PATIENCE, "never {script}, in {}", self.eval("document.body.innerText"));
        }
    }

    /// Waits until `script` gives something for `it`, the first element of a selector that is shown and enabled.
    fn with(&mut self, selector: &str, script: &str) -> Value {
        let all = format!("[...document.querySelectorAll({})]", json!(selector));
        self.until(&format!("{{ const it = {all}.find((e) => e.checkVisibility() && !e.disabled); it && ({script}) }}"))
    }

    pub fn text(&mut self, selector: &str) -> String {
        self.with(selector, "it.textContent").as_str().unwrap().to_owned()
    }

    pub fn shows(&mut self, selector: &str, text: &str) {
        self.with(selector, &format!("it.textContent.includes({})", json!(text)));
    }

    pub fn click(&mut self, selector: &str) {
        self.with(selector, "it.dispatchEvent(new MouseEvent('click', { bubbles: true, cancelable: true })), true");
    }

    /// Two real clicks at one spot. The second comes once this script gives something, and meets whatever is there by then.
    pub fn double_click(&mut self, selector: &str, between: &str) {
        let place = self.with(selector, "it.scrollIntoView({ block: 'center' }), it.getBoundingClientRect().toJSON()");
        let [x, y] = [("x", "width"), ("y", "height")]
            .map(|(start, size)| place[start].as_f64().unwrap() + place[size].as_f64().unwrap() / 2.0);
        for count in [1, 2] {
            for step in ["mousePressed", "mouseReleased"] {
                let event = json!({"type": step, "x": x, "y": y, "button": "left", "clickCount": count});
                self.call("Input.dispatchMouseEvent", event);
            }
            (count == 1).then(|| self.until(between));
        }
    }

    /// From now on, a call to a route with one of these endings reaches the program, but its answer is lost.
    pub fn lose_answers(&mut self, endings: &[&str]) {
        self.eval(&format!(
            "window.lost = {}, window.sound ??= window.fetch, window.fetch = (route, how) => sound(route, how)
                .then((answer) => (lost.some((it) => route.endsWith(it)) ? Promise.reject(new TypeError('lost')) : answer)), 0",
            json!(endings)
        ));
    }

    pub fn fill(&mut self, selector: &str, text: &str) {
        let tell = "['input', 'change'].map((kind) => it.dispatchEvent(new Event(kind, { bubbles: true })))";
        self.with(selector, &format!("it.value = {}, {tell}", json!(text)));
    }

    /// Presses and releases real keys, which are parted by spaces. One such as `Ctrl+Enter` has that held.
    pub fn press(&mut self, keys: &str) {
        for key in keys.split(' ') {
            let (key, modifiers) = key.strip_prefix("Ctrl+").map_or((key, 0), |key| (key, 2));
            let (code, text) = match key {
                "Enter" => (13, "\r"),
                "Tab" => (9, ""),
                "Escape" => (27, ""),
                "ArrowDown" => (40, ""),
                _ => (0, if key.chars().count() == 1 { key } else { "" }),
            };
            for (step, text) in [("keyDown", text), ("keyUp", "")] {
                let event = json!({"type": step, "key": key, "text": text, "windowsVirtualKeyCode": code, "modifiers": modifiers});
                self.call("Input.dispatchKeyEvent", event);
            }
        }
    }

    /// Types into whatever has the focus.
    pub fn write(&mut self, text: &str) {
        self.call("Input.insertText", json!({ "text": text }));
    }

    pub fn resize(&mut self, width: u32, height: u32) {
        let window = json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", window);
    }

    /// Nothing that is shown reaches past the window's sides.
    pub fn assert_fits(&mut self) {
        let jutting = "[...document.querySelectorAll('body *:not(svg *)')].filter((it) => it.checkVisibility())
            .filter((it) => it.getBoundingClientRect().right > innerWidth || it.getBoundingClientRect().left < 0)
            .map((it) => it.outerHTML.slice(0, 80))";
        assert_eq!(self.eval(jutting), json!([]));
    }

    /// Has a file chooser take a file with this name and text.
    pub fn choose(&mut self, selector: &str, name: &str, text: &str) {
        let [selector, name, text] = [selector, name, text].map(|it| json!(it));
        self.eval(&format!(
            "{{ const [it, picked] = [document.querySelector({selector}), new DataTransfer()];
            picked.items.add(new File([{text}], {name})); it.files = picked.files; it.dispatchEvent(new Event('change')) }}"
        ));
    }

    /// The same with a file on the disk.
    pub fn pick_file(&mut self, selector: &str, path: &Path) {
        let find = json!({"expression": format!("document.querySelector({})", json!(selector))});
        let input = self.call("Runtime.evaluate", find)["result"]["objectId"].take();
        self.call("DOM.setFileInputFiles", json!({"files": [path], "objectId": input}));
    }

    /// Drags files and folders from the desktop, and lets go of them over an element.
    pub fn drop_on(&mut self, selector: &str, paths: &[&Path]) {
        let corner = self.with(selector, "it.scrollIntoView(), it.getBoundingClientRect().toJSON()");
        let [x, y] = ["x", "y"].map(|axis| corner[axis].as_f64().unwrap() + 10.0);
        for step in ["dragEnter", "dragOver", "drop"] {
            let data = json!({"items": [], "files": paths, "dragOperationsMask": 1});
            self.call("Input.dispatchDragEvent", json!({"type": step, "x": x, "y": y, "data": data}));
        }
    }

    /// Clicks a link, and gives the name that the browser would save it under, and where its bytes are.
    pub fn download(&mut self, selector: &str) -> (String, PathBuf) {
        let folder = self.profile.path().join("saved");
        let how = json!({"behavior": "allowAndName", "downloadPath": folder, "eventsEnabled": true});
        self.call("Browser.setDownloadBehavior", how);
        self.click(selector);
        let begun = self.event(|event| event["method"] == "Browser.downloadWillBegin")["params"].take();
        let ended = self.event(|event| {
            let (method, told) = (&event["method"], &event["params"]);
            method == "Browser.downloadProgress" && told["guid"] == begun["guid"] && told["state"] != "inProgress"
        });
        assert_eq!(ended["params"]["state"], "completed");
        (begun["suggestedFilename"].as_str().unwrap().to_owned(), folder.join(begun["guid"].as_str().unwrap()))
    }

    /// Saves a PNG of the page in a window of this size.
    pub fn screenshot(&mut self, path: &Path, width: u32, height: u32) {
        self.resize(width, height);
        let picture = self.call("Page.captureScreenshot", json!({}));
        std::fs::write(path, BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap()).unwrap();
    }

    /// Every address that the page asked for. The browser's own controls take their icons from `data:` addresses.
    pub fn fetched(&self) -> Vec<&str> {
        let fetched = self.events.iter().filter_map(|event| event["params"]["request"]["url"].as_str());
        fetched.filter(|url| !url.starts_with("data:")).collect()
    }

    /// No script failed, nothing broke the page's policy, and all that it fetched lies below `url`.
    pub fn assert_clean(&self, url: &str) {
        let troubles = self.events.iter().filter(|event| {
            event["method"] == "Runtime.exceptionThrown" || event["params"]["entry"]["source"] == "security"
        });
        assert_eq!(Vec::from_iter(troubles), Vec::<&Value>::new());
        assert_eq!(self.fetched().into_iter().find(|fetched| !fetched.starts_with(url)), None);
    }
}
