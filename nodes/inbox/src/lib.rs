//! A bureau's inbox: a plain TCP service that has messages and files in a majority of its stores before it says so.
//!
//! It lets in only its own user's programs, which could write to its folder anyway, and those that it is told of. It
//! is told no sender's key or name, and knows nothing of circuits or proofs.

mod abandoned;
mod check;
mod disk;
pub mod door;
mod files;
mod item;
pub mod mail;
mod opening;
mod partial;
mod pieces;
pub mod roll;
mod server;
mod store;
mod stores;
mod uploads;

pub use alibi_stream::Guests;
pub use item::Name;
pub use server::serve;
pub use store::Store;
pub use stores::removal::remove;
pub use stores::{backup, listed_folders};
pub use uploads::Visit;
