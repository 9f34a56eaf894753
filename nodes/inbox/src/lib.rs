//! A bureau's inbox: a plain TCP service that has messages and files on disk before it says so.
//!
//! It trusts whoever can connect, so it should listen where only the bureau's endpoint can. It learns nothing of who
//! sent what, and knows nothing of circuits or proofs.

mod abandoned;
mod check;
mod files;
mod partial;
mod server;
mod store;
pub mod upload;

pub use files::Visit;
pub use server::serve;
pub use store::Store;
