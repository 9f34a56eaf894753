//! Clocks and sockets: the only way by which a node learns the time or reaches another.
//!
//! Both pass the [`seam`], where the lab can delay packets and skew clocks. Outside the lab it does nothing.
//! A datagram's encryption and retries are left to the callers.

pub mod clock;
pub mod memory;
pub mod quic;
pub mod seam;
pub mod suspend;
pub mod tcp;
pub mod tls;
pub mod udp;
