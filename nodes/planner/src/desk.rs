//! The map, shared between the threads that plan and the news that changes it.
//!
//! A writer stops every planning thread until the slowest has finished, so news is gathered and applied a batch at a
//! time. Nothing here blocks the threads that serve calls.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::{Admission, Demand, Gains, Lot, Map, Planning, Siting};
use alibi_net::clock::cost_of;
use alibi_protocol::advice::{Answer, Request};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use tokio::sync::oneshot;

const MOST_THREADS: usize = 8;
/// A request that has waited this long after all is put off, since its client is about to ask again.
const LONGEST_WAIT: Duration = Duration::from_millis(600);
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
    threads: usize,
    queue: Mutex<Queue>,
    /// Idle threads sleep on it. A pool that spins for work would cost more than a request does.
    has_work: Condvar,
    opened: Instant,
}

#[derive(Default)]
struct Queue {
    admission: Admission,
    jobs: VecDeque<Job>,
    /// Those that were admitted, and are not yet answered.
    waiting: usize,
}

struct Job {
    request: Request,
    lot: Lot,
    asked: Instant,
    reply: oneshot::Sender<(Answer, Duration)>,
}

impl Desk {
    pub fn start(planning: Planning) -> anyhow::Result<Arc<Self>> {
        let (map, (news, waiting_news)) =
            (Arc::<RwLock<Map>>::default(), mpsc::sync_channel::<News>(MOST_WAITING_BATCHES));
        let written = map.clone();
        std::thread::Builder::new().name("news".into()).spawn(move || {
            waiting_news.into_iter().for_each(|apply| apply(&mut written.write()));
        })?;
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let (demand, queue, has_work) = Default::default();
        let desk = Arc::new(Self { planning, demand, map, news, threads, queue, has_work, opened: Instant::now() });
        for desk in std::iter::repeat_n(desk.clone(), threads) {
            std::thread::Builder::new().name("plan".into()).spawn(move || desk.work())?;
        }
        Ok(desk)
    }

    /// Queues a batch of measurements, which is dropped if too many are waiting.
    pub fn note(&self, news: impl FnOnce(&mut Map) + Send + 'static) {
        drop(self.news.try_send(Box::new(news)));
    }

    /// Makes a change that may not be dropped or delayed. It blocks.
    pub fn change<T>(&self, change: impl FnOnce(&mut Map) -> T) -> T {
        change(&mut self.map.write())
    }

    /// With the CPU time that it took.
    pub async fn answer(&self, request: Request, lot: Lot) -> (Answer, Duration) {
        let ((reply, replied), asked) = (oneshot::channel(), Instant::now());
        {
            let Queue { admission, jobs, waiting } = &mut *self.queue.lock();
            if let Some(later) = admission.puts_off(&request, *waiting, asked - self.opened) {
                return (later, Duration::ZERO);
            }
            jobs.push_back(Job { request, lot, asked, reply });
            *waiting += 1;
        }
        self.has_work.notify_one();
        let answer =
            replied.await.inspect(|_| metrics::histogram!("alibi_planner_answer_seconds").record(asked.elapsed()));
        answer.unwrap_or((Answer::later(LONGEST_WAIT), Duration::ZERO))
    }

    pub fn waiting_requests(&self) -> usize {
        self.queue.lock().waiting
    }

    fn work(&self) -> ! {
        let mut queue = self.queue.lock();
        loop {
            self.has_work.wait_while(&mut queue, |queue| queue.jobs.is_empty());
            let Some(Job { request, lot, asked, reply }) = queue.jobs.pop_front() else { continue };
            let began = Instant::now();
            if began - asked < LONGEST_WAIT && !reply.is_closed() {
                MutexGuard::unlocked(&mut queue, || drop(reply.send(cost_of(|| self.plan(&request, lot)))));
                queue.admission.worked(began.elapsed(), self.threads);
            }
            queue.waiting -= 1;
        }
    }

    fn plan(&self, request: &Request, lot: Lot) -> Answer {
        let map = self.map.read();
        let answer = self.planning.answer(&map, request, &mut rand::rng());
        self.demand.note(&self.planning, &map, request, lot, &answer);
        answer
    }

    /// It works on a thread of its own, and holds the map only to copy it.
    pub async fn gains(self: Arc<Self>, siting: Siting) -> Gains {
        let work = move || {
            let sketch = self.map.read().sketch();
            self.demand.gains(&Planning::new(self.planning.settings), sketch, &siting)
        };
        tokio::task::spawn_blocking(work).await.expect("the work neither panics nor is cancelled")
    }
}
