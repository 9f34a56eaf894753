//! The lab: runs a world as real processes behind the wire, and has the judge check what they did.
//!
//! Worlds come from `alibi-world` and verdicts on the promises from `alibi-judge`. Everything that starts, stops,
//! loads or attacks a node is here.

mod demo;
mod director;
mod disks;
pub mod hostile;
mod load;
mod minority;
mod run;
mod stage;
mod timeline;

pub use demo::demo;
pub use load::crew::run as crew;
pub use run::{Options, merge, run};
pub use stage::Split;
pub use stage::processes::reap;
