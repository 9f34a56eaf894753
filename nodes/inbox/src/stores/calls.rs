//! Calling stores, each on a thread of its own, so that one which hangs holds up nothing else and nobody for ever.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::task::Poll;
use std::time::{Duration, Instant};

use super::Stores;
use super::member::Member;

/// A store that takes longer over a trifle counts as silent.
const TRIFLE: Duration = Duration::from_secs(2);
/// During longer work a store is given a trifle this often, and has until the next to do it.
const BEAT: Duration = Duration::from_secs(10);
/// For a store to list all that it has, or to read or write a small item.
const LONG: Duration = Duration::from_secs(600);
const HEAD_START: Duration = Duration::from_millis(250);
const SLOWEST_BYTES_A_SECOND: u64 = 200_000;

/// How long a store is waited for.
#[derive(Clone, Copy)]
pub struct Wait {
    limit: Duration,
    beat: Duration,
    /// Shows that the store has not hung.
    sign_of_life: fn(&Member) -> io::Result<()>,
}

impl Wait {
    pub const TRIFLE: Self = Self { limit: TRIFLE, ..Self::READING };
    pub const SPAN: Self = Self { limit: BEAT, ..Self::READING };
    pub const READING: Self = Self { limit: LONG, beat: BEAT, sign_of_life: |member| member.probe().map(drop) };
    pub const WRITING: Self = Self { sign_of_life: |member| member.medium.try_writing(), ..Self::READING };

    #[cfg(test)]
    pub fn beating(self, beat: Duration) -> Self {
        Self { beat, ..self }
    }

    pub fn for_bytes(self, bytes: u64) -> Self {
        Self { limit: self.limit + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND), ..self }
    }
}

enum Word<T> {
    Done(io::Result<T>),
    Alive,
}

/// Gives one outcome for each store that was called, as they come.
pub struct Outcomes<T> {
    stores: Stores,
    wait: Wait,
    tell: mpsc::Sender<(usize, Word<T>)>,
    heard: mpsc::Receiver<(usize, Word<T>)>,
    /// Each with whether it owes a sign of life.
    awaited: Vec<(usize, bool)>,
    beat: Instant,
    deadline: Instant,
}

impl<T: Send + 'static> Outcomes<T> {
    /// Waits for the rest no longer than this.
    pub fn hurry(&mut self, limit: Duration) {
        self.deadline = self.deadline.min(Instant::now() + limit);
    }

    /// Waits for the next outcome, but no longer than this.
    pub fn next_within(&mut self, limit: Duration) -> Poll<Option<(usize, io::Result<T>)>> {
        let until = Instant::now() + limit;
        while !self.awaited.is_empty() {
            let due = self.beat.min(self.deadline);
            if let Ok((index, word)) = self.heard.recv_timeout(due.min(until).saturating_duration_since(Instant::now()))
            {
                match (self.awaited.iter().position(|(awaited, _)| *awaited == index), word) {
                    (Some(place), Word::Done(outcome)) => return Some((self.awaited.remove(place).0, outcome)).into(),
                    (Some(place), Word::Alive) => self.awaited[place].1 = false,
                    (None, _) => {}
                }
            } else if until < due {
                return Poll::Pending;
            } else if let Some(place) = self.awaited.iter().position(|(_, owes)| *owes || self.deadline <= self.beat) {
                return Some((self.awaited.remove(place).0, Err(silent()))).into();
            } else {
                let sign_of_life = self.wait.sign_of_life;
                for place in 0..self.awaited.len() {
                    self.awaited[place].1 = true;
                    // A refusal is an answer too.
                    self.call(self.awaited[place].0, move |member| (sign_of_life(member), Word::Alive).1).ok();
                }
                self.beat = Instant::now() + self.wait.beat;
            }
        }
        Poll::Ready(None)
    }

    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        self.awaited.iter().map(|(index, _)| *index)
    }

    /// Gives one more store the work, and all the whole wait again.
    fn add(&mut self, index: usize, work: impl FnOnce(&Member) -> io::Result<T> + Send + 'static) {
        self.awaited.push((index, false));
        (self.beat, self.deadline) = (Instant::now() + self.wait.beat, Instant::now() + self.wait.limit);
        if let Err(error) = self.call(index, move |member| Word::Done(work(member))) {
            self.tell.send((index, Word::Done(Err(error)))).ok();
        }
    }

    /// Waits until a majority of the stores has succeeded, or cannot.
    pub fn majority(&mut self) -> io::Result<Vec<T>> {
        let (all, mut answers) = (self.stores.0.len(), Vec::new());
        let mut spare = (all - 1) / 2;
        while answers.len() <= all / 2 {
            match self.next().expect("a majority succeeds or fails") {
                (_, Ok(answer)) => answers.push(answer),
                (index, Err(error)) if spare > 0 => {
                    tracing::debug!(store = self.stores.0[index].label, %error, "a store failed");
                    spare -= 1;
                }
                (index, Err(error)) => return Err(self.stores.blame(index, &error)),
            }
        }
        Ok(answers)
    }

    fn call(&self, index: usize, work: impl FnOnce(&Member) -> Word<T> + Send + 'static) -> io::Result<()> {
        let (member, tell) = (self.stores.0[index].clone(), self.tell.clone());
        let call = member.calls.clone().try_acquire_owned().map_err(|_| silent())?;
        std::thread::Builder::new().spawn(move || drop((tell.send((index, work(&member))), call))).map(drop)
    }
}

