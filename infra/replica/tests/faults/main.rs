//! Groups of real processes on loopback, under faults.

mod cluster;
mod disks;
mod failing;
mod histories;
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
mod table;
mod upgraded;
