//! What goes on by itself while her home is open: the outbox goes, replies come, and commands borrow her key.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Home, Identity};
use alibi_client::{Client, Profile, Refusal, Reporter, Settings};
use alibi_newsroom::loan::Lender;
use alibi_newsroom::mail::{Host, Interrupted, Item, Mailbox, News, Outbox};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Progress;
use alibi_proof::Waiver;
use alibi_protocol::mail::ItemId;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::posting::Postings;
use crate::record;
use crate::view::{Avoided, Posted, Sending, Stored, View};

/// How soon the app notices what a command has done to her home.
pub const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each asking for replies leaves a session in the log, so it grows rarer while nothing happens.
const FIRST_WAIT: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

pub struct Office {
    home: Home,
    key: Identity,
    view: watch::Sender<View>,
    lender: Mutex<Option<Lender>>,
    pub closing: CancellationToken,
    pub postings: Postings,
    /// How much of her record the page shows.
    record_rows: AtomicUsize,
    tend_now: Notify,
    ask_now: Notify,
    /// The policy that she has consented to waive parts of, for the next asking alone.
    ask_anyway: Mutex<Option<Avoided>>,
    expect_replies: Notify,
}

impl Office {
    pub fn new(reporter: Reporter, view: watch::Sender<View>, closing: CancellationToken) -> Self {
        let lender = Lender::bind(reporter.clone(), closing.clone());
        let lender = lender.inspect_err(|why| tracing::warn!("commands cannot get your key from this app: {why}"));
        let (postings, tend_now, ask_now, ask_anyway, expect_replies) = Default::default();
        let (home, key, lender) = (reporter.home, reporter.identity, Mutex::new(lender.ok()));
        let record_rows = record::ROWS.into();
        let office = Self {
            home,
            key,
            view,
            lender,
            closing,
            postings,
            record_rows,
            tend_now,
            ask_now,
            ask_anyway,
            expect_replies,
        };
        office.look();
        office
    }

    /// With her settings as they are now.
    pub fn reporter(&self) -> Result<Reporter, BadInput> {
        Reporter::open_with(self.home.clone(), Some(self.key.clone()))
    }

    /// Ends once it is closing and its sessions are closed.
    pub async fn run(&self) {
        let lender = self.lender.lock().take();
        let lend = async {
            if let Some(lender) = lender {
                lender.serve().await;
            }
        };
        let look = async {
            while timeout(LOOK_EVERY, self.closing.cancelled()).await.is_err() {
                // She may have removed her home, and joined anew.
                if !self.home.config_path().exists()
                    || self.home.identity().is_ok_and(|key| key.public() != self.key.public())
                {
                    self.closing.cancel();
                }
                self.look();
            }
        };
        tokio::join!(self.tend_outbox(), self.ask_for_replies(), lend, look);
    }

    /// A page that has been locked shows nothing more.
    pub fn show(&self, change: impl FnOnce(&mut View)) {
        self.view.send_if_modified(|view| (!self.closing.is_cancelled()).then(|| change(view)).is_some());
    }

    /// Shows what her home holds now.
    pub fn look(&self) {
        self.view.send_if_modified(|view| {
            if self.closing.is_cancelled() {
                return false;
            }
            let read = |reporter| Stored::read(&reporter, view.home.clone(), self.record_rows.load(Relaxed));
            match self.reporter().map_err(Into::into).and_then(read) {
                Ok(home) => {
                    // Their rows have the facts from before.
                    let fallen =
                        view.fetched.extract_if(.., |item| home.fallen.iter().any(|it| it.id == item.id)).count();
                    (view.home.replace(home) != view.home) | view.problem.take().is_some() | (fallen > 0)
                }
                Err(why) => view.problem.replace(format!("{why:#}")) != view.problem,
            }
        });
    }

    /// Ends the outbox's wait, and shortens the mailbox's.
    pub fn hurry(&self) {
        self.tend_now.notify_one();
        self.expect_replies.notify_one();
    }

    /// Ends both waits. It is her own word to ask for replies, so it lifts a stop that the page shows, and no later one.
    pub fn ask(&self) -> anyhow::Result<()> {
        if self.view.borrow().asking.has_stopped {
            Mailbox::of(&self.reporter()?).resume()?;
            self.show(|view| (view.asking.has_stopped, view.asking.trouble) = (false, None));
        }
        self.tend_now.notify_one();
        self.ask_now.notify_one();
        Ok(())
    }

    /// The same, and that one asking may waive what cannot be proved.
    pub fn ask_anyway(&self) -> anyhow::Result<()> {
        *self.ask_anyway.lock() = Some(Avoided::for_replies(&self.reporter()?));
        self.ask()
    }

