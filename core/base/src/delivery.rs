//! What a TCP connection brings, and a kernel's word on what it has sent.

/// What has become of the datagrams that one end has sent on a TCP connection. They count from 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Delivery {
    /// Every byte of so many is acknowledged, so none of those will be sent again.
    pub acknowledged: u64,
    /// Every byte that was resent since the last such word is of one of these.
    pub resent: Span,
}

/// What a connection brings.
pub enum Heard<'a> {
    /// The handshake is done, and datagrams may be sent.
    Opened,
    Datagram(&'a mut [u8]),
    /// The answer to a question to the far end, with what this end's own kernel says after it came.
    Report {
        own: Delivery,
        far: Delivery,
    },
    /// A client's kernel will send none of so many datagrams again. It does not say that they were sent once.
    Acknowledged(u64),
    /// It has failed.
    Ended,
}

/// The numbers from `start`, and below `end`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl Delivery {
    /// The word to give now. The next will name only later resends.
    pub fn take(&mut self) -> Self {
        Self { resent: std::mem::take(&mut self.resent), ..*self }
    }
}

impl Span {
    pub fn count(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn meets(self, other: Self) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }

    /// Grows to hold `other` too.
    pub fn widen(&mut self, other: Self) {
        match (self.count(), other.count()) {
            (_, 0) => {}
            (0, _) => *self = other,
            _ => *self = Self { start: self.start.min(other.start), end: self.end.max(other.end) },
        }
    }
}
