//! Serves a page on loopback to the one user who was given its address.
//!
//! The reporter's page and the editor's page both stand on it. Each brings its own routes and scripts.
//! This crate decides who is answered, and what a browser may do with an answer.

mod answers;
mod assets;
mod guard;
mod live;
mod server;
#[cfg(test)]
mod tests;

pub use answers::{Answer, Failure, download};
pub use assets::assets;
pub use live::live;
pub use server::{Server, show_in_browser};
