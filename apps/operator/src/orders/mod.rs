//! The operator's own record of what she has ordered, which no restore of a group can take back.

mod file;
mod record;
mod released;

pub use file::reads_as_orders;
pub(crate) use record::Orders;