    pub fn show_older(&self) {
        self.record_rows.fetch_add(record::ROWS, Relaxed);
        self.look();
    }

    pub fn posted(&self) {
        self.look();
        self.tend_now.notify_one();
    }

    pub async fn change_outbox(
        &self,
        change: impl FnOnce(Outbox) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let reporter = self.reporter()?;
        tokio::task::spawn_blocking(move || change(Outbox::of(&reporter))).await?.map(|()| self.posted())
    }

    async fn tend_outbox(&self) {
        while !self.closing.is_cancelled() {
            let watched = async { Outbox::of(&self.reporter()?).watch(true, self).await };
            let watched = watched.await;
            let stall = watched.as_ref().err().map(|why| format!("{why:#}"));
            self.view.send_if_modified(|view| {
                !self.closing.is_cancelled() && std::mem::replace(&mut view.stall, stall) != view.stall
            });
            let wait = match watched {
                Ok(()) => LOOK_EVERY,
                Err(why) => {
                    self.show(|view| view.sending.clear());
                    if !why.is::<Interrupted>() {
                        tracing::warn!("the outbox waits: {why:#}");
                    }
                    FIRST_WAIT
                }
            };
            self.closing.run_until_cancelled(timeout(wait, self.tend_now.notified())).await;
        }
    }

    async fn ask_for_replies(&self) {
        let (mut wait, mut due) = (Duration::ZERO, Instant::now());
        loop {
            let is_asked = tokio::select! {
                biased;
                () = self.closing.cancelled() => return,
                () = self.expect_replies.notified() => {
                    (wait, due) = (FIRST_WAIT, Instant::now());
                    continue;
                }
                asked = timeout(wait, self.ask_now.notified()) => asked.is_ok(),
            };
            wait = if is_asked { FIRST_WAIT } else { wait.mul_f32(1.5).clamp(FIRST_WAIT, LONGEST_WAIT) };
            let Ok(reporter) = self.reporter() else { continue };
            // Behind an upload its round trips may be late, so it then asks only as often as it must.
            let is_timely = self.view.borrow().sending.is_empty() || due <= Instant::now();
            let mailbox = Mailbox::of(&reporter);
            // It looks again under the view's lock, since she may be lifting the stop.
            mailbox.has_stopped().then(|| self.show(|view| view.asking.has_stopped |= mailbox.has_stopped()));
            let has_stopped = self.view.borrow().asking.has_stopped || self.closing.is_cancelled();
            if !has_stopped && (is_asked || mailbox.expects_replies() && is_timely) {
                due = Instant::now() + LONGEST_WAIT - FIRST_WAIT;
                self.collect(&reporter).await;
            } else {
                wait = FIRST_WAIT;
            }
        }
    }

    async fn collect(&self, reporter: &Reporter) {
        self.show(|view| view.asking.is_under_way = true);
        let host = UnderPolicy(self, Avoided::for_replies(reporter));
        self.look();
        let anyway = self.ask_anyway.lock().take().is_some_and(|policy| policy == host.1);
        self.show(|view| _ = view.asking.would_waive.take_if(|_| anyway));
        let (trouble, unproved) = match Mailbox::of(reporter).collect(Settings::default(), None, anyway, &host).await {
            Ok(mut collected) => {
                host.tell_waived(&collected.waived);
                self.show(|view| {
                    view.asking.would_waive = collected.would_waive().if_any().filter(|_| !anyway).cloned()
                });
                if !collected.new.is_empty() {
                    // An editor who replies has fetched the item.
                    self.tend_now.notify_one();
                    self.expect_replies.notify_one();
                }
                let passed_over = collected.passed_over.iter().map(|why| format!("{why:#}")).collect();
                self.show(|view| {
                    (view.asking.passed_over, view.asking.has_stopped) = (passed_over, collected.has_stopped)
                });
                let tallies = collected.tallies.iter().chain(&collected.idle_tallies);
                (collected.troubles.pop().or(collected.unjudged), tallies.map(|tally| tally.unproved.trips).sum())
            }
            Err(why) => (Some(why), 0),
        };
        self.look();
        let is_outdated = host.is_outdated(&self.view.borrow());
        is_outdated.then(|| self.ask_now.notify_one());
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.show(|View { asking, .. }| {
            asking.is_under_way = false;
            asking.answered_ms = trouble.is_none().then_some(now_ms).or(asking.answered_ms);
            asking.unproved_round_trips += unproved;
            asking.trouble = trouble.filter(|_| !is_outdated).map(|why| format!("{why:#}"));
        });
    }
}

