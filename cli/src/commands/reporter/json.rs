//! `--json`: one object on standard output, whatever became of the command.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Map, Value};

/// Nothing listens for a signal only while no payload can have left.
const INTERRUPTED: &str = "nothing was sent: interrupted";
/// How long a reader that has stalled may keep an interrupted command from ending.
const OUTPUT_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args, Clone)]
pub struct Json {
    /// Print one JSON object on standard output, and nothing else there
    #[arg(long = "json")]
    pub wanted: bool,
    #[arg(skip)]
    fields: Arc<Mutex<Map<String, Value>>>,
}

impl Json {
    /// Adds an object's fields, or replaces them.
    pub fn note(&self, fields: Value) {
        self.fields.lock().extend(fields.as_object().expect("fields come in an object").clone());
    }

    pub fn get(&self, name: &str) -> Option<Value> {
        self.fields.lock().get(name).cloned()
    }

    pub fn says(&self, name: &str, word: impl Into<Value>) -> bool {
        self.fields.lock().get(name).is_some_and(|value| *value == word.into())
    }

    /// Runs the command, and prints what it noted, with its outcome or its interruption.
    pub fn around(&self, command: impl FnOnce() -> anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
        let json = self.clone();
        crate::signals::end_after(OUTPUT_PATIENCE, move || {
            // The lock keeps the command from telling another outcome.
            let mut fields = json.fields.lock();
            if !fields.contains_key("ok") {
                fields.entry("delivery").and_modify(|delivery| *delivery = "not_sent".into());
                json.print(&mut fields, false, Some(INTERRUPTED.to_owned()));
                eprintln!("alibi: {INTERRUPTED}");
                std::process::exit(1);
            }
        })?;
        let outcome = command();
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        self.print(&mut self.fields.lock(), matches!(outcome, Ok(ExitCode::SUCCESS)), error);
        outcome
    }

    fn print(&self, fields: &mut Map<String, Value>, ok: bool, error: Option<String>) {
        fields.extend([("ok".to_owned(), ok.into()), ("error".to_owned(), error.into())]);
        if self.wanted {
            println!("{}", escaped(&Value::Object(fields.clone())));
        }
    }
}

/// JSON lets the controls from U+007F to U+009F stand in a string, and a terminal obeys them.
fn escaped(value: &Value) -> String {
    value.to_string().chars().fold(String::new(), |mut text, letter| {
        match letter.is_control() {
            true => text += &format!("\\u{:04x}", u32::from(letter)),
            false => text.push(letter),
        }
        text
    })
}
