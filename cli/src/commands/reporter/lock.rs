//! `alibi lock`, and how a command gets the key of a locked home.

use std::io::{IsTerminal, stderr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use alibi_base::{BadInput, Home, Identity, files};
use alibi_client::{Reporter, passphrase};
use alibi_newsroom::loan;

use super::HomeArgs;

#[derive(clap::Args)]
pub struct Lock {
    /// Take the passphrase off
    #[arg(long)]
    remove: bool,
    /// A file whose first line is the new passphrase [default: ask]
    #[arg(long, value_name = "FILE", conflicts_with = "remove")]
    new_passphrase_file: Option<PathBuf>,
    #[command(flatten)]
    home: HomeArgs,
}

pub fn run(asked: &Lock) -> anyhow::Result<ExitCode> {
    let home = asked.home.home()?;
    let key = passphrase::is_locked(&home).then(|| asked.home.unlock(&home)).transpose()?;
    let Reporter { home, identity, .. } = Reporter::open_with(home, key)?;
    if asked.remove {
        passphrase::set(&home, &identity, None)?;
        println!("Your home has no passphrase now.");
        return Ok(ExitCode::SUCCESS);
    }
    let (file, option) = (asked.new_passphrase_file.as_deref(), "--new-passphrase-file");
    let new = read(file, "New passphrase: ", option)?;
    if file.is_none() && read(None, "The same again: ", option)? != new {
        return Err(BadInput::new("the two differ, so nothing was changed").into());
    }
    passphrase::set(&home, &identity, Some(&new))?;
    println!("Your home is locked. Without the passphrase, nobody can get back your key, your outbox or your replies.");
    Ok(ExitCode::SUCCESS)
}

impl HomeArgs {
    /// The key of a home that is locked: from her app if she has unlocked that, and else by her passphrase.
    pub(super) fn locked_key(&self, home: &Home) -> Result<Option<Identity>, BadInput> {
        passphrase::is_locked(home).then(|| loan::key_from_app(home).map_or_else(|| self.unlock(home), Ok)).transpose()
    }

    fn unlock(&self, home: &Home) -> Result<Identity, BadInput> {
        let remedy = "--passphrase-file, or unlock your home in `alibi app`";
        passphrase::unlock(home, &read(self.passphrase_file.as_deref(), "Passphrase: ", remedy)?)
    }
}

fn read(file: Option<&Path>, prompt: &str, remedy: &str) -> Result<String, BadInput> {
    match file {
        Some(file) => Ok(files::read_text(file)?.lines().next().unwrap_or_default().to_owned()),
        None if stderr().is_terminal() => rpassword::prompt_password(prompt).map_err(BadInput::new),
        None => Err(BadInput(format!("a passphrase is needed, and there is no terminal to ask at; give {remedy}"))),
    }
}
