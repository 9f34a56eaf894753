//! How long a fetch waits for the log's word on its items. A log that is down costs one wait, and a slow item only itself.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{bail, ensure};
use tokio::time::timeout;

pub const ANSWER_TIME: Duration = Duration::from_secs(30);
const TRIES: usize = 3;

#[derive(Default)]
pub struct Patience {
    answers: AtomicU64,
    /// It has answered for no item while one waited.
    is_silent: AtomicBool,
}

impl Patience {
    /// Asks again if other items were answered meanwhile, since this one may only have stood in line.
    pub async fn ask<F: Future>(&self, ask: impl Fn() -> F) -> anyhow::Result<F::Output> {
        ensure!(!self.is_silent.load(Relaxed), "the log did not answer for another item");
        for tried in 0..TRIES {
            let before = self.answers.load(Relaxed);
            if let Ok(answer) = timeout(ANSWER_TIME, ask()).await {
                self.answers.fetch_add(1, Relaxed);
                self.is_silent.store(false, Relaxed);
                return Ok(answer);
            }
            if self.answers.load(Relaxed) == before {
                self.is_silent.fetch_or(tried == 0, Relaxed);
                break;
            }
        }
        bail!("the log did not answer")
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_item_is_asked_again_and_only_a_silent_log_is_given_up() {
        let (patience, tries) = (Patience::default(), Cell::new(0));
        let late_once = async || tokio::time::sleep(ANSWER_TIME * 2 * u32::from(tries.replace(1) == 0)).await;
        let (late, never, prompt) =
            tokio::join!(biased; patience.ask(late_once), patience.ask(pending::<()>), patience.ask(|| ready(())));
        assert!(late.is_ok() && never.is_err() && prompt.is_ok());
        assert!(patience.ask(|| ready(())).await.is_ok());
        assert!(patience.ask(pending::<()>).await.is_err() && patience.ask(|| ready(())).await.is_err());
    }
}
