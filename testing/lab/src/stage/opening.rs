//! Bringing a network up from nothing, as an operator would: the witnesses, the directory, the roster, the log, then the rest.

use std::time::{Duration, Instant};

use alibi_base::BadInput;
use alibi_earth::NodeId;
use anyhow::{Context, bail, ensure};
use rayon::prelude::*;

use super::Stage;
use super::addresses::SERVICE_PORT;
use super::cast::{Member, Part};

/// How long the network may take to come up, other hosts' late starts included.
const PATIENCE: Duration = Duration::from_secs(90);
/// When no relay has been listed for this long, the rest are taken to be refused or unreachable.
const QUIET: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(20);

impl Stage {
    /// Creates this host's nodes, and returns when the directory lists the network.
    pub fn open(&self) -> anyhow::Result<()> {
        if self
            .data
            .read_dir()
            .is_ok_and(|mut entries| entries.any(|entry| entry.is_ok_and(|e| e.file_name() != "lost+found")))
        {
            bail!(BadInput(format!("{} is not empty; give --resume to start again on it", self.data.display())));
        }
        self.write_homes()?;
        for id in self.own(|part| matches!(part, Part::Witness(_))) {
            alibi_witness::create(&self.home(id))?;
            self.launch(id)?;
        }
        self.create(|part| matches!(part, Part::Directory(_)))?;
        self.enrol(|_, part| !matches!(part, Part::Client(_)))?;
        self.create(|part| matches!(part, Part::Log { .. }))?;
        self.launch_all()?;
        self.enrol(|host, part| host == self.host && matches!(part, Part::Client(_)))?;
        self.await_listing()
    }

    /// Starts this host's nodes again on their disks, after everything on it has died.
    pub fn reopen(&self) -> anyhow::Result<()> {
        ensure!(self.data.is_dir(), BadInput(format!("{} has no run to resume", self.data.display())));
        self.write_homes()?;
        self.launch_all()?;
        if self.own(|part| matches!(part, Part::Client(_))).is_empty() { Ok(()) } else { self.await_listing() }
    }

    fn own(&self, wanted: impl Fn(Part) -> bool) -> Vec<NodeId> {
        self.cast.on_host(self.host).filter(|(_, member)| wanted(member.part)).map(|(id, _)| id).collect()
    }

    fn write_homes(&self) -> anyhow::Result<()> {
        let nodes = self.own(|part| !matches!(part, Part::Client(_)));
        nodes.into_par_iter().try_for_each(|id| self.write_home(id)).context("cannot write the nodes' homes")
    }

    fn create(&self, wanted: fn(Part) -> bool) -> anyhow::Result<()> {
        self.own(wanted).into_par_iter().try_for_each(|id| {
            let (created, name) = (self.node_command(id)?.arg("--create").status()?, &self.cast.member(id).name);
            ensure!(created.success(), "cannot create {name}; see {}", self.logs.display());
            self.launch(id)
        })
    }

    fn enrol(&self, wanted: impl Fn(usize, Part) -> bool) -> anyhow::Result<()> {
        let members = self.cast.members.iter().filter(|member| wanted(member.host, member.part));
        let (members, start): (Vec<_>, _) =
            (members.filter_map(|member| self.enrolment(member)).collect(), Instant::now());
        while let Err(error) = self.runtime.block_on(self.admin.enrol(members.clone())) {
            self.check_progress(start).with_context(|| format!("the directory did not come up: {error}"))?;
        }
        Ok(())
    }

    /// The cooperative's own nodes come last among the ids, and start first.
    fn launch_all(&self) -> anyhow::Result<()> {
        let service = |member: &Member| {
            let Part::Endpoint(index) = member.part else { return None };
            Some((member.at(SERVICE_PORT), Duration::from_secs_f64(self.world.endpoints[index].service_ms / 1e3)))
        };
        let services: Vec<_> = self.cast.on_host(self.host).filter_map(|(_, member)| service(member)).collect();
        self.seating.ahead(|| super::echo::start(&services, &self.served)).context("cannot start the echo service")?;
        self.own(|part| self.starts_up(part)).into_iter().rev().par_bridge().try_for_each(|id| self.launch(id))
    }

    fn await_listing(&self) -> anyhow::Result<()> {
        let listable = |part| matches!(part, Part::Relay(_) | Part::Endpoint(_)) && self.starts_up(part);
        let mut missing: Vec<_> = self.cast.members.iter().filter(|member| listable(member.part)).collect();
        let (start, mut last_listed, directory) = (Instant::now(), Instant::now(), self.directory());
        loop {
            let (before, view) = (missing.len(), directory.view());
            missing.retain(|member| !view.entries.contains_key(&member.key));
            drop(view);
            if missing.len() < before {
                last_listed = Instant::now();
            }
            let endpoint = missing.iter().find(|member| matches!(member.part, Part::Endpoint(_)));
            if missing.is_empty() || (endpoint.is_none() && last_listed.elapsed() > QUIET) {
                missing.iter().for_each(|member| tracing::debug!(member.name, "not listed"));
                tracing::info!(not_listed = missing.len(), "the network is up");
                return Ok(());
            }
            self.check_progress(start)
                .with_context(|| format!("the directory doesn't list {}", missing[missing.len() - 1].name))?;
            std::thread::sleep(LOOK_EVERY.max(start.elapsed() / 10));
        }
    }

    fn check_progress(&self, start: Instant) -> anyhow::Result<()> {
        if let Some(&(id, status)) = self.processes.crashed().first() {
            bail!("{} ended ({status}); see {}", self.cast.member(id).name, self.logs.display());
        }
        ensure!(start.elapsed() < PATIENCE, "gave up after {} s; see {}", PATIENCE.as_secs(), self.logs.display());
        Ok(())
    }
}
