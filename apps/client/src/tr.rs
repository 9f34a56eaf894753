#![allow(missing_docs, clippy::all)]
use std::cell::{Cell, RefCell};
thread_local! { pub static AT: Cell<(usize, f64)> = Cell::new((0, 0.0)); static LAST: RefCell<std::collections::HashMap<usize, String>> = Default::default(); }
pub fn k(c: char) -> bool { static K: std::sync::OnceLock<String> = std::sync::OnceLock::new(); K.get_or_init(|| std::env::var("K").unwrap_or_default()).split(',').next().unwrap().contains(c) }
pub fn say(f: impl FnOnce() -> String) { let (w, t) = AT.get(); if k('T') && t > -5.0 { println!("@ {w} {t:.3} {}", f()); } }
pub fn held(s: String) { let (w, _) = AT.get(); LAST.with_borrow_mut(|l| { let e = l.entry(w).or_default(); if *e != s { say(|| format!("H {s}")); *e = s; } }) }
pub fn c(s: &str) { say(|| format!("C {s}")) }
pub fn n(c: char, d: f32) -> f32 { static K: std::sync::OnceLock<Vec<(char, f32)>> = std::sync::OnceLock::new(); K.get_or_init(|| std::env::var("K").unwrap_or_default().split(',').skip(1).map(|s| (s.chars().next().unwrap(), s[1..].parse().unwrap())).collect()).iter().find(|it| it.0 == c).map_or(d, |it| it.1) }
