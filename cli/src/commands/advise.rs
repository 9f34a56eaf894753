//! `alibi admin advise`: where the next landmark or bureau would serve the most refused reporters.

use std::cmp::Reverse;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, files};
use alibi_operator::Session;
use alibi_places::{Location, locate};
use alibi_planner::Gains;
use serde_json::json;

#[derive(Clone, clap::Args)]
pub struct Advise {
    /// A text file of the sites where you could rent a host, one a line: a city such as "Accra, GH", or LAT,LON
    sites: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Advise {
    pub async fn run(self, session: Session) -> anyhow::Result<()> {
        let sites = read_sites(&self.sites)?;
        let gains = session.gains(sites.iter().map(|site| site.point).collect()).await?;
        let whole = |count: f32| count.round() as u64;
        let (refused, withheld) = (whole(gains.refused), whole(gains.withheld));
        let mut rows =
            Vec::from_iter(sites.iter().zip(gains.sites).map(|(site, gains)| (&site.name, gains.map(whole))));
        rows.sort_by_key(|&(_, [landmark, bureau])| Reverse(landmark.max(bureau)));
        if self.json {
            let row = |(name, [landmark, bureau]): (_, [u64; 2])| json!({ "name": name, "landmark": landmark, "bureau": bureau });
            let sites = Vec::from_iter(rows.into_iter().map(row));
            return Ok(writeln!(stdout(), "{}", json!({ "refused": refused, "withheld": withheld, "sites": sites }))?);
        }
        writeln!(
            stdout(),
            "About {refused} refused reporters were weighed, and {withheld} in small groups were left out."
        )?;
        rows.retain(|(_, gains)| *gains != [0; 2]);
        if rows.is_empty() {
            return Ok(writeln!(stdout(), "None of these sites would serve any of those who were weighed.")?);
        }
        writeln!(stdout(), "Each site, by itself, would serve about so many of them:\nLandmark  Bureau  Site")?;
        for (name, [landmark, bureau]) in rows {
            writeln!(stdout(), "{landmark:8}  {bureau:6}  {name}")?;
        }
        Ok(())
    }
}

fn read_sites(path: &Path) -> Result<Vec<Location>, BadInput> {
    let text = files::read_text(path)?;
    // A spreadsheet quotes a cell that has a comma.
    let lines = (1..).zip(text.lines().map(|line| line.trim().trim_matches('"')));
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
