//! `alibi admin advise`: where landmarks, bureaus and volunteers would serve the most reporters.

use std::cmp::Reverse;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_operator::Session;
use alibi_places::{Location, locate, parse_countries};
use alibi_planner::{Addition, Expected, Gains, Siting};
use alibi_proof::Policy;
use serde::{Deserialize, Serialize};

use super::reporter::forecast::Link;

#[derive(Clone, clap::Args)]
pub struct Advise {
    /// A text file of the sites where you could rent a host, one a line: a city such as "Accra, GH", or LAT,LON
    sites: PathBuf,
    /// Choose up to so many landmarks and bureaus, each for what it adds to those before it
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    choose: u8,
    /// Plan a network that does not exist yet, for the reporters in this TOML file
    ///
    /// Each [[group]] has `at` and `never`, as for `alibi join`. It may have a `count` (1) and a `link`, which is wired,
    /// wifi (the default) or mobile. Every site is supposed to have volunteers, and any bureau will do.
    #[arg(long, value_name = "FILE")]
    pub reporters: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Estimated numbers of reporters.
#[derive(Serialize)]
struct Advice<'a> {
    refused: u64,
    withheld: u64,
    chosen: Vec<Choice<'a>>,
    /// Beside those that were chosen.
    sites: Vec<Site<'a>>,
}

#[derive(Serialize)]
struct Choice<'a> {
    name: &'a str,
    add: String,
    serves: u64,
}

#[derive(Serialize)]
struct Site<'a> {
    name: &'a str,
    landmark: u64,
    bureau: u64,
    volunteers: u64,
}

impl Advise {
    pub async fn ask_planners(&self, session: Session) -> anyhow::Result<()> {
        self.tell(async |siting| session.gains(siting).await).await
    }

    pub async fn plan_for(&self, reporters: &Path) -> anyhow::Result<()> {
        let expected = read_expected(reporters)?;
        self.tell(async |siting| Ok(siting.gains_for(&expected))).await
    }

    async fn tell(&self, ask: impl AsyncFn(&Siting) -> anyhow::Result<Gains>) -> anyhow::Result<()> {
        let sites = read_sites(&self.sites)?;
        let advice = advise(&sites, self.choose.into(), ask).await?;
        Ok(if self.json { writeln!(stdout(), "{}", serde_json::to_string(&advice)?) } else { advice.print() }?)
    }
}

async fn advise(
    sites: &[Location],
    most: usize,
    ask: impl AsyncFn(&Siting) -> anyhow::Result<Gains>,
) -> anyhow::Result<Advice<'_>> {
    let whole = |count: f32| count.round() as u64;
    let mut siting = Siting { sites: sites.iter().map(|site| site.point).collect(), made: Vec::new() };
    let (mut gains, mut chosen) = (ask(&siting).await?, Vec::new());
    let (refused, withheld) = (whole(gains.refused), whole(gains.withheld));
    while chosen.len() < most {
        let offers = sites.iter().zip(&gains.sites).flat_map(|(site, &[landmark, bureau, _])| {
            [(whole(landmark), site, Addition::Landmark), (whole(bureau), site, Addition::Bureau)]
        });
        let Some((serves @ 1.., site, addition)) = offers.min_by_key(|offer| Reverse(offer.0)) else { break };
        chosen.push(Choice { name: &site.name, add: addition.to_string(), serves });
        siting.made.push((site.point, addition));
        gains = ask(&siting).await?;
    }
    let mut sites = Vec::from_iter(sites.iter().zip(gains.sites).map(|(site, gains)| {
        let [landmark, bureau, volunteers] = gains.map(whole);
        Site { name: &site.name, landmark, bureau, volunteers }
    }));
    sites.sort_by_key(|site| Reverse(site.most()));
    Ok(Advice { refused, withheld, chosen, sites })
}

impl Site<'_> {
    fn most(&self) -> u64 {
        self.landmark.max(self.bureau).max(self.volunteers)
    }
}

