//! Everything that one client decides, with no I/O: time, packets and randomness come in, and actions go out.
//!
//! Drive a [`Core`] so: feed it datagrams and orders; [`Core::advance`]; [`Core::transmit`] on a fresh reading of the
//! clock; carry out its actions; sleep until the time that `transmit` returned.

mod build;
mod bureaus;
mod calls;
mod claims;
mod control;
mod events;
mod forecast;
mod leasing;
mod leaving;
mod offers;
mod orders;
mod outbox;
mod outcome;
mod payload;
mod questions;
mod resting;
mod rests;
mod rhythm;
mod run;
mod state;
mod tcp;
#[cfg(test)]
mod tests;
mod waiving;
mod watching;

pub use self::state::Core;