impl Outcomes<bool> {
    /// Waits for a majority, and for one store that says it has synced. One power cut could take all other copies.
    pub fn durably(mut self) -> io::Result<()> {
        let is_synced = self.majority()?.contains(&true) || self.any(|(_, is_synced)| matches!(is_synced, Ok(true)));
        is_synced
            .then_some(())
            .ok_or_else(|| io::Error::other("no folder works, and no bucket that has `syncs = true`"))
    }
}

impl<T: Send + 'static> Iterator for Outcomes<T> {
    type Item = (usize, io::Result<T>);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Poll::Ready(next) = self.next_within(LONG) {
                return next;
            }
        }
    }
}

fn silent() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it does not answer")
}

impl Stores {
    pub(crate) fn all(&self) -> Range<usize> {
        0..self.0.len()
    }

    fn expect<T>(&self, wait: Wait) -> Outcomes<T> {
        let ((tell, heard), now) = (mpsc::channel(), Instant::now());
        Outcomes { stores: self.clone(), wait, tell, heard, awaited: Vec::new(), beat: now, deadline: now }
    }

    pub(crate) fn start<T: Send + 'static>(
        &self,
        which: impl IntoIterator<Item = usize>,
        wait: Wait,
        work: impl Fn(usize, &Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> Outcomes<T> {
        let (work, mut outcomes) = (Arc::new(work), self.expect(wait));
        for index in which {
            let work = work.clone();
            outcomes.add(index, move |member| work(index, member));
        }
        outcomes
    }

    /// The first answer of any of these stores. Each is asked once the one before has failed, or has had its head start.
    pub(super) fn ask_in_turn<T: Send + 'static>(
        &self,
        order: impl IntoIterator<Item = usize>,
        wait: Wait,
        work: impl Fn(usize, &Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> Option<(usize, T)> {
        let (work, mut outcomes) = (Arc::new(work), self.expect(wait));
        for index in order {
            let work = work.clone();
            outcomes.add(index, move |member| work(index, member));
            if let Poll::Ready(Some((index, Ok(answer)))) = outcomes.next_within(HEAD_START) {
                return Some((index, answer));
            }
        }
        outcomes.find_map(|(index, answer)| Some((index, answer.ok()?)))
    }

    /// What each store answers, in the stores' order.
    pub(super) fn ask<T: Send + 'static>(
        &self,
        wait: Wait,
        work: impl Fn(usize, &Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> Vec<io::Result<T>> {
        let mut answers = Vec::from_iter(self.start(self.all(), wait, work));
        answers.sort_by_key(|(index, _)| *index);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    pub(crate) fn ask_one<T: Send + 'static>(
        &self,
        index: usize,
        wait: Wait,
        work: impl Fn(&Member) -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<T> {
        self.start([index], wait, move |_, member| work(member)).next().expect("one store was called").1
    }

    pub(super) fn blame(&self, index: usize, error: &io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.0[index].label))
    }
}
