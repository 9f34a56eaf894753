//! libFuzzer's program. `ALIBI_FUZZ` names the target, and its seeds are written to the folder `ALIBI_SEEDS`.
#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use alibi_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let wanted = env::var("ALIBI_FUZZ").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == wanted).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(i32::from(!wanted.is_empty()))
    })
});

fn write_seeds() {
    let (seeds, folder) = ((TARGET.seeds)(), PathBuf::from(env::var_os("ALIBI_SEEDS").expect("ALIBI_SEEDS is set")));
    for (number, seed) in seeds.iter().enumerate() {
        fs::write(folder.join(format!("seed-{number}")), seed).expect("the folder can be written");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (TARGET.run)(input);
});
