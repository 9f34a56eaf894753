//! Groups of real processes on loopback, under faults.

mod cluster;
mod disks;
mod epochs;
mod failing;
mod history;
mod known_issues;
mod lagging;
mod late;
mod measure;
mod network;
mod operator;
mod partial;
mod restarts;
mod seeded;
mod slowness;
mod table;
mod upgraded;
mod witnessed;
