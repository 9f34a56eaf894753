//! A home has one app. A second would go on sending, and giving out her key, after she had locked or quit the first.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};

use alibi_base::{Home, system};

/// Holds the page's address, for her alone.
const FILE: &str = "app.lock";

/// The right to be a home's app, until it is dropped.
pub struct Seat(File);

/// Another app has the seat.
pub struct Taken {
    /// Its page's address, once that is written.
    pub url: Option<String>,
}

impl Seat {
    pub fn take(home: &Home) -> io::Result<Result<Self, Taken>> {
        alibi_parcel::make_folder(home.path())?;
        let path = home.path().join(FILE);
        let file = system::open_private(File::options().write(true).create(true), &path)?;
        match system::try_lock_readable(&file) {
            Ok(()) => file.set_len(0).map(|()| Ok(Self(file))),
            Err(TryLockError::WouldBlock) => {
                Ok(Err(Taken { url: fs::read_to_string(path)?.strip_suffix('\n').map(String::from) }))
            }
            Err(TryLockError::Error(why)) => Err(why),
        }
    }

    /// A full disk must not keep her from the page, where she can remove items. So this may fail unseen.
    pub fn note(&mut self, url: &str) {
        // A copied home may have lost its files' modes, and some file systems keep none.
        if system::is_private(&self.0) {
            writeln!(self.0, "{url}").ok();
        }
    }
}
