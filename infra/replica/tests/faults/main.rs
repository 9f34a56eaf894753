//! Groups of real processes on loopback, under faults.

mod cluster;
mod disks;
mod history;
mod ledger;
mod measure;
mod network;
mod operator;
mod partial;
mod restarts;
mod seeded;
