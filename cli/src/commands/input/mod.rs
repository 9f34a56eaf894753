//! Standard input, for a command that will not read it. No byte is ever taken from it, since it may be feeding a loop.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod own;

pub use own::Input;
