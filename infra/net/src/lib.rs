//! Clocks and sockets: the only way by which a node learns the time or reaches another.
//!
//! Both pass the [`seam`], where the lab can delay packets and skew clocks. Outside the lab it does nothing.
//! A datagram's encryption and retries are left to the callers.
//!
//! What only nodes need is built only for Linux. What a client needs of other systems is in `system/`.

pub mod clock;
pub mod counter;
pub mod machine;
pub mod memory;
pub mod quic;
pub mod seam;
#[cfg(target_os = "linux")]
pub mod suspend;
mod system;
pub mod tcp;
pub mod tls;
pub mod udp;
