//! Keeping her radio awake while an answer is being timed.
//!
//! Wi-Fi that saves power dozes after some idle milliseconds, and then hears nothing until the next beacon, a tenth of a
//! second later. Any packet that she sends keeps it awake. These are empty, and expire before they reach a relay.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use alibi_base::Stamp;
use alibi_net::udp;

const LONGEST_IDLE: Duration = Duration::from_millis(8);
/// The radio may be beyond her first router, as with a travel router or a tethered phone.
const HOPS: u8 = 2;

#[derive(Default)]
pub struct Radio {
    /// Where her latest packet went, and when.
    latest: Option<(SocketAddr, Stamp)>,
    /// For IPv4 and IPv6.
    sockets: [Option<UdpSocket>; 2],
}

impl Radio {
    pub fn sent(&mut self, to: SocketAddr, now: Stamp) {
        self.latest = Some((to, now));
    }

    /// Returns when to call it again.
    pub fn keep_awake(&mut self, now: Stamp) -> Option<Stamp> {
        let (to, sent) = self.latest.as_mut()?;
        if *sent + LONGEST_IDLE <= now {
            let socket = &mut self.sockets[usize::from(to.is_ipv6())];
            *socket = socket.take().or_else(|| udp::short_lived(*to, HOPS).ok());
            socket.as_ref()?.send_to(&[], *to).ok();
            *sent = now;
        }
        Some(*sent + LONGEST_IDLE)
    }
}
