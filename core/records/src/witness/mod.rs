//! What the witnesses remember of each replicated group, and how they show it. docs/internals/replication.md has the arguments.

mod epoch;
mod reading;
mod register;
mod set;

pub use epoch::{Epoch, Move};
pub use reading::{Answer, Question, Reading, Standing};
pub use register::{EntryId, GroupName, Held, Register};
pub use set::WitnessSet;
