#![allow(missing_docs, clippy::all)]
use std::cell::{Cell, RefCell};
thread_local! { pub static AT: Cell<(usize, f64)> = Cell::new((0, 0.0)); static LAST: RefCell<std::collections::HashMap<usize, String>> = Default::default(); pub static WHY: Cell<&'static str> = Cell::new(""); }
fn all() -> &'static Vec<(String, f32)> { static K: std::sync::OnceLock<Vec<(String, f32)>> = std::sync::OnceLock::new(); K.get_or_init(|| std::env::var("K").unwrap_or_default().split(',').map(|s| s.split_once('=').map_or((s.into(), 1.0), |(a, b)| (a.into(), b.parse().unwrap()))).collect()) }
pub fn k(c: &str) -> bool { all().iter().any(|it| it.0 == c) }
pub fn n(c: &str, d: f32) -> f32 { all().iter().find(|it| it.0 == c).map_or(d, |it| it.1) }
pub fn say(f: impl FnOnce() -> String) { let (w, t) = AT.get(); if k("T") { println!("@ {w} {t:.3} {}", f()); } }
pub fn held(s: String) { let (w, _) = AT.get(); LAST.with_borrow_mut(|l| { let e = l.entry(w).or_default(); if *e != s { say(|| format!("H {s}")); *e = s; } }) }
pub fn r(keys: &[alibi_base::PublicKey]) -> String { keys.iter().map(|k| format!("{:02x}{:02x}{:02x}", k.0[0], k.0[1], k.0[2])).collect::<Vec<_>>().join("-") }
