# What the operator can see

**The problem.** An endpoint, a witness and an inbox served no metrics, and no alert rule was shipped.

**Offers.** Only her client knows that an offer was refused. Having clients report that would cost packets, and tell the cooperative more about each reporter.
But each step of an offer passes an endpoint: set-up, lease, plan, request and saving. So the endpoint counts those by outcome. An offer that reaches no endpoint stays unseen.

**Labels** are the names of enums' variants, as `&'static str`. A label made with `Debug` would have held the countries of `ClientInside(..)`, and so her policy and her place.

**Cost.** The macros of the `metrics` crate look a name up at each call, and threads would share its counter's cache line. So an endpoint's thread adds to plain numbers, and hands them in at the tick that it already had, after its cells have left.
Only the saving time is recorded for each run. I did not measure what this costs.

**Slack** is taken at the log's leader, the one node that has both the times and the limits. Working it out allocates, so only one run in 64 of a batch is sampled. Small batches therefore weigh more.

**Buckets, not quantiles.** The exporter's default gives each node's quantiles, which cannot be added up.

**Counters start at zero.** Prometheus sees no rise in a counter that first appears at 1. So an alert on `alibi_planner_too_fast_total`, which the manual advised, would have missed its first event.

**Tests.** `promtool` shows each alert quiet and then firing, on made-up series. That cannot find a misspelt metric, so a real Prometheus also scrapes a real network: each name and each panel's query must give data.
The dashboard's queries are tested so, but it has never been opened in Grafana.
