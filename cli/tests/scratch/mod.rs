//! A test's folder, which shows the end of every log in it if the test fails.

use std::fs;
use std::path::Path;

const LAST_LINES: usize = 40;

pub struct Scratch(tempfile::TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            show_logs(self.path());
        }
    }
}

fn show_logs(folder: &Path) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            show_logs(&path);
        } else if let (true, Ok(text)) = (path.extension() == Some("log".as_ref()), fs::read_to_string(&path)) {
            let lines: Vec<_> = text.lines().collect();
            eprintln!("--- {} ---\n{}", path.display(), lines[lines.len().saturating_sub(LAST_LINES)..].join("\n"));
        }
    }
}