impl Advice<'_> {
    fn print(&self) -> std::io::Result<()> {
        let (Self { refused, withheld, chosen, sites }, mut out) = (self, stdout());
        match withheld {
            0 => writeln!(out, "About {refused} reporters who cannot prove yet were weighed.")?,
            _ => writeln!(
                out,
                "About {refused} refused reporters were weighed, and {withheld} in small groups were left out."
            )?,
        }
        for Choice { name, add, serves } in chosen {
            writeln!(out, "Add a {add} at {name}, for about {serves} of them.")?;
        }
        let whom = if chosen.is_empty() { "of those who were weighed" } else { "of the rest" };
        if sites.iter().all(|site| site.most() == 0) {
            return writeln!(out, "None of these sites would serve any {whom}.");
        }
        writeln!(out, "Each, by itself, would serve about so many {whom}:\nLandmark  Bureau  Volunteers  Site")?;
        let row = |Site { name, landmark, bureau, volunteers }: &Site| {
            writeln!(out, "{landmark:8}  {bureau:6}  {volunteers:10}  {name}")
        };
        sites.iter().filter(|site| site.most() > 0).try_for_each(row)
    }
}

fn read_sites(path: &Path) -> Result<Vec<Location>, BadInput> {
    let text = files::read_text(path)?.replace("\r\n", "\n");
    // A spreadsheet quotes a cell that has a comma, and saves the empty cells beside it.
    let lines = (1..).zip(
        text.split(['\r', '\n']).map(|line| line.trim_matches(|it: char| it.is_whitespace() || "\",;".contains(it))),
    );
    let lines = Vec::from_iter(lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')));
    if !(1..=Gains::MOST_SITES).contains(&lines.len()) {
        return Err(files::blame(
            path,
            format!("it lists {} sites; give from 1 to {}", lines.len(), Gains::MOST_SITES),
        ));
    }
    let site =
        |(number, line): (u32, &str)| locate(line).map_err(|why| files::blame(path, format!("line {number}: {why}")));
    lines.into_iter().map(site).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Groups {
    group: Vec<Group>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    at: String,
    never: String,
    count: Option<u32>,
    #[serde(default)]
    link: Link,
}

impl Group {
    fn expected(self) -> Result<Expected, BadInput> {
        Ok(Expected {
            town: locate(&self.at)?.point,
            policy: Policy::new(parse_countries(&self.never)?, false),
            last_mile: self.link.last_mile().0,
            reporters: self.count.unwrap_or(1),
        })
    }
}

fn read_expected(path: &Path) -> Result<Vec<Expected>, BadInput> {
    let Groups { group: groups } = files::read_toml(path)?;
    if !(1..=Gains::MOST_WEIGHED).contains(&groups.len()) {
        return Err(files::blame(
            path,
            format!("it has {} groups; give from 1 to {}", groups.len(), Gains::MOST_WEIGHED),
        ));
    }
    let expected = |(number, group): (u32, Group)| {
        group.expected().map_err(|why| files::blame(path, format!("group {number}: {why}")))
    };
    (1..).zip(groups).map(expected).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_set_leaves_out_a_site_whose_reporters_another_serves() {
        let sites = ["Lisbon, PT", "Madrid, ES", "Accra, GH"].map(|name| locate(name).unwrap());
        // The first two serve the same reporters.
        let ask = async |siting: &Siting| {
            let left = |site: usize| f32::from(siting.made.iter().all(|made| made.0 != siting.sites[site]));
            let iberia = left(0) * left(1);
            let sites = vec![[90.0 * iberia, 0.0, 0.0], [80.0 * iberia, 0.0, 0.0], [0.0, 30.0 * left(2), 7.0]];
            Ok(Gains { refused: 90.0 * iberia + 30.0 * left(2) + 7.0, withheld: 0.0, sites })
        };
        let Advice { refused, chosen, sites: rest, .. } = advise(&sites, 3, ask).await.unwrap();
        let chosen = Vec::from_iter(chosen.iter().map(|it| (it.name, &*it.add, it.serves)));
        assert_eq!(chosen, [(&*sites[0].name, "landmark", 90), (&*sites[2].name, "bureau", 30)]);
        assert_eq!((refused, rest[0].name, rest[0].volunteers), (127, &*sites[2].name, 7));
    }
}

#[test]
fn sites_are_read_as_any_spreadsheet_saves_them() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "Madrid; ES;;\r\"Paris, FR\",\r\n;;\r52.52,13.40\r").unwrap();
    let sites = read_sites(file.path()).unwrap();
    assert!(sites.len() == 3 && sites[0].name == "Madrid, ES" && sites[1].name == "Paris, FR", "{sites:?}");
}
