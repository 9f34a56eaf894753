//! Asking the network what could be proved from a place. No payload is sent.

use std::time::Duration;

use alibi_protocol::advice::{Cause, Chance, Forecast};

use crate::{Client, Profile, Refusal, Reporter, Status};
use alibi_engine::why_forbidden;

const CLOSE_PATIENCE: Duration = Duration::from_secs(1);

impl Client {
    /// The profile's purpose must be a forecast. Its policy is only supposed, so her saved one says whom she may call,
    /// unless it has bounds of its own.
    pub async fn forecast(reporter: &Reporter, mut profile: Profile) -> anyhow::Result<Forecast> {
        profile.bounds = profile.bounds.or_else(|| reporter.settings.policy.clone());
        let (contacts, policy) = (profile.contacts.clone(), profile.bounds().clone());
        let client = Self::start(reporter, profile)?;
        let status = client.status().wait_for(|status| *status != Status::Starting).await?.clone();
        client.close(CLOSE_PATIENCE).await.ok();
        match status {
            Status::Forecast(forecast) => Ok(forecast),
            // She asks no bureau that she forbids. Only a planner knows what would help.
            Status::Blocked(Refusal::Plan(ref refusal)) if matches!(refusal.cause, Cause::EndpointInside(_)) => {
                let bureaus = crate::bureau_names(&contacts.bureaus).into_iter().map(|bureau| {
                    let cause = why_forbidden(contacts.bureaus.iter().filter(|it| it.name == bureau), &policy);
                    Chance { bureau, spare_us: Err(cause.unwrap_or_else(|| refusal.cause.clone())) }
                });
                Ok(Forecast { bureaus: bureaus.collect(), in_the_way: Vec::new(), waiver: None })
            }
            Status::Blocked(cause) => Err(cause.into()),
            _ => Err(Refusal::Closed.into()),
        }
    }
}

/// Some causes' own words speak of her pings and her saved town, which a forecast does not use.
pub fn forecast_problem(cause: &Cause) -> String {
    match cause {
        Cause::SlowLastMile { adds_us } => {
            format!(
                "such a connection adds about {} ms, which is too much",
                (f64::from(*adds_us) / 100.0).round() / 10.0
            )
        }
        cause => cause.to_string(),
    }
}
