//! QUIC's settings, chosen so that a dead peer is noticed soon and a restarted one at once.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, Identity};
use aws_lc_rs::hmac;
use quinn::{AckFrequencyConfig, Endpoint, EndpointConfig, ServerConfig, TransportConfig};
use quinn_proto::RandomConnectionIdGenerator;

use crate::timers::QuicRuntime;

/// A server forgets a caller that has sent nothing for this long. A caller [gives up](crate::link) sooner.
const SILENCE: Duration = Duration::from_secs(15);
/// Sets how soon a lost first packet is resent. Guessing low only costs a duplicate.
const INITIAL_RTT: Duration = Duration::from_millis(60);
/// A lone acknowledgement wakes both ends. So it waits for the reply or the next call for an RTT, but 25 ms at least and
/// this long at most.
pub(crate) const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(100);
pub(crate) const CALLS_PER_CONNECTION: u32 = 1024;
/// The bytes that one call may have on its way. Priorities end at the socket, so on a link with deep buffers this is
/// also what a heartbeat can be stuck behind. It allows 140 MB/s at an RTT of 15 ms, and 7 MB/s at 300 ms.
const CALL_WINDOW: u32 = 2 << 20;
const REQUESTS_WINDOW: u32 = 8 << 20;
/// Replies come only when asked for, and a replica that copies from afar asks for many at once.
pub(crate) const REPLIES_WINDOW: u32 = 32 << 20;
/// More than the largest batch, so that a short call never waits for room behind one.
const SEND_BUFFER: u64 = 32 << 20;
const CONNECTION_ID_BYTES: usize = 8;
/// Bounds on connection attempts that are not yet looked at.
const WAITING_HANDSHAKES: usize = 1024;
const WAITING_HANDSHAKE_BYTES: u64 = 16 << 10;

pub(crate) fn settings(is_caller: bool, calls: u32) -> Arc<TransportConfig> {
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements.max_ack_delay(Some(ACKNOWLEDGE_WITHIN)).reordering_threshold(1u32.into());
    let mut config = TransportConfig::default();
    config
        .max_idle_timeout(SILENCE.try_into().ok())
        .initial_rtt(INITIAL_RTT)
        .ack_frequency_config(Some(acknowledgements))
        .congestion_controller_factory(Arc::new(crate::congestion::Factory))
        .max_concurrent_bidi_streams(calls.into())
        .max_concurrent_uni_streams(0u32.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(CALL_WINDOW.into())
        .receive_window(if is_caller { REPLIES_WINDOW } else { REQUESTS_WINDOW }.into())
        .send_window(SEND_BUFFER);
    Arc::new(config)
}

pub(crate) fn endpoint(
    identity: &Identity,
    address: SocketAddr,
    mut server: ServerConfig,
    calls: u32,
) -> io::Result<Endpoint> {
    // With the same reset key after a restart, and ids that carry no per-start secret, a restarted node answers
    // a packet of an old connection with a reset that its peer believes.
    let reset_key = hmac::Key::new(hmac::HMAC_SHA256, &Hash::of("alibi rpc reset key", &identity.seed()).0);
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
        .min_reset_interval(Duration::from_micros(100));
    server
        .transport_config(settings(false, calls))
        .max_incoming(WAITING_HANDSHAKES)
        .incoming_buffer_size(WAITING_HANDSHAKE_BYTES);
    Endpoint::new_with_abstract_socket(config, Some(server), alibi_net::quic::bind(address)?, Arc::new(QuicRuntime))
}
