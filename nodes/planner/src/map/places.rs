//! The few hundred places where relays cluster, and the predicted RTT between every two of them.
//!
//! A relay that joins or leaves a place that has others changes a count. The first to come writes one row and
//! column. Nothing else in a planner depends on who the volunteers are.

use alibi_proof::Point;
use foldhash::HashMap;

use super::links::{Area, Links, Outlook, Spot};

/// A time in units of [`TICK_US`]. Sums saturate at [`NEVER`], eight to a vector instruction.
pub(crate) type Ticks = i16;
pub(crate) const TICK_US: i32 = 25;
pub(crate) const NEVER: Ticks = Ticks::MAX;

pub(crate) fn ticks(time_us: f32) -> Ticks {
    (time_us / TICK_US as f32 + 0.5) as Ticks
}

/// A place is this many to a degree, so no relay is more than 5 km from the middle of its own.
const CELLS_PER_DEGREE: f64 = 16.0;
/// This bounds the tables. A relay that would need one more place joins the nearest.
const MOST_PLACES: usize = 2048;

type Cell = (i16, i16);

#[derive(Debug)]
pub(crate) struct Place {
    pub spot: Spot,
    relays: usize,
    cell: Cell,
}

#[derive(Debug)]
pub(crate) struct Places {
    /// An emptied place keeps its number until a new one takes it.
    all: Vec<Place>,
    emptied: Vec<usize>,
    by_cell: HashMap<Cell, usize>,
    by_area: HashMap<Area, Vec<usize>>,
    hopeful: Vec<Ticks>,
    sure: Vec<Ticks>,
    /// The diagonals of those two.
    within: [Vec<Ticks>; 2],
}

impl Default for Places {
    fn default() -> Self {
        let table = || vec![0; MOST_PLACES * MOST_PLACES];
        let (by_cell, by_area) = Default::default();
        Self {
            all: Vec::new(),
            emptied: Vec::new(),
            by_cell,
            by_area,
            hopeful: table(),
            sure: table(),
            within: [(); 2].map(|()| vec![0; MOST_PLACES]),
        }
    }
}

impl Places {
    pub fn all(&self) -> &[Place] {
        &self.all
    }

    pub fn in_area(&self, area: Area) -> &[usize] {
        self.by_area.get(&area).map_or(&[], Vec::as_slice)
    }

    /// The RTT from one place to each.
    pub fn row(&self, place: usize, outlook: Outlook) -> &[Ticks] {
        let table = if outlook == Outlook::Sure { &self.sure } else { &self.hopeful };
        &table[place * MOST_PLACES..][..self.all.len()]
    }

    /// The RTT between two relays of one place, for each.
    pub fn within(&self, outlook: Outlook) -> &[Ticks] {
        &self.within[usize::from(outlook == Outlook::Sure)][..self.all.len()]
    }

    /// Counts a relay in, and returns its place.
    pub fn join(&mut self, point: Point, links: &Links) -> usize {
        let cell = |degrees: f64, most: f64| (degrees.min(most - 1e-6) * CELLS_PER_DEGREE).floor() as i16;
        let cell = (cell(point.lat(), 90.0), cell(point.lon(), 180.0));
        let number = self.by_cell.get(&cell).copied().unwrap_or_else(|| self.open(cell, links));
        self.all[number].relays += 1;
        number
    }

    pub fn leave(&mut self, number: usize) {
        let place = &mut self.all[number];
        place.relays -= 1;
        if place.relays == 0 {
            self.by_cell.remove(&place.cell);
            let neighbours = self.by_area.entry(place.spot.area).or_default();
            neighbours.retain(|&other| other != number);
            if neighbours.is_empty() {
                self.by_area.remove(&place.spot.area);
            }
            self.emptied.push(number);
        }
    }

    /// Brings the tables up to date after one link was measured.
    pub fn rewrite_link(&mut self, from: Area, to: Area, links: &Links) {
        let (link, theres) = (links.between(from, to), self.in_area(to).to_vec());
        for here in self.in_area(from).to_vec() {
            theres.iter().for_each(|&there| self.rewrite(here, there, &link));
        }
    }

    pub fn rewrite_all(&mut self, links: &Links) {
        for from in 0..self.all.len() {
            for (to, rtts_us) in self.links_from(&self.all[from].spot, links).into_iter().enumerate() {
                self.write(from, to, rtts_us);
            }
        }
    }

    /// The predicted RTT from a spot to each place, under each outlook.
    pub fn links_from(&self, from: &Spot, links: &Links) -> Vec<[f32; 3]> {
        let mut rtts_us: Vec<[f32; 3]> = self.all.iter().map(|place| links.usual_us(from, &place.spot)).collect();
        for area in links.measured_from(from.area) {
            let link = links.between(from.area, area);
            self.in_area(area).iter().for_each(|&place| rtts_us[place] = link(from, &self.all[place].spot));
        }
        rtts_us
    }

    fn open(&mut self, cell: Cell, links: &Links) -> usize {
        let middle = |index: i16| (f64::from(index) + 0.5) / CELLS_PER_DEGREE;
        let spot = Spot::from(Point::from_degrees(middle(cell.0), middle(cell.1)).expect("a cell is on the map"));
        let place = Place { spot, relays: 0, cell };
        let number = match self.emptied.pop() {
            Some(number) => {
                self.all[number] = place;
                number
            }
            None if self.all.len() < MOST_PLACES => {
                self.all.push(place);
                self.all.len() - 1
            }
            None => {
                let nearness = |&number: &usize| spot.nearness(&self.all[number].spot);
                return (0..MOST_PLACES).min_by_key(nearness).expect("there are places");
            }
        };
        self.by_cell.insert(cell, number);
        self.by_area.entry(spot.area).or_default().push(number);
        (0..self.all.len()).for_each(|other| self.rewrite(number, other, |from, to| links.rtts_us(from, to)));
        number
    }

    fn rewrite(&mut self, from: usize, to: usize, link: impl Fn(&Spot, &Spot) -> [f32; 3]) {
        let rtts_us = link(&self.all[from].spot, &self.all[to].spot);
        self.write(from, to, rtts_us);
        self.write(to, from, rtts_us);
    }

    fn write(&mut self, from: usize, to: usize, rtts_us: [f32; 3]) {
        let ([_, hopeful, sure], index) = (rtts_us.map(ticks), from * MOST_PLACES + to);
        (self.hopeful[index], self.sure[index]) = (hopeful, sure);
        if from == to {
            (self.within[0][from], self.within[1][from]) = (hopeful, sure);
        }
    }
}
