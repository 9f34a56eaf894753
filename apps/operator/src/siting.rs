//! Asking the planners where the next landmark or bureau would help most.

use std::time::Duration;

use alibi_planner::{Gains, GetGains};
use alibi_proof::Point;
use anyhow::Context;
use futures_util::future::try_join_all;

use crate::Session;

/// A planner tries every site for each group of reporters.
const PATIENCE: Duration = Duration::from_secs(600);

impl Session {
    /// The sum of all the planners' counts. Each serves its own towns, so none may be missing.
    pub async fn gains(&self, sites: Vec<Point>) -> anyhow::Result<Gains> {
        let (mut sum, question) = (Gains { sites: vec![[0.0; 2]; sites.len()], ..Gains::default() }, GetGains(sites));
        let ask = async |planner| {
            let gains = self.node.call(planner, &question, PATIENCE).await;
            gains.with_context(|| format!("the planner at {} does not answer; start it, or revoke it", planner.address))
        };
        for gains in try_join_all(self.view().await?.roster.planners().into_iter().map(ask)).await? {
            (sum.refused, sum.withheld) = (sum.refused + gains.refused, sum.withheld + gains.withheld);
            sum.sites.iter_mut().flatten().zip(gains.sites.iter().flatten()).for_each(|(sum, gain)| *sum += gain);
        }
        Ok(sum)
    }
}