fn add(all: &mut Option<Waiver>, waived: &Waiver) {
    *all = all.take().unwrap_or_default().and(waived).if_any().cloned();
}

/// Shows that a route is being sought for an item, until it is dropped.
struct Connecting<'a>(&'a Office, ItemId);

impl<'a> Connecting<'a> {
    fn begin(office: &'a Office, id: ItemId) -> Self {
        office.show(|view| {
            view.connecting.push(id);
            view.stall = None;
        });
        Self(office, id)
    }
}

impl Drop for Connecting<'_> {
    fn drop(&mut self) {
        self.0.show(|view| view.connecting.retain(|id| *id != self.1));
    }
}

/// For work under her policy for replies, which must stop when she changes that.
struct UnderPolicy<'a>(&'a Office, Avoided);

impl UnderPolicy<'_> {
    fn is_outdated(&self, view: &View) -> bool {
        view.home.as_ref().is_some_and(|home| home.replies_policy != self.1)
    }
}

impl Host for UnderPolicy<'_> {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        self.0.connect(reporter, profile).await
    }

    async fn stopped(&self) {
        let mut view = self.0.view.subscribe();
        self.0.closing.run_until_cancelled(view.wait_for(|view| self.is_outdated(view))).await;
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        self.0.tell(item, news);
    }

    fn tell_waived(&self, waived: &Waiver) {
        self.0.show(|view| add(&mut view.asking.waived, waived));
    }
}

impl Host for Office {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        let _shown = profile.item.map(|tag| Connecting::begin(self, ItemId::new(&self.key.public(), tag)));
        let reached = async { Ok(Line::when_ready(Client::start(reporter, profile)?).await?.0) }.await;
        let is_stranded = match reached.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(Refusal::NoRelayAnswers | Refusal::BureauSilent) => reporter.has_been_away(),
            refusal => refusal == Some(&Refusal::NoVolunteerKnown),
        };
        self.show(|view| view.is_stranded = is_stranded);
        reached.inspect(|_| reporter.note_contact())
    }

    async fn stopped(&self) {
        self.closing.cancelled().await;
    }

    async fn hurried(&self) {
        self.tend_now.notified().await;
    }

    fn tell_waived(&self, waived: &Waiver) {
        self.show(|view| add(&mut view.waived_for_items, waived));
    }

    fn tell_asked(&self, items: &[Item], failure: Option<&anyhow::Error>) {
        self.show(|view| {
            view.unanswered.retain(|id, _| items.iter().all(|item| item.id != *id));
            view.unanswered
                .extend(failure.iter().flat_map(|why| items.iter().map(move |it| (it.id, format!("{why:#}")))));
        });
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        match news {
            News::Leaving(masthead, bytes) => {
                let sealed_to = masthead.editors.iter().filter(|card| item.sealed_to.contains(&card.key));
                let editors = sealed_to.map(|card| card.name.clone()).collect();
                let sending =
                    Sending { id: item.id, editors, bytes, held_bytes: 0, unproved_round_trips: 0, trouble: None };
                self.show(|view| view.sending.push(sending));
            }
            News::Progress(progress, line) => self.show(|view| {
                let Some(sending) = view.sending.iter_mut().find(|it| it.id == item.id) else { return };
                sending.unproved_round_trips = line.tally().borrow().unproved.trips;
                (sending.held_bytes, sending.trouble) = match progress {
                    Progress::Held(bytes) => (bytes, None),
                    Progress::Checking(_) => (sending.bytes, None),
                    Progress::Waiting(why) => (sending.held_bytes, Some(why)),
                };
            }),
            News::Arrived(_) | News::MayHaveArrived => {}
            News::Fetched => {
                // If her home cannot be read, the next look says so.
                if let Ok(Ok(disowned)) = self.reporter().map(|reporter| alibi_newsroom::disownings::known(&reporter)) {
                    self.show(|view| {
                        let known = view.home.iter().flat_map(|home| &home.items).find(|known| known.id == item.id);
                        let opening = known.map(|it| it.opening.clone()).unwrap_or_default();
                        view.fetched.push(Posted::of(item, opening, disowned.as_ref()));
                    });
                }
                self.look();
                self.expect_replies.notify_one();
            }
            News::Kept(_) => {
                self.look();
                self.expect_replies.notify_one();
            }
            News::Stored(_) | News::Delayed(_) | News::Lost | News::Orphaned | News::Disowned(_) | News::Renamed(_) => {
                self.look();
                let id = if let News::Renamed(former) = news { former } else { item.id };
                self.show(|view| view.sending.retain(|it| it.id != id));
                if matches!(news, News::Stored(_)) {
                    self.expect_replies.notify_one();
                }
            }
        }
    }
}
