//! `alibi admin resurvey` and `disown`, and what `init` and `admin add` say of anchors.

use std::net::SocketAddr;

use alibi_operator::{Layout, Session, Surveyed};
use alibi_proof::Point;
use alibi_records::receipts::Day;

#[derive(Clone, clap::Args)]
pub struct Resurvey {
    /// Its name or key. An instance of a bureau that has several goes by its key
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    who: Option<String>,
    /// Where it stands. Left out, that stays as it was
    #[arg(value_name = "LAT,LON", allow_hyphen_values = true)]
    place: Option<Point>,
    /// Every landmark and endpoint that is running
    #[arg(long)]
    all: bool,
    /// The address of the machine whose place you checked, if the address or the machine is new. Repeat this for several anchors
    #[arg(long, value_name = "IP:PORT")]
    at: Vec<SocketAddr>,
    /// It must truly be within this many metres of there. Left out, that stays as it was
    #[arg(long, value_name = "METRES")]
    radius_m: Option<u32>,
    /// Whether nothing pauses, migrates or moves its machine while it runs. Given alone, this says nothing of its place
    #[arg(long, value_name = "true|false")]
    steady: Option<bool>,
}

impl Resurvey {
    pub async fn run(self, session: Session) -> anyhow::Result<()> {
        let Self { who, place, at, radius_m, steady, .. } = self;
        let change = alibi_operator::Resurvey { place, radius_m, steady, at };
        for Surveyed { member, running_at, is_stopped, moved_home, is_surveyed, advice } in
            session.resurvey(who.as_deref(), &change).await?
        {
            let (name, Some(disc)) = (format!("{} ({:?})", member.name, member.key), member.role.surveyed()) else {
                continue;
            };
            let recorded = format!("Recorded: {name} is within {} m of {}", disc.radius_m, disc.centre);
            match running_at {
                _ if !change.states_place() => {}
                Some(address) => println!("{recorded}, in the boot that is running at {address}."),
                None if change.is_bare() => println!("Left as it was: {name} is not running."),
                None => println!("{recorded}. It is not running, so `resurvey` it again once it is."),
            }
            if let Some(steady) = steady {
                let at = running_at.map(|address| format!(" at {address}")).unwrap_or_default();
                println!("Recorded: the machine of {name}{at} is {}steady.", if steady { "" } else { "not " });
            }
            if is_stopped {
                println!(
                    "It has stopped, since an answer came too soon for its place. `alibi status` names the other anchor."
                );
            } else if !change.states_place() && !is_surveyed && running_at.is_some() {
                println!(
                    "No survey names this boot of it: check its place, and run `alibi admin resurvey {:?}`.",
                    member.key
                );
            }
            if let Some(written) = moved_home.map(|home| home.config_path()) {
                println!("In the node.toml on its host, set `position` as in {}, and restart it.", written.display());
            }
            advice.iter().for_each(|advice| println!("{advice}"));
        }
        Ok(())
    }
}

#[derive(Clone, clap::Args)]
pub struct Disown {
    /// Its name or key. One that was revoked needs its whole key
    who: String,
    /// The first day, in UTC, on which its place or its steadiness may have been false
    #[arg(long, value_name = "DAY")]
    from: Day,
}

impl Disown {
    pub async fn run(self, session: Session) -> anyhow::Result<()> {
        let (member, list) = session.disown(&self.who, self.from).await?;
        println!(
            "Disowned {} ({:?}): audits now fail the receipts that rest on it from {} on.",
            member.name, member.key, self.from
        );
        println!(
            "It is never listed again. Give {} to all who hold exports or bundles, so that `alibi verify` fails those too.",
            list.display()
        );
        Ok(())
    }
}

/// What the operator must know before she starts a layout's anchors.
pub fn advise(layout: &Layout) {
    let landmarks = layout.landmarks.iter().map(|site| (&site.name, site.address, site.steady));
    let anchors =
        Vec::from_iter(landmarks.chain(layout.endpoints.iter().map(|site| (&site.name, site.address, site.steady))));
    if !anchors.is_empty() {
        println!("Start each landmark and endpoint first at its surveyed place: its survey names that first boot.");
    }
    for (name, address, _) in anchors.iter().filter(|(.., steady)| !steady) {
        println!(
            "{name} is not stated steady, so it carries no payload. Once it runs at {address}, `alibi status` says how \
             to state that of its machine."
        );
    }
}
