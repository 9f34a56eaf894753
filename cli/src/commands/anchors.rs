//! `alibi admin resurvey` and `disown`, and what `init` and `admin add` say of anchors.

use std::net::SocketAddr;

use alibi_operator::{Layout, Session, Surveyed};
use alibi_proof::Point;
use alibi_records::receipts::Day;

#[derive(clap::Args)]
pub struct Resurvey {
    /// Its name or key. A bureau's name means all its instances
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    who: Option<String>,
    /// Where it stands. Left out, that stays as it was
    #[arg(value_name = "LAT,LON", allow_hyphen_values = true)]
    place: Option<Point>,
    /// Every landmark and endpoint that is running
    #[arg(long)]
    all: bool,
    /// The address of the machine that you checked, if it has changed. Repeat this for several anchors
    #[arg(long, value_name = "IP:PORT")]
    at: Vec<SocketAddr>,
    /// It must truly be within this many metres of there. Left out, that stays as it was
    #[arg(long, value_name = "METRES")]
    radius_m: Option<u32>,
    /// Whether nothing pauses, migrates or moves its machine while it runs. Left out, that stays as it was
    #[arg(long, value_name = "true|false")]
    steady: Option<bool>,
}

impl Resurvey {
    pub async fn run(self, session: Session) -> anyhow::Result<()> {
        let Self { who, place, at, radius_m, steady, .. } = self;
        let change = alibi_operator::Resurvey { place, radius_m, steady };
        for Surveyed { member, running_at, is_stopped, moved_home } in
            session.resurvey(who.as_deref(), &at, &change).await?
        {
            let (name, Some(disc)) = (format!("{} ({:?})", member.name, member.key), member.role.surveyed()) else {
                continue;
            };
            let recorded = format!("Recorded: {name} is within {} m of {}", disc.radius_m, disc.centre);
            match running_at {
                Some(address) => println!("{recorded}, in the boot that is running at {address}."),
                None if change == Default::default() => println!("Left as it was: {name} is not running."),
                None => println!("{recorded}. It is not running, so `resurvey` it again once it is."),
            }
            if is_stopped {
                println!(
                    "It has stopped, since an answer came too soon for that place. `alibi status` names the other anchor."
                );
            }
            if let Some(written) = moved_home.map(|home| home.config_path()) {
                println!("In the node.toml on its host, set `position` as in {}, and restart it.", written.display());
            }
            if !member.role.is_steady() {
                println!("{}", alibi_operator::not_steady(&member.name));
            }
        }
        Ok(())
    }
}

#[derive(clap::Args)]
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
    let landmarks = layout.landmarks.iter().map(|site| (&site.name, site.steady));
    let anchors = Vec::from_iter(landmarks.chain(layout.endpoints.iter().map(|site| (&site.name, site.steady))));
    if !anchors.is_empty() {
        println!("Start each landmark and endpoint first at its surveyed place: its survey names that first boot.");
    }
    let unsteady = std::collections::BTreeSet::from_iter(anchors.iter().filter(|(_, steady)| !steady));
    unsteady.iter().for_each(|(name, _)| println!("{}", alibi_operator::not_steady(name)));
}
