//! The map, shared between the threads that plan and the news that changes it.
//!
//! A writer stops every planning thread until the slowest has finished, so news is gathered and applied a batch at a
//! time. Nothing here blocks the threads that serve calls.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::{Demand, Gains, Lot, Map, Planning};
use alibi_net::clock::cost_of;
use alibi_proof::Point;
use alibi_protocol::advice::{Answer, Request};
use parking_lot::RwLock;
use tokio::sync::{Semaphore, oneshot};

const MOST_THREADS: usize = 8;
/// A request that has waited this long is turned away, so that no plan is made for a caller who has given up.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
const MOST_WAITING_REQUESTS: usize = 8192;
/// How often news changes the map.
pub const NEWS_EVERY: Duration = Duration::from_millis(250);
pub(crate) const MOST_WAITING_NEWS: usize = 4096;
const MOST_WAITING_BATCHES: usize = 4;

type News = Box<dyn FnOnce(&mut Map) + Send>;

pub struct Desk {
    planning: Planning,
    demand: Demand,
    map: Arc<RwLock<Map>>,
    news: mpsc::SyncSender<News>,
    threads: rayon::ThreadPool,
    waiting: Arc<Semaphore>,
}

impl Desk {
    pub fn start(planning: Planning) -> anyhow::Result<Arc<Self>> {
        let (map, (news, waiting_news)) =
            (Arc::<RwLock<Map>>::default(), mpsc::sync_channel::<News>(MOST_WAITING_BATCHES));
        let written = map.clone();
        std::thread::Builder::new().name("news".into()).spawn(move || {
            waiting_news.into_iter().for_each(|apply| apply(&mut written.write()));
        })?;
        let count = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let threads = rayon::ThreadPoolBuilder::new().num_threads(count).build()?;
        Ok(Arc::new(Self {
            planning,
            demand: Demand::default(),
            map,
            news,
            threads,
            waiting: Arc::new(Semaphore::new(MOST_WAITING_REQUESTS)),
        }))
    }

    /// Queues a batch of measurements, which is dropped if too many are waiting.
    pub fn note(&self, news: impl FnOnce(&mut Map) + Send + 'static) {
        drop(self.news.try_send(Box::new(news)));
    }

    /// Makes a change that may not be dropped or delayed. It blocks.
    pub fn change<T>(&self, change: impl FnOnce(&mut Map) -> T) -> T {
        change(&mut self.map.write())
    }

    /// With the CPU time that it took, or `None` if the planner is too busy.
    pub async fn answer(self: Arc<Self>, request: Request, lot: Lot) -> Option<(Answer, Duration)> {
        let turn = self.waiting.clone().try_acquire_owned().ok()?;
        let ((reply, replied), desk, asked) = (oneshot::channel(), self.clone(), Instant::now());
        self.threads.spawn_fifo(move || {
            let _turn = turn;
            if asked.elapsed() < LONGEST_WAIT && !reply.is_closed() {
                drop(reply.send(cost_of(|| desk.plan(&request, lot))));
            }
        });
        replied.await.ok().inspect(|_| metrics::histogram!("alibi_planner_answer_seconds").record(asked.elapsed()))
    }

    pub fn waiting_requests(&self) -> usize {
        MOST_WAITING_REQUESTS - self.waiting.available_permits()
    }

    fn plan(&self, request: &Request, lot: Lot) -> Answer {
        let map = self.map.read();
        let answer = self.planning.answer(&map, request, &mut rand::rng());
        self.demand.note(&self.planning, &map, request, lot, &answer);
        answer
    }

    /// It works on a thread of its own, and holds the map only to copy it.
    pub async fn gains(self: Arc<Self>, sites: Vec<Point>) -> Gains {
        let work = move || {
            let sketch = self.map.read().sketch();
            self.demand.gains(&Planning::new(self.planning.settings), sketch, &sites)
        };
        tokio::task::spawn_blocking(work).await.expect("the work neither panics nor is cancelled")
    }
}
