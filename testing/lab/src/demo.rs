//! `alibi demo`: a small network of real processes, used through the commands that reporters and editors use.

use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use alibi_earth::NodeId;
use alibi_net::seam;
use alibi_proof::Reason;
use alibi_protocol::Invitation;
use alibi_records::roster::{Member, Role};
use alibi_world::{Client, Endpoint, Hijack, Node, Place, Policy, Relay, World};
use anyhow::{bail, ensure};
use serde_json::Value;

use crate::stage::{Folders, Stage, echo};

const PARIS: Place = Place::new(48.8566, 2.3522);
const MADRID: Place = Place::new(40.4168, -3.7038);
const SYDNEY: Place = Place::new(-33.8688, 151.2093);
const SINGAPORE: Place = Place::new(1.29, 103.85);
const SAO_PAULO: Place = Place::new(-23.55, -46.63);
/// The first states that her clock is steady. The others leave the timing to their clients.
const REPORTERS: [(&str, Place); 3] = [("Madrid, ES", MADRID), ("Sydney, AU", SYDNEY), ("Singapore, SG", SINGAPORE)];
/// One more reporter has yet to join, and is on a weak Wi-Fi.
const NEWCOMERS_LOSS: f64 = 0.005;
const BUREAU: &str = "paris";
const VOLUNTEERS_A_CITY: u32 = 5;
/// How often a step is tried on a machine that keeps delaying it, and the rest between two tries.
const TRIES: u32 = 12;
const REST: Duration = Duration::from_secs(2);
/// Why a round trip may be Unproved when only this machine has delayed it.
const DELAYS: [Reason; 5] =
    [Reason::TooSlow, Reason::LegTooSlow, Reason::LostCell, Reason::TimedOut, Reason::MissingLegTime];
/// Where someone who keeps the demo up may start services of her own, to try files and the proxy.
const LOCAL_SERVICES: [(&str, u16); 2] = [("inbox", 7800), ("web", 8000)];
const RECEIPTS: &str = "receipts.jsonl";

struct Demo<'a> {
    stage: &'a Stage,
    folder: &'a Path,
}

/// A message that went in one round trip.
struct Sent {
    story: String,
    receipt: Value,
}

/// What came of one `alibi send`.
struct Tried {
    answered: bool,
    /// Whether that command succeeded, and its story's audit too.
    passed: bool,
    receipts: Vec<Value>,
}

/// Fails unless every step came out as it says. With `keep`, the network then stays up until the process is ended.
pub fn demo(keep: bool) -> anyhow::Result<()> {
    let (start, (stage, folder)) = (Instant::now(), set_up(world())?);
    let demo = Demo { stage: &stage, folder: &folder };
    println!("Starting a network on this machine. Each packet is delayed as it would be between the real places.");
    let shown = stage.open().and_then(|()| {
        let processes: usize = stage.processes.usage().values().map(|role| role.processes).sum();
        println!("{} processes are up after {:.1} s.", processes - 1, start.elapsed().as_secs_f64());
        demo.show()
    });
    shown.inspect_err(|_| print_logs(stage.logs()))?;
    println!("\nEvery step came out as it should, in {:.1} s.", start.elapsed().as_secs_f64());
    if keep {
        demo.suggest()?;
        loop {
            std::thread::park();
        }
    }
    Ok(())
}

/// Starts a world's nodes, with no load and no events, and has each of its clients join as a reporter. It stays up
/// until the process is ended.
pub fn serve(world: World) -> anyhow::Result<()> {
    let (stage, folder) = set_up(world)?;
    stage.open().inspect_err(|_| print_logs(stage.logs()))?;
    let demo = Demo { stage: &stage, folder: &folder };
    for (index, client) in stage.world.clients.iter().enumerate() {
        let reporter = stage.cast.client(index);
        let town = client.hint().map(|town| format!("{},{}", town.lat, town.lon));
        demo.join(reporter, town.as_deref(), !client.is_virtual)?;
        demo.write_script(&client.name, reporter)?;
    }
    demo.write_script("editor", demo.editor())?;
    println!("The network stays up until Ctrl-C. Each script in {} is `alibi` for one person.", folder.display());
    loop {
        std::thread::park();
    }
}

/// A stage in a folder of its own, which goes when the process ends.
fn set_up(world: World) -> anyhow::Result<(Stage, PathBuf)> {
    let folder = tempfile::Builder::new().prefix("alibi-demo-").tempdir()?.keep();
    let folders = Folders { logs: folder.join("logs"), data: folder.join("nodes"), scratch: Some(folder.clone()) };
    let mut stage = Stage::new(world, &folders, None)?;
    stage.local_services = &LOCAL_SERVICES;
    Ok((stage, folder))
}

