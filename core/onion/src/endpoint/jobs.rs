//! A circuit's jobs, in order of their round trips. There are mostly one or two, and a tree would spread them over more memory.

use std::collections::VecDeque;

use super::job::Job;
use crate::client::Trip;

/// Room beyond this is given back once most of it is unused.
const KEPT_ROOM: usize = 8;

#[derive(Default)]
pub struct Jobs(VecDeque<(Trip, Job)>);

impl Jobs {
    fn place(&self, trip: Trip) -> Result<usize, usize> {
        self.0.binary_search_by_key(&trip, |(trip, _)| *trip)
    }

    pub fn get(&mut self, trip: Trip) -> Option<&mut Job> {
        self.place(trip).ok().map(|place| &mut self.0[place].1)
    }

    pub fn get_or_insert(&mut self, trip: Trip, new: impl FnOnce() -> Job) -> &Job {
        let place = self.place(trip).unwrap_or_else(|place| {
            self.0.insert(place, (trip, new()));
            place
        });
        &self.0[place].1
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Trip, &mut Job)> {
        self.0.iter_mut().map(|(trip, job)| (*trip, job))
    }

    pub fn any_unsent(&self) -> bool {
        self.0.iter().any(|(_, job)| job.has_unsent())
    }

    /// Returns the bytes that they had buffered.
    pub fn forget_below(&mut self, floor: Trip) -> usize {
        let done = std::iter::from_fn(|| self.0.pop_front_if(|(trip, _)| *trip < floor));
        let bytes = done.map(|(_, job)| job.buffered_bytes()).sum();
        if self.0.capacity() > KEPT_ROOM.max(4 * self.0.len()) {
            self.0.shrink_to(KEPT_ROOM.max(2 * self.0.len()));
        }
        bytes
    }
}
