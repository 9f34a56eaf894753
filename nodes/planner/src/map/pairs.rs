//! A value for some pairs of areas, in either order.
//!
//! It has a short sorted row for each area, and so grows a little at a time. One hash table of all pairs would double.

use foldhash::HashMap;

use super::Area;

/// A full row grows by this part of its length.
const GROWTH: usize = 16;

#[derive(Debug, Clone)]
pub(crate) struct Pairs<T>(HashMap<Area, Row<T>>);

#[derive(Debug, Clone)]
struct Row<T> {
    /// In order.
    partners: Vec<Area>,
    /// For the last of those, which are not below the row's own area.
    values: Vec<T>,
}

impl<T> Default for Pairs<T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<T> Pairs<T> {
    pub fn get(&self, one: Area, other: Area) -> Option<&T> {
        let row = self.0.get(&one.min(other))?;
        Some(&row.values[row.upper().binary_search(&one.max(other)).ok()?])
    }

    pub fn get_or_insert_with(&mut self, one: Area, other: Area, make: impl FnOnce() -> T) -> &mut T {
        let (low, high) = (one.min(other), one.max(other));
        let found = self.row(low).upper().binary_search(&high);
        if let Err(place) = found {
            insert(&mut self.row(low).values, place, make());
            self.introduce(low, high);
        }
        &mut self.row(low).values[found.unwrap_or_else(|place| place)]
    }

    pub fn partners(&self, area: Area) -> impl Iterator<Item = Area> {
        self.0.get(&area).into_iter().flat_map(|row| &row.partners).copied()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.values().flat_map(|row| &row.values)
    }

    /// Returns whether there were any such.
    pub fn remove_if(&mut self, is_unwanted: impl Fn(&T) -> bool) -> bool {
        let mut gone = Vec::new();
        for (&low, row) in &mut self.0 {
            let unwanted = row.upper().iter().zip(&row.values).filter(|(_, value)| is_unwanted(value));
            gone.extend(unwanted.flat_map(|(&high, _)| [(low, high), (high, low)]));
            row.values.retain(|value| !is_unwanted(value));
        }
        for &(area, partner) in &gone {
            let Row { partners, values } = self.row(area);
            if let Ok(place) = partners.binary_search(&partner) {
                partners.remove(place);
            }
            partners.shrink_to(partners.len() + partners.len() / GROWTH);
            values.shrink_to(values.len() + values.len() / GROWTH);
        }
        self.0.retain(|_, row| !row.partners.is_empty());
        !gone.is_empty()
    }

    fn row(&mut self, area: Area) -> &mut Row<T> {
        self.0.entry(area).or_insert_with(|| Row { partners: Vec::new(), values: Vec::new() })
    }

    fn introduce(&mut self, one: Area, other: Area) {
        for (area, partner) in [(one, other), (other, one)] {
            let partners = &mut self.row(area).partners;
            if let Err(place) = partners.binary_search(&partner) {
                insert(partners, place, partner);
            }
        }
    }
}

impl<T> Row<T> {
    /// The partners whose values it holds.
    fn upper(&self) -> &[Area] {
        &self.partners[self.partners.len() - self.values.len()..]
    }
}

fn insert<T>(list: &mut Vec<T>, place: usize, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(1 + list.len() / GROWTH);
    }
    list.insert(place, item);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use alibi_proof::Point;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_map_and_keeps_little_spare_room() {
        let areas = Vec::from_iter((0..80).map(|lat| Area::from(Point::from_degrees(lat.into(), 0.0).unwrap())));
        let (mut random, mut pairs, mut model) = (StdRng::seed_from_u64(1), Pairs::default(), BTreeMap::new());
        for now in 0..10_000 {
            let [one, other] = [(); 2].map(|()| areas[random.random_range(0..areas.len())]);
            let key = (one.min(other), one.max(other));
            assert_eq!(pairs.get(other, one), model.get(&key));
            assert_eq!(pairs.get_or_insert_with(one, other, || now), model.entry(key).or_insert(now));
            if now % 500 == 0 {
                let known = model.len();
                model.retain(|_, at| *at + 3000 >= now);
                assert_eq!(pairs.remove_if(|at| at + 3000 < now), model.len() < known);
                let is_partner = |other: &Area| model.contains_key(&(one.min(*other), one.max(*other)));
                assert!(pairs.partners(one).eq(areas.iter().copied().filter(is_partner)));
                assert_eq!(pairs.values().count(), model.len());
            }
            assert!(pairs.0.values().map(|row| row.values.capacity()).sum::<usize>() <= model.len() * 11 / 10);
        }
    }
}