/// Every step that must prove has 30 ms or more to spare, on any circuit that can prove it.
fn world() -> World {
    let mut world = World::default();
    world.settings.network.stretch = [1.0, 1.02];
    (world.settings.infrastructure.shards, world.settings.infrastructure.planners) = (1, 1);
    // With volunteers in Paris too, a circuit from Madrid could spend its room by going to and fro.
    for (city, centre) in [("madrid", MADRID), ("sydney", SYDNEY), ("singapore", SINGAPORE)] {
        let volunteer = |n| Relay::new(format!("{city}-{n}"), centre.travel(f64::from(n) * 70.0, 8_000.0));
        world.relays.extend((0..VOLUNTEERS_A_CITY).map(volunteer));
    }
    for (city, place) in [("paris", PARIS), ("sydney", SYDNEY), ("singapore", SINGAPORE), ("sao-paulo", SAO_PAULO)] {
        world.relays.push(Relay::landmark(format!("landmark-{city}"), place));
    }
    world.endpoints.push(Endpoint { name: BUREAU.into(), place: PARIS, service_ms: 0.0 });
    world.clients.extend(REPORTERS.map(|(city, place)| Client::new(city.into(), place, 0, Policy::default())));
    let mut newcomer = Client::new("newcomer".into(), MADRID, 0, Policy::default());
    newcomer.last_mile.loss = NEWCOMERS_LOSS;
    world.clients.push(newcomer);
    world
}

