#![allow(warnings)]
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let world = alibi_world::World::read(a[1].as_ref()).unwrap();
    let transit = alibi_sim::Transit { packets_per_s: a.get(3).map(|it| it.parse().unwrap()), ..Default::default() };
    alibi_sim::run(&world, a[2].as_ref(), 0.0, transit).unwrap();
}
