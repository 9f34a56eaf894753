//! Asking the planners where the next landmark or bureau would help most.

use std::time::Duration;

use alibi_planner::{Gains, Siting};
use anyhow::Context;
use futures_util::future::try_join_all;

use crate::Session;

/// A planner tries every site for each group of reporters.
const PATIENCE: Duration = Duration::from_secs(600);

impl Session {
    /// The sum of all the planners' counts. Each serves its own towns, so none may be missing.
    pub async fn gains(&self, siting: &Siting) -> anyhow::Result<Gains> {
        let mut sum = Gains { sites: vec![Default::default(); siting.sites.len()], ..Gains::default() };
        let ask = async |planner| {
            let gains = self.node.call(planner, siting, PATIENCE).await;
            gains.with_context(|| format!("the planner at {} does not answer; start it, or revoke it", planner.address))
        };
        for gains in try_join_all(self.view().await?.roster.planners().into_iter().map(ask)).await? {
            (sum.refused, sum.withheld) = (sum.refused + gains.refused, sum.withheld + gains.withheld);
            sum.sites.iter_mut().flatten().zip(gains.sites.iter().flatten()).for_each(|(sum, gain)| *sum += gain);
        }
        Ok(sum)
    }
}