impl Demo<'_> {
    fn show(&self) -> anyhow::Result<()> {
        let [madrid, sydney, singapore] = [0, 1, 2].map(|client| self.stage.cast.client(client));
        std::thread::scope(|scope| {
            let join =
                |client: usize| self.join(self.stage.cast.client(client), Some(REPORTERS[client].0), client == 0);
            let joining = [0, 1, 2].map(|client| scope.spawn(move || join(client)));
            joining.into_iter().try_for_each(|one| one.join().expect("joining doesn't panic"))
        })?;
        println!("Reporters in Madrid, Sydney and Singapore have joined. Their bureau is in Paris.");
        println!(
            "The one in Madrid has stated that her clock is steady. The others' are trusted only on a physical machine."
        );

        println!("\n1. From Madrid, never through China. A fast enough round trip had no time to go there.");
        let Sent { story: straight, receipt } = self.prove(madrid, "straight", &["--never", "CN"])?;
        ensure!(receipt["timing"] == "own", "her own clock should have timed it");

        println!("\n2. From Sydney, never through China, which the direct way crosses. Landmarks give the alibi.");
        let Sent { story: around, receipt } = self.prove(sydney, "around", &["--never", "CN"])?;
        ensure!(!landmarks(&receipt).is_empty(), "it should have gone around China");
        let timing = alibi_client::timing(false).name();
        ensure!(receipt["timing"] == timing, "on this machine its timing should have been `{timing}`");

        println!("\n3. From Singapore, never twice: no country may carry both the first leg and the last.");
        let Sent { story: twice, receipt } = self.prove(singapore, "twice", &["--never-twice"])?;
        ensure!(receipt["regions"]["never_twice"] == true, "its receipt should have been for never-twice");
        ensure!(landmarks(&receipt).len() >= 2, "two landmarks should have proved it");

        println!("\n4. From Madrid again, but the reply is hijacked through China. It arrives, too late to prove.");
        persist("hijacked", |story| {
            let Tried { answered, mut receipts, .. } =
                self.hijacked("CN", || self.try_once(madrid, story, &["--never", "CN"]))?;
            ensure!(!receipts.iter().any(is_proved), "a hijacked round trip must not be Proved");
            Ok(receipts
                .pop()
                .filter(|last| answered && last["reason"] == Reason::TooSlow.name() && receipts.is_empty()))
        })?;

        println!("\n5. From Madrid, never through France. No circuit could prove that, so nothing is sent.");
        let served = self.stage.served.count();
        let refused = !self.send(madrid, "refused", &["--never", "FR"])?.status.success();
        ensure!(refused && served == self.stage.served.count(), "it should have been refused");
        self.audit([&straight, &around, &twice])
    }

    fn audit(&self, stories: [&str; 3]) -> anyhow::Result<()> {
        let (editor, stories) = (self.editor(), stories.map(|story| ["--story", story]).concat());
        println!("\n6. An editor audits the first three stories, and anyone can recheck their receipts offline.");
        let audit = self.aloud(editor, &[&["audit"][..], &stories, &["--export", RECEIPTS]].concat())?;
        let verify = self.aloud(editor, &["verify", RECEIPTS, "--network", "network.toml"])?;
        ensure!(audit.status.success() && verify.status.success(), "the audit should have passed");
        Ok(())
    }

    fn editor(&self) -> NodeId {
        self.stage.cast.runner(0)
    }

    fn invite(&self, reporter: NodeId) -> anyhow::Result<String> {
        let (stage, member) = (self.stage, self.stage.cast.member(reporter));
        let invited = Member { key: member.key, name: member.name.clone(), role: Role::Invitation };
        stage.runtime.block_on(stage.admin.enrol(vec![invited]))?;
        Ok(Invitation::new(&stage.cast.identity(reporter), stage.network.clone(), stage.contacts(0)).to_string())
    }

    /// Turns a client of the world into a reporter who has used an invitation.
    fn join(&self, reporter: NodeId, town: Option<&str>, steady: bool) -> anyhow::Result<()> {
        let mut join = self.command(reporter, &["join", &self.invite(reporter)?])?;
        join.args(town.map(|town| format!("--at={town}"))).args(steady.then_some("--steady"));
        let (mut joined, mut more) = (join.output()?, 1..TRIES);
        while joined.status.code() == Some(1) && more.next().is_some() {
            println!("A reporter tries again to join. {}", String::from_utf8_lossy(&joined.stderr).trim_end());
            joined = join.output()?;
        }
        ensure!(joined.status.success(), "cannot join: {}", String::from_utf8_lossy(&joined.stderr));
        Ok(())
    }

    /// Runs `step`, and hijacks all that the bureau sends from the moment that its request reaches the service.
    fn hijacked<T>(&self, country: &str, step: impl FnOnce() -> anyhow::Result<T> + Send) -> anyhow::Result<T>
    where
        T: Send,
    {
        let (country, from) = (country.parse()?, Some(Node::Endpoint(0)));
        let hijack = Hijack { country, share: 1.0, for_s: 0.0, within_km: None, from, to: None };
        let (stage, served) = (self.stage, self.stage.served.count());
        let reroute = |hijack| {
            stage.links.set_hijack(0, hijack);
            stage.earth.reroute();
        };
        let outcome = std::thread::scope(|scope| {
            let (held, step) = (stage.served.hold_next(), scope.spawn(step));
            while !step.is_finished() && stage.served.count() == served {
                std::thread::sleep(Duration::from_millis(1));
            }
            reroute(Some(hijack));
            drop(held);
            step.join().expect("a step doesn't panic")
        });
        reroute(None);
        outcome
    }

    fn send(&self, reporter: NodeId, story: &str, policy: &[&str]) -> anyhow::Result<Output> {
        self.aloud(
            reporter,
            &[&["send", "Hello"][..], policy, &["--story", story, "--service", echo::SERVICE]].concat(),
        )
    }

    /// Sends a message until one round trip has carried and proved it.
    fn prove(&self, reporter: NodeId, story: &str, policy: &[&str]) -> anyhow::Result<Sent> {
        persist(story, |story| {
            let Tried { passed, mut receipts, .. } = self.try_once(reporter, story, policy)?;
            let was_delayed = |receipt: &Value| DELAYS.iter().any(|reason| receipt["reason"] == reason.name());
            ensure!(receipts.iter().all(|it| is_proved(it) || was_delayed(it)), "it should have been Proved");
            Ok(receipts.pop().filter(|last| passed && is_proved(last) && receipts.is_empty()))
        })
    }

    /// Sends a message, and then fetches and describes its receipts.
    fn try_once(&self, reporter: NodeId, story: &str, policy: &[&str]) -> anyhow::Result<Tried> {
        let (sent, export) = (self.send(reporter, story, policy)?, format!("{story}.jsonl"));
        let answered = sent.stdout == b"Hello";
        ensure!(answered || sent.stdout.is_empty() && !sent.status.success(), "the reply is not the message");
        let audit = self.command(self.editor(), &["audit", "--story", story, "--export", &export])?.output()?;
        let Ok(lines) = std::fs::read_to_string(self.stage.home(self.editor()).path().join(export)) else {
            println!("     The log could not be read. {}", String::from_utf8_lossy(&audit.stderr).trim_end());
            return Ok(Tried { answered, passed: false, receipts: Vec::new() });
        };
        let receipts: Vec<Value> = lines.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        ensure!(!sent.status.success() || receipts.iter().any(is_proved), "send's exit code disagrees with the log");
        receipts.iter().for_each(describe);
        Ok(Tried { answered, passed: sent.status.success() && audit.status.success(), receipts })
    }

    /// A command as one person would run it: at her place, and in her own folder.
    fn command(&self, person: NodeId, arguments: &[&str]) -> anyhow::Result<Command> {
        let (mut command, home) = (self.stage.command(person)?, self.stage.home(person));
        std::fs::create_dir_all(home.path())?;
        command.args(arguments).env("ALIBI_HOME", home.path()).current_dir(home.path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok(command)
    }

    fn aloud(&self, person: NodeId, arguments: &[&str]) -> anyhow::Result<Output> {
        println!("   $ alibi {}", arguments.join(" "));
        let output = self.command(person, arguments)?.output()?;
        for stream in [&output.stdout, &output.stderr] {
            String::from_utf8_lossy(stream).lines().for_each(|line| println!("{}", format!("     {line}").trim_end()));
        }
        Ok(output)
    }

    /// Writes a small script that runs this program at a person's place.
    fn write_script(&self, name: &str, person: NodeId) -> anyhow::Result<()> {
        use std::os::unix::fs::PermissionsExt;
        let (seam, home) = (self.stage.earth.seam(person), quoted(self.stage.home(person).path()));
        let (script, program) = (self.folder.join(name), quoted(&std::env::current_exe()?));
        let text = format!("#!/bin/sh\n{}={seam} ALIBI_HOME={home} exec {program} \"$@\"\n", seam::VARIABLE);
        std::fs::write(&script, text)?;
        Ok(std::fs::set_permissions(&script, std::fs::Permissions::from_mode(0o700))?)
    }

    fn suggest(&self) -> anyhow::Result<()> {
        let cast = &self.stage.cast;
        let people = [cast.client(0), cast.client(1), cast.client(2), cast.client(3), self.editor()];
        for (name, person) in ["madrid", "sydney", "singapore", "newcomer", "editor"].into_iter().zip(people) {
            self.write_script(name, person)?;
        }
        std::fs::write(self.folder.join("invitation.txt"), self.invite(cast.client(3))? + "\n")?;
        alibi_base::files::write_toml(&self.folder.join("network.toml"), &self.stage.network)?;
        println!(
            "\nThe network stays up until Ctrl-C. In another terminal, each of these scripts is `alibi` for one person:\n\n  \
             cd {}\n  \
             ./madrid send 'Hello again' --service echo --never CN --story mine\n  \
             ./sydney doctor --service echo --never CN\n  \
             ./editor audit --story mine --never CN --export mine.jsonl\n  \
             ./editor verify mine.jsonl --network network.toml\n\n  \
             ./editor inbox --folder inbox 2> inbox.log &\n  \
             ./madrid post --story harbour --never CN --message 'The crane fell' network.toml\n  \
             ./editor desk fetch --out items\n  \
             ./editor desk reply items/* 'Is anyone hurt?'\n  \
             ./madrid replies\n\n  \
             cat invitation.txt; ./newcomer app &\n  \
             ./editor desk app",
            quoted(self.folder)
        );
        Ok(())
    }
}

