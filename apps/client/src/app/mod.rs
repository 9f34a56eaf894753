//! What a reporter's programs use: her home, and a running client.

mod damage;
mod following;
pub mod forecast;
pub mod handle;
pub mod join;
pub mod message;
pub mod passphrase;
pub mod regions;
mod released;
pub mod reporter;
mod steady;
pub mod town;
pub mod way_back;
