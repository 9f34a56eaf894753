//! While her app is unlocked, it lends her key to her commands, so that they need no passphrase.
//!
//! It lends no session. One that outlived its command would have no count if her machine restarted.
//! Only Linux lends. Elsewhere each command asks for her passphrase.

#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "none.rs")]
mod own;

pub use own::{Lender, is_lending, key_from_app};
