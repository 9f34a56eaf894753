//! Creates that wait for the directory's word on their next hops.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::Stamp;

const MOST: usize = 64;
/// Its client has repeated it by then.
const KEPT_FOR: Duration = Duration::from_secs(1);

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

    /// The oldest that need wait no more. Each has caused an inquiry of its own, so one for each reply releases them all.
    pub fn release(&mut self, now: Stamp, mut is_known: impl FnMut(SocketAddr) -> bool) -> Option<Create> {
        self.0.retain(|create| now < create.came + KEPT_FOR);
        self.0.remove(self.0.iter().position(|create| is_known(create.next))?)
    }
}
