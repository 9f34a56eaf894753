//! Telling her of damage to her files of receipts.

use crate::Reporter;
use crate::platform::store;

impl Reporter {
    /// A notice of each such file that she has yet to delete.
    pub fn damage(&self) -> Vec<String> {
        store::damage(&self.home.data()).map_or_else(|why| vec![why.to_string()], Vec::from_iter)
    }
}
