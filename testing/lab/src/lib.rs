//! The lab: runs a world as real processes behind the Earth, and has the judge check what they did.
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

pub use demo::{demo, serve};
pub use load::crew::run as crew;
pub use run::{Options, merge, run};
pub use stage::Split;
pub use stage::processes::reap;

/// What the simulator shares with a run of real processes.
pub mod parts {
    pub use crate::hostile::Mischief;
    pub use crate::load::arrivals::Arrivals;
    pub use crate::load::talk::{Change, News, Reporter, What};
    pub use crate::load::uploads::Uploads;
    pub use crate::run::output::Output;
    pub use crate::run::readback::Reader;
    pub use crate::run::recorder::Recorder;
    pub use crate::stage::addresses::NODE_PORT;
    pub use crate::stage::cast::{Member, Part};
    pub use crate::stage::network::{LOG_KEY, SNAPSHOT_KEY};
    pub use crate::stage::physics::degrees;
    pub use crate::stage::scenery::{Cue, Scenery};
    pub use crate::stage::{echo, point};
    pub use crate::timeline::Timeline;
}
