//! What a reporter's programs use: her home, a running client, files, the proxy, and her outbox and mailbox.

mod damage;
pub mod forecast;
pub mod handle;
pub mod join;
pub mod loan;
pub mod mail;
pub mod passphrase;
mod released;
pub mod reporter;
pub mod town;
pub mod transfer;
pub mod way_back;
