//! What a failed call shows.
//!
//! An object is *present* only if its content checks. It is *absent* only if the store says so and also gives back its
//! own mark, since a disk that is not mounted says so too. All else is *unknown*, and decides nothing.

use std::io::{self, ErrorKind};

use alibi_base::system::is_bad_sector;
#[cfg(unix)]
use rustix::io::Errno;

use crate::answers::Foreign;

/// Why an object could not be read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The store says that nothing is there.
    Absent,
    /// It lies on a bad sector, or its bytes do not check.
    Damaged,
    /// The store was reached and did not give it, as it may do for a moment or for good.
    Refused,
    /// The store was not heard: it is silent or out of reach, something else has answered, or this host ran short.
    Unheard,
}

impl Failure {
    /// The innermost cause that tells anything decides.
    pub fn of(error: &io::Error) -> Self {
        let within = error.get_ref().and_then(|cause| cause.downcast_ref::<io::Error>());
        match (within, error.kind()) {
            (Some(cause), _) => Self::of(cause),
            (_, ErrorKind::NotFound | ErrorKind::NotADirectory) => Self::Absent,
            (_, ErrorKind::InvalidData) => Self::Damaged,
            (_, ErrorKind::TimedOut | ErrorKind::NotConnected | ErrorKind::OutOfMemory) => Self::Unheard,
            (_, ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::StaleNetworkFileHandle) => Self::Unheard,
            _ if is_bad_sector(error) => Self::Damaged,
            #[cfg(unix)]
            _ if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) => Self::Unheard,
            _ => Self::Refused,
        }
    }

    /// Whether the copy is gone, provided that the store is itself. One that refuses may well have it.
    pub fn shows_a_loss(self) -> bool {
        matches!(self, Self::Absent | Self::Damaged)
    }
}

/// A library's error, with a kind that [`Failure::of`] reads. It has each cause once: the library's own words leave out
/// the deepest, such as a certificate's fault.
pub(crate) fn plainly(error: &anyhow::Error) -> io::Error {
    let add = |words: String, cause: String| if words.contains(&cause) { words } else { format!("{words}: {cause}") };
    let words = error.chain().map(ToString::to_string).fold(error.to_string(), add);
    let telling = |cause: &(dyn std::error::Error + 'static)| {
        let of_the_system = cause.downcast_ref::<io::Error>().filter(|it| it.raw_os_error().is_some());
        if cause.is::<Foreign>() || cause.downcast_ref().is_some_and(reqwest::Error::is_connect) {
            return Some(ErrorKind::NotConnected);
        }
        match of_the_system.map(Failure::of)? {
            Failure::Damaged => Some(ErrorKind::InvalidData),
            Failure::Unheard => Some(ErrorKind::NotConnected),
            Failure::Absent | Failure::Refused => None,
        }
    };
    let is_absent = matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }));
    let kind = is_absent.then_some(ErrorKind::NotFound).or_else(|| error.chain().find_map(telling));
    io::Error::new(kind.unwrap_or(ErrorKind::Other), words)
}
