//! What a reporter's programs use: her home, a running client, files and the proxy.

pub mod handle;
pub mod join;
mod released;
pub mod reporter;
pub mod town;
pub mod transfer;
pub mod way_back;
