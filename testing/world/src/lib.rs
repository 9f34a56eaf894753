//! Worlds for the lab: who is where, who sends what, and what goes wrong when.
//!
//! It reads and writes a world's folder, generates the built-in worlds, and says how long a link takes. It starts no
//! process and opens no socket, and it depends on no part of the product.

mod events;
mod generate;
mod landmarks;
mod links;
mod nodes;
mod pings;
mod settings;
mod table;
mod world;

pub use alibi_atlas::{Countries, Country, Place};
pub use events::{Action, Event, Hijack, Node, Which};
pub use generate::{BUILT_IN, Options, Recipe, generate};
pub use landmarks::sites;
pub use links::{FIBRE_M_PER_US, Link, Links, draw};
pub use nodes::{Behaviour, Client, Endpoint, LastMile, Policy, Relay, Town};
pub use settings::{Infrastructure, Network, Settings};
pub use table::WorldError;
pub use world::World;
