//! `lab run`: starts this host's nodes, drives the world, reads the log back and judges the promises.

mod costs;
mod findings;
pub(crate) mod output;
pub(crate) mod readback;
pub(crate) mod recorder;
mod seconds;

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use alibi_base::files;
use alibi_net::clock;
use alibi_world::World;
use anyhow::Context;
use costs::{Measured, Reading};
use findings::Findings;
pub use findings::merge;
use output::Output;
use recorder::{Input, Recorder};
use seconds::Seconds;

use crate::director::Director;
use crate::load::Crews;
use crate::minority::BadDisks;
use crate::stage::{Folders, Split, Stage};
use crate::timeline::Timeline;

/// How long the clients may take to build their first circuits before the load starts anyway.
const SETTLING: Duration = Duration::from_secs(20);
/// Load starts sooner if no client has settled for this long.
const SETTLING_QUIET: Duration = Duration::from_secs(2);
/// How long the clients may take, after the load, to have their last receipts saved.
const DRAINING: Duration = Duration::from_secs(15);
/// Memory is read about this often.
const READING_EVERY_S: f64 = 60.0;

#[derive(Debug, Clone)]
pub struct Options {
    pub out: PathBuf,
    /// The share of clients whose history and receipts are written out.
    pub keep_clients: f64,
    pub data: Option<PathBuf>,
    pub split: Option<Split>,
    /// Joins a split run that is under way, on the disks in `data`.
    pub resume: bool,
}

/// Returns whether every promise held.
pub fn run(world: World, options: &Options) -> anyhow::Result<bool> {
    let needs_tcp = world.settings.network.udp_blocked > 0.0;
    anyhow::ensure!(!needs_tcp, alibi_base::BadInput::new("only `lab sim` runs a world with udp_blocked"));
    let (start_ns, split) = (clock::raw_ns(), options.split.as_ref());
    let since_start_s = |raw_ns: u64| (raw_ns - start_ns) as f64 / 1e9;
    split.map(Split::check).transpose()?;
    std::fs::create_dir_all(&options.out).map_err(|why| files::blame(&options.out, why))?;
    let data = match &options.data {
        Some(data) => data.clone(),
        None => tempfile::Builder::new().prefix("homes-").tempdir_in(&options.out)?.keep(),
    };
    let scratch = options.data.is_none().then(|| data.clone());
    let stage = Stage::new(world, &Folders { logs: options.out.join("logs"), data, scratch }, split)?;
    let Output { kept, history, .. } = Output::create(&stage, &options.out, options.keep_clients)?;
    if options.resume {
        stage.reopen()?
    } else {
        stage.open()?
    }

    let settings = &stage.world.settings;
    let (mut recorder, (sender, inputs)) = (Recorder::new(&stage, history, &kept), mpsc::channel());
    let mut crews = Crews::start(&stage, sender.clone())?;
    let until_begin_s = || split.map(|split| split.begin_at_s as f64 - clock::wall().as_secs_f64());
    let patience = until_begin_s().map_or(crews.ramp() + SETTLING, |seconds| Duration::from_secs_f64(seconds.max(0.0)));
    settle(&mut recorder, &inputs, crews.clients(), patience)?;
    let ready_s = since_start_s(clock::raw_ns());
    tracing::info!(settled = recorder.settled.len(), clients = crews.clients(), "ready after {ready_s:.1} s");

    let timeline = Timeline::at(-settings.warmup_s - until_begin_s().unwrap_or(0.0));
    recorder.timeline = timeline;
    crews.offer_load(timeline.raw_ns(-settings.warmup_s), timeline.raw_ns(settings.duration_s));
    let director = Director::new(&stage, crews, timeline, sender, options.resume);
    let (mut measured, mut bad_disks) = std::thread::scope(|scope| {
        let recording = std::thread::Builder::new().name("recorder".into());
        let recording = recording.spawn_scoped(scope, || recorder.record_all(inputs))?;
        let measured = drive(&stage, director, timeline);
        recording.join().expect("the recorder doesn't panic").context("cannot write the history")?;
        measured
    })?;

    let caught_up = bad_disks.await_none(&stage, timeline);
    tracing::info!("reading the log");
    let sessions = options.resume.then(|| recorder.sessions.iter().copied().collect());
    let read = readback::read_back(&stage, &mut recorder.judge, &kept, sessions, options.out.join(output::EXPORT));
    (measured.ready_s, measured.proving_s) = (ready_s, recorder.first_proved_ns.map(since_start_s));
    let crashed = stage.processes.crashed().into_iter();
    measured.crashed = crashed.map(|(id, status)| format!("{} ({status})", stage.cast.member(id).name)).collect();
    let (summary, unread) = match &read {
        Err(why) if readback::is_silence(why) => (recorder.judge.finish_unread(), "are unchecked"),
        _ => (recorder.judge.finish(), "count as lost"),
    };
    let (findings, world) = (Findings { summary, measured }, stage.world.clone());
    if let Some(split) = split {
        findings.save(&options.out)?;
        stage.linger(split.linger);
    }
    drop(stage);
    let held = findings.report(&world, &options.out)?;
    read.with_context(|| format!("cannot read the log back, so the unread receipts {unread}"))?;
    caught_up.map(|()| held)
}

/// Waits until each client can send, or knows that it cannot.
fn settle(recorder: &mut Recorder, inputs: &Receiver<Input>, clients: usize, patience: Duration) -> anyhow::Result<()> {
    let start = Instant::now();
    while recorder.settled.len() < clients && start.elapsed() < patience {
        let wait = if recorder.settled.len() * 2 > clients { SETTLING_QUIET } else { patience };
        let Ok(input) = inputs.recv_timeout(wait.min(patience.saturating_sub(start.elapsed()))) else { break };
        recorder.record(input)?;
    }
    Ok(())
}

/// Performs the events while the load runs. However that ends, the clients are gone afterwards.
fn drive(stage: &Stage, mut director: Director, timeline: Timeline) -> anyhow::Result<(Measured, BadDisks)> {
    let duration_s = stage.world.settings.duration_s;
    let steps = (duration_s / READING_EVERY_S).ceil() as u32;
    let read_at = |step| {
        timeline.sleep_until(duration_s * f64::from(step) / f64::from(steps));
        Reading::take(stage)
    };
    let (performed, readings, by_second) = std::thread::scope(|scope| {
        let reading = scope.spawn(|| (0..=steps).map(read_at).collect::<Vec<_>>());
        let watching = scope.spawn(|| Seconds::watch(stage, timeline));
        let performed = director.run_until(duration_s).and_then(|()| director.restore_replicas());
        let performed = performed.inspect_err(|error| tracing::error!("{error:#}"));
        let calm = "reading meters doesn't panic";
        (performed, reading.join().expect(calm), watching.join().expect(calm))
    });
    let (crews, start) = (director.crews.ids(), Instant::now());
    while start.elapsed() < DRAINING && crews.iter().any(|&id| stage.processes.is_running(id)) {
        std::thread::sleep(DRAINING / 500);
    }
    crews.into_iter().try_for_each(|id| stage.processes.kill(id))?;
    performed?;
    let measured = Measured {
        by_second,
        events_without_a_leader: director.missed,
        disk_faults_skipped: director.bad_disks.skipped,
        ..Measured::new(&readings)
    };
    Ok((measured, director.bad_disks))
}
