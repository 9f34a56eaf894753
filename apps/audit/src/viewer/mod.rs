//! An audit as one web page: totals, filters, and a map and the inequality for each receipt.
//!
//! The page is a single file that may load nothing, and needs no server. It shows what the audit rechecked, and is
//! no evidence itself: that is what a bundle is for.

mod circuit;
mod page;

pub use page::Page;
