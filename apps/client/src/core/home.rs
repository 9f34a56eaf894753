//! What a client takes from the other commands of her home.

use alibi_base::{Stamp, codec};

use super::Core;
use super::turn::{DriverState, Turn};
use crate::store::Slot;
use crate::{Expiry, Position};

impl Core {
    /// Whether a turn could send payload or judge a reply, so that the home must be looked at first.
    pub fn rests_on_home(&self) -> bool {
        self.has_round_trips()
    }

    /// Takes a value that another command has written.
    pub fn hear_of(&mut self, slot: Slot, value: &[u8], now: Stamp, shared: &mut DriverState) {
        match slot {
            Slot::Snapshot => codec::decode(value).into_iter().for_each(|number| self.leases.raise(number)),
            Slot::Expiry(serial) if serial == self.position_serial() => {
                codec::decode(value).into_iter().for_each(|cause| self.expire(cause, now, shared));
            }
            _ => {}
        }
    }

    pub fn position_serial(&self) -> u64 {
        self.watch.position().serial
    }

    /// Takes the position as the home holds it.
    pub fn see_position(&mut self, position: Position, now: Stamp, shared: &mut DriverState) {
        match position.expired {
            _ if position.serial != self.position_serial() => {
                // Replies that have just come may have come after she moved.
                self.watch.expire(Expiry::Unreadable);
                self.drain(&mut Turn::new(now, shared));
                self.confirm_position(position, now, shared);
            }
            Some(cause) => self.expire(cause, now, shared),
            None => {}
        }
    }

    pub fn expire(&mut self, cause: Expiry, now: Stamp, shared: &mut DriverState) {
        self.expire_position(cause, &mut Turn::new(now, shared));
    }
}
