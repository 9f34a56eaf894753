//! What a reporter's programs use: her home, and a running client.

mod damage;
pub mod forecast;
pub mod handle;
pub mod join;
pub mod message;
pub mod passphrase;
mod released;
pub mod reporter;
pub mod town;
pub mod way_back;
