//! Creates that wait for the directory's word on their next hops.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::Stamp;

const MOST: usize = 64;
/// A silent directory has been given up on by then.
const KEPT_FOR: Duration = Duration::from_secs(2);

pub struct Create {
    pub came: Stamp,
    pub from: SocketAddr,
    pub local: Option<IpAddr>,
    pub next: SocketAddr,
    pub bytes: Vec<u8>,
}

/// The oldest first.
#[derive(Default)]
pub struct Held(VecDeque<Create>);

impl Held {
    pub fn add(&mut self, create: Create) {
        if self.0.len() == MOST {
            self.0.pop_front();
        }
        self.0.push_back(create);
    }

    /// The oldest, if it need wait no more.
    pub fn release(&mut self, now: Stamp, mut must_wait: impl FnMut(&Create) -> bool) -> Option<Create> {
        self.0.retain(|create| now < create.came + KEPT_FOR);
        self.0.pop_front_if(|create| !must_wait(create))
    }
}
