//! Has the witnesses note what a replica signs for readers, so that it [still verifies](alibi_records::vouched) once the key is retired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Identity;
use alibi_records::vouched::Mark;
use alibi_replica::{Witnesses, Writer};
use alibi_witness::Topic;
use parking_lot::Mutex;
use tokio::time::sleep;

const WITNESS_TIME: Duration = Duration::from_secs(2);
const MOST_OWED: usize = 1 << 20;

pub(crate) struct Notary {
    writer: Writer,
    /// Those that the witnesses did not take in time.
    owed: Mutex<BTreeSet<Mark>>,
}

impl Notary {
    pub fn new(witnesses: Witnesses, signing_key: &Identity) -> Arc<Self> {
        Arc::new(Self { writer: Writer::new(witnesses, Topic::SIGNED.group(), signing_key), owed: Mutex::default() })
    }

    /// No answer fails for want of this, and none waits for witnesses that have just refused.
    pub async fn note(&self, marks: Vec<Mark>) {
        let is_failing = !self.owed.lock().is_empty();
        if is_failing || self.writer.add(Topic::SIGNED, &marks, WITNESS_TIME).await.is_err() {
            let mut owed = self.owed.lock();
            let room = MOST_OWED.saturating_sub(owed.len());
            owed.extend(marks.into_iter().take(room));
        }
    }

    pub async fn keep_paying(self: Arc<Self>) {
        loop {
            sleep(WITNESS_TIME / 2).await;
            let owed = Vec::from_iter(self.owed.lock().iter().copied());
            match self.writer.add(Topic::SIGNED, &owed, WITNESS_TIME).await {
                Ok(()) => owed.iter().for_each(|mark| _ = self.owed.lock().remove(mark)),
                Err(error) => {
                    tracing::warn!(%error, "the witnesses have not noted what it signed for readers");
                    sleep(5 * WITNESS_TIME).await;
                }
            }
        }
    }
}
