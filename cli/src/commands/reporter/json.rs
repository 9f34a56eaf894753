//! `--json`: one object on standard output, whatever became of the command.

use std::cell::RefCell;
use std::process::ExitCode;

use serde_json::{Map, Value};

#[derive(clap::Args)]
pub struct Json {
    /// Print one JSON object on standard output, and nothing else there
    #[arg(long = "json")]
    pub wanted: bool,
    #[arg(skip)]
    fields: RefCell<Map<String, Value>>,
}

impl Json {
    /// Adds an object's fields, or replaces them.
    pub fn note(&self, fields: Value) {
        self.fields.borrow_mut().extend(fields.as_object().expect("fields come in an object").clone());
    }

    /// Prints what was noted, with the outcome, which it passes on.
    pub fn finish(&self, outcome: anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
        if self.wanted {
            let mut object = Value::Object(self.fields.take());
            object["ok"] = matches!(outcome, Ok(ExitCode::SUCCESS)).into();
            object["error"] = outcome.as_ref().err().map(|error| format!("{error:#}")).into();
            println!("{object}");
        }
        outcome
    }
}
