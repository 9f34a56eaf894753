//! A browser, in which `verify.html` is handed all that it reads. It has no files.

use std::fs::{File, Metadata, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

pub type Hold = ();

macro_rules! each {
    ($outcome:expr => $($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        $(pub fn $name($(_: $argument),*) -> $result { $outcome })*
    };
}

each! { Err(ErrorKind::Unsupported.into()) =>
    open_private(&mut OpenOptions, &Path) -> io::Result<File>;
    create_private_folder(&Path) -> io::Result<()>;
    check_writable(&Path) -> io::Result<()>;
    link_count(&File) -> io::Result<u64>;
    drive_of(&Path) -> io::Result<u64>;
    stdin() -> io::Result<File>;
    sync(&Path) -> io::Result<()>;
    rename(&Path, &Path) -> io::Result<()>;
    try_hold(&Path) -> io::Result<Option<Hold>>;
    hold(&Path) -> io::Result<Hold>;
}

each! { Err(TryLockError::WouldBlock) => try_lock_readable(&File) -> Result<(), TryLockError>; }

each! { false =>
    is_private(&File) -> bool;
    is_bad_sector(&io::Error) -> bool;
    is_pipe(&Metadata) -> bool;
    is_program(&Path) -> bool;
    is_held(&Path) -> bool;
}