/// Tries a step until it gives a receipt. Each try has a story of its own, since an Unproved receipt stays in the log.
fn persist(name: &str, step: impl Fn(&str) -> anyhow::Result<Option<Value>>) -> anyhow::Result<Sent> {
    for number in 1..=TRIES {
        let story = if number == 1 { name.to_owned() } else { format!("{name}-{number}") };
        if number > 1 {
            println!("   That try failed. A busy machine delays packets, and timing cannot tell that from a detour.");
            println!("   Any receipt of it stays in the log. This is try {number} of {TRIES}, under a new story.");
            std::thread::sleep(REST);
        }
        if let Some(receipt) = step(&story)? {
            return Ok(Sent { story, receipt });
        }
    }
    bail!("this step failed {TRIES} times; if this machine is busy, run the demo again when it is quieter")
}

fn is_proved(receipt: &Value) -> bool {
    receipt["verdict"] == "proved"
}

fn describe(receipt: &Value) {
    let each_us = receipt["stage_rtt_us"].as_array().into_iter().flatten().filter_map(Value::as_f64);
    let stages = Vec::from_iter(each_us.map(|time_us| format!("{:.1} ms", time_us / 1e3))).join(", ");
    let took = if stages.is_empty() { stages } else { format!(" Its stages took {stages}.") };
    let [verdict, timing] = ["verdict", "timing"].map(|field| receipt[field].as_str().unwrap_or_default());
    println!("     The log's receipt: {verdict}, with timing `{timing}`.{took}");
    for place in landmarks(receipt) {
        println!("     It went by the landmark at {},{}.", place["lat"], place["lon"]);
    }
}

fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}

fn landmarks(receipt: &Value) -> Vec<&Value> {
    let hops = receipt["circuit"].as_array().into_iter().flatten();
    hops.map(|hop| &hop["landmark"]).filter(|landmark| landmark.is_object()).collect()
}

/// The folder is about to be deleted.
fn print_logs(folder: &Path) {
    for log in folder.read_dir().into_iter().flatten().flatten() {
        let text = std::fs::read_to_string(log.path()).unwrap_or_default();
        text.lines().for_each(|line| eprintln!("{}: {line}", log.file_name().display()));
    }
}
