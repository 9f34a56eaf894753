# Idle connections to the metrics port stopped a replica

Found by the independent test of 0.6.0's operator's tools, from a lead in 0.5.0. Case: `tools/metrics-port-takes-descriptors`.

**How it showed.** With 1,050 idle connections a replica could open no file, spun a core, and `status` blamed its disk.

**Cause.** The exporter's listener has no limit and no pause after a failed `accept`, and no setting for either.

**Fix.** `cli/src/scrapes.rs` serves the exporter's text through the same HTTP library. It keeps 32 connections, and closes the oldest for a new one. A time limit alone would let idle ones queue ahead of a scraper.

**Test.** `cli/tests/metrics.rs`, which failed first.

**Cost.** None measured.
