//! A kernel's word on what it has sent.

/// What has become of the datagrams that one end has sent on a TCP connection, at one moment. They count from 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Delivery {
    /// Every byte of so many is acknowledged, so none of those will be sent again.
    pub acknowledged: u64,
    /// No byte of this datagram or of a later one has been sent twice.
    pub sent_once_from: u64,
}
