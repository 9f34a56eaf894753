//! The few hundred places where relays cluster, and the predicted RTT between every two of them.
//!
//! A relay that joins or leaves a place that has others changes a count. The first to come writes one row and
//! column. Nothing else in a planner depends on who the volunteers are.

use alibi_proof::Point;
use foldhash::HashMap;

use super::links::{Area, Link, Links, Outlook, Spot};
use super::tick::{Ticks, ticks};

/// A place is this many to a degree, so no relay is more than 5 km from the middle of its own.
const CELLS_PER_DEGREE: f64 = 16.0;
/// This bounds the tables. A relay that would need one more place joins the nearest.
const MOST_PLACES: usize = 2048;
/// Volunteers leave the rest to landmarks, whose limits follow from where they truly are.
const VOLUNTEERS_PLACES: usize = 1792;
/// Past this many, a volunteer joins the nearest from ever farther off, up to this RTT. So the last places go to
/// relays that are far from all others, in whatever order they come.
const EXACT_PLACES: usize = 1280;
const FARTHEST_JOINED_US: f32 = 1_000.0;

/// Its latitude and longitude, and what sets apart an anchor that is adrift from there.
type Cell = (i16, i16, u8);

#[derive(Debug)]
pub(crate) struct Place {
    pub spot: Spot,
    pub relays: usize,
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

/// The ways from one spot to each place.
pub(crate) struct Ways {
    /// By straight fibre.
    pub floors_us: Vec<f32>,
    /// As predicted, under each outlook.
    pub rtts_us: [Vec<f32>; 3],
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
    pub fn join(&mut self, point: Point, is_landmark: bool, adrift: u8, links: &Links) -> usize {
        let cell = |degrees: f64, most: f64| (degrees.min(most - 1e-6) * CELLS_PER_DEGREE).floor() as i16;
        let cell = (cell(point.lat(), 90.0), cell(point.lon(), 180.0), adrift);
        let number = self.by_cell.get(&cell).copied().or_else(|| self.stand_in(&point.into(), is_landmark));
        let number = number.unwrap_or_else(|| self.open(cell, links));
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
            theres
                .iter()
                .for_each(|&there| self.write(here, there, link(self.all[here].spot.floor_us(&self.all[there].spot))));
        }
    }

    pub fn rewrite_all(&mut self, links: &Links) {
        for from in 0..self.all.len() {
            let rtts_us = self.links_from(&self.all[from].spot, links).rtts_us;
            let tables = [(&mut self.hopeful, Outlook::Hopeful), (&mut self.sure, Outlook::Sure)];
            for ((table, outlook), within) in tables.into_iter().zip(&mut self.within) {
                let row = &mut table[from * MOST_PLACES..];
                row.iter_mut().zip(&rtts_us[outlook as usize]).for_each(|(link, &rtt_us)| *link = ticks(rtt_us));
                within[from] = row[from];
            }
        }
    }

    fn links_from(&self, from: &Spot, links: &Links) -> Ways {
        self.links_given(from, self.measured_from(from.area, links), links)
    }

    /// The places to which an area's link has been measured.
    pub fn measured_from(&self, area: Area, links: &Links) -> impl Iterator<Item = (usize, Link)> {
        links.measured_from(area).flat_map(|(to, link)| self.in_area(to).iter().map(move |&place| (place, link)))
    }

    /// [`Self::links_from`], given those.
    pub fn links_given(&self, from: &Spot, measured: impl Iterator<Item = (usize, Link)>, links: &Links) -> Ways {
        let floors_us = from.floors_us(self.all.iter().map(|place| &place.spot));
        let [mut lucky, mut hopeful, mut sure] = [(); 3].map(|()| vec![0.0; floors_us.len()]);
        for (((lucky, hopeful), sure), &floor_us) in lucky.iter_mut().zip(&mut hopeful).zip(&mut sure).zip(&floors_us) {
            [*lucky, *hopeful, *sure] = links.usual_over(floor_us);
        }
        for (place, link) in measured {
            let usual_us = [lucky[place], hopeful[place], sure[place]];
            [lucky[place], hopeful[place], sure[place]] = link.rtts_us(floors_us[place], usual_us);
        }
        Ways { floors_us, rtts_us: [lucky, hopeful, sure] }
    }

    /// The place that must do for a spot that has none of its own, if there is too little room for another.
    fn stand_in(&self, spot: &Spot, is_landmark: bool) -> Option<usize> {
        let past = self.by_cell.len().checked_sub(if is_landmark { MOST_PLACES } else { EXACT_PLACES })?;
        let placed = self.by_cell.values().copied().filter(|&number| !self.all[number].spot.area.is_adrift());
        let nearest = placed.min_by_key(|&number| (spot.nearness(&self.all[number].spot), number))?;
        let fullness = past as f32 / (VOLUNTEERS_PLACES - EXACT_PLACES) as f32;
        let is_near = spot.floor_us(&self.all[nearest].spot) <= fullness * FARTHEST_JOINED_US;
        (is_landmark || is_near || fullness >= 1.0).then_some(nearest)
    }

    fn open(&mut self, cell: Cell, links: &Links) -> usize {
        let middle = |index: i16| (f64::from(index) + 0.5) / CELLS_PER_DEGREE;
        let spot = Spot::from(Point::from_degrees(middle(cell.0), middle(cell.1)).expect("a cell is on the map"));
        let spot = spot.set_apart(cell.2);
        let place = Place { spot, relays: 0, cell };
        let number = match self.emptied.pop() {
            Some(number) => {
                self.all[number] = place;
                number
            }
            None => {
                self.all.push(place);
                self.all.len() - 1
            }
        };
        self.by_cell.insert(cell, number);
        self.by_area.entry(spot.area).or_default().push(number);
        let [lucky, hopeful, sure] = self.links_from(&spot, links).rtts_us;
        (0..self.all.len()).for_each(|other| self.write(number, other, [lucky[other], hopeful[other], sure[other]]));
        number
    }

    /// Both ways.
    fn write(&mut self, from: usize, to: usize, rtts_us: [f32; 3]) {
        let [_, hopeful, sure] = rtts_us.map(ticks);
        for index in [from * MOST_PLACES + to, to * MOST_PLACES + from] {
            (self.hopeful[index], self.sure[index]) = (hopeful, sure);
        }
        if from == to {
            (self.within[0][from], self.within[1][from]) = (hopeful, sure);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_places_moves_no_landmark_and_no_remote_volunteer() {
        let (mut places, links) = (Places::default(), Links::default());
        let mut moved_us = |lat: f64, lon: f64, is_landmark| {
            let point = Point::from_degrees(lat, lon).unwrap();
            let place = places.join(point, is_landmark, 0, &links);
            Spot::from(point).floor_us(&places.all()[place].spot)
        };
        for town in 0..3_000 {
            assert!(
                moved_us(45.0 + f64::from(town / 60) / 5.0, f64::from(town % 60) / 5.0, false) < FARTHEST_JOINED_US
            );
        }
        assert!(moved_us(-1.28, 36.82, false) < 50.0);
        (0..1_000).for_each(|far| _ = moved_us(-60.0 + f64::from(far / 100) * 3.0, f64::from(far % 100) * 1.7, false));
        assert!(moved_us(25.2, 55.27, true) < 50.0);
    }
}
