//! Runs a world through the real command line.

use std::ops::Deref;
use std::process::Command;

use alibi_world::{Options, World, generate};
use serde_json::Value;

use crate::scratch::Scratch;

/// A run's `report.json`. While it lives, a failing test shows the run's logs.
pub struct Run {
    report: Value,
    _folder: Scratch,
}

impl Deref for Run {
    type Target = Value;

    fn deref(&self) -> &Value {
        &self.report
    }
}

/// The short, small form of a built-in world.
pub fn small(name: &str, seed: u64) -> World {
    generate(name, &Options { scale: 0.004, seed, short: true, ..Options::default() }).unwrap()
}

/// Returns `report.json`, having checked that the exit code agrees with it. `plant` names a deliberate bug, which
/// only a build with the `planted` feature has.
pub fn run(world: &World, plant: &str) -> Run {
    run_by("run", world, plant)
}

/// The same on virtual time, where no busy machine costs a proof.
pub fn simulate(world: &World, plant: &str) -> Run {
    run_by("sim", world, plant)
}

fn run_by(command_name: &str, world: &World, plant: &str) -> Run {
    let folder = Scratch::new();
    let (input, out) = (folder.path().join("world"), folder.path().join("run"));
    world.write(&input).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_alibi"));
    let ran = command
        .args(["lab", command_name])
        .arg(input)
        .arg("--out")
        .arg(&out)
        .env("ALIBI_PLANT", plant)
        .output()
        .unwrap();
    println!("{}{}", String::from_utf8_lossy(&ran.stderr), String::from_utf8_lossy(&ran.stdout));
    let report: Value = serde_json::from_slice(&std::fs::read(out.join("report.json")).expect("a report")).unwrap();
    assert_eq!(ran.status.code(), Some(i32::from(!broken(&report).is_empty())));
    Run { report, _folder: folder }
}

pub fn broken(report: &Value) -> Vec<&str> {
    report["broken_promises"].as_array().unwrap().iter().map(|line| line.as_str().unwrap()).collect()
}

/// Runs a world in which every promise must hold. Refusing everything would hold them too, so something must prove
/// after the warm-up. Any other count of proofs depends on the machine, and belongs in a simulation.
pub fn run_honestly(world: &World) -> Run {
    let report = run(world, "");
    assert_eq!(broken(&report), [""; 0]);
    assert_eq!(report["lab"]["crashed"], serde_json::json!([]));
    assert!(report["proved_saved"].as_u64() > Some(0), "nothing was Proved");
    report
}
