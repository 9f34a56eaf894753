//! Work that waits on something else, for a thread that runs its own loop.
//!
//! Handing each errand to another thread would cost two wake-ups. They run here instead, and only their timers and
//! connections belong to the process's tokio runtime.

use std::cell::Cell;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use alibi_net::udp;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

pub struct Errands<T> {
    running: FuturesUnordered<LocalBoxFuture<'static, T>>,
    has_new: Cell<bool>,
    pub waker: Waker,
}

struct Ringer(udp::Waker);

impl Wake for Ringer {
    fn wake(self: Arc<Self>) {
        self.0.wake();
    }
}

impl<T> Errands<T> {
    /// The bell rings when an errand can go on.
    pub fn new(bell: udp::Waker) -> Self {
        Self { running: FuturesUnordered::new(), has_new: false.into(), waker: Arc::new(Ringer(bell)).into() }
    }

    /// It begins at the next call of [`Self::finished`].
    pub fn start(&self, errand: impl Future<Output = T> + 'static) {
        self.running.push(errand.boxed_local());
        self.has_new.set(true);
    }

    /// Whether to call [`Self::finished`] although the bell has not rung.
    pub fn has_new(&self) -> bool {
        self.has_new.get()
    }

    pub fn count(&self) -> usize {
        self.running.len()
    }

    /// Runs the errands that can go on, until one finishes.
    pub fn finished(&mut self) -> Option<T> {
        self.has_new.set(false);
        match self.running.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => None,
        }
    }
}
