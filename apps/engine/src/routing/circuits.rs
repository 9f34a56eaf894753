//! A client's few circuits, each named by its link's id.

use std::ops::{Index, IndexMut};

use alibi_base::{PublicKey, prefetch};
use alibi_onion::LinkId;
use smallvec::SmallVec;

use super::circuit::{Circuit, Proving, Role};
use crate::turn::Turn;

/// An id names its circuit until the next [`Self::drop_gone`].
#[derive(Default)]
pub struct Circuits(Vec<Circuit>);

impl Circuits {
    pub fn add(&mut self, circuit: Option<Circuit>) {
        self.0.extend(circuit);
    }

    pub fn get_mut(&mut self, id: LinkId) -> Option<&mut Circuit> {
        self.iter_mut().find(|circuit| circuit.id() == id)
    }

    /// The oldest first.
    pub fn iter(&self) -> std::slice::Iter<'_, Circuit> {
        self.0.iter()
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, Circuit> {
        self.0.iter_mut()
    }

    pub fn ids(&self) -> SmallVec<[LinkId; 8]> {
        self.iter().map(Circuit::id).collect()
    }

    pub fn with_role(&self, role: Role) -> Option<&Circuit> {
        self.iter().find(|circuit| circuit.role == role)
    }

    pub fn in_role(&self, role: Role) -> Option<LinkId> {
        self.with_role(role).map(Circuit::id)
    }

    pub fn active_and_standby(&mut self) -> Option<[&mut Circuit; 2]> {
        let [active, standby] = [Role::Active, Role::Standby].map(|role| self.iter().position(|it| it.role == role));
        self.0.get_disjoint_mut([active?, standby?]).ok()
    }

    /// Those that carry payload, or may yet.
    pub fn chosen(&self) -> impl Iterator<Item = (&Circuit, &Proving)> {
        self.iter()
            .filter(|circuit| circuit.is_chosen())
            .filter_map(|circuit| Some((circuit, circuit.proving.as_deref()?)))
    }

    /// The circuit for control messages. One on trial comes last, since it is the likeliest to fail. Of two
    /// alike, it is one to the `wanted` instance.
    pub fn control(&self, wanted: Option<PublicKey>, gives_no_lease: impl Fn(PublicKey) -> bool) -> Option<LinkId> {
        let is_best = |it: &&Circuit| it.is_open() && !it.health.is_silent() && !gives_no_lease(it.endpoint);
        if let Some(active) = self.with_role(Role::Active).filter(is_best) {
            return Some(active.id());
        }
        let open = self.iter().filter(|circuit| circuit.is_open());
        open.min_by_key(|it| (it.health.is_silent(), gives_no_lease(it.endpoint), it.role, Some(it.endpoint) != wanted))
            .map(Circuit::id)
    }

    pub fn have_flights(&self) -> bool {
        self.iter().any(Circuit::has_flights)
    }

    pub fn close_all(&mut self) {
        self.iter_mut().for_each(Circuit::close);
    }

    pub fn drop_gone(&mut self, turn: &mut Turn) {
        let is_over = |circuit: &Circuit| circuit.role == Role::Gone;
        self.iter().filter(|circuit| is_over(circuit)).for_each(|gone| turn.forget(gone.id()));
        self.0.retain(|circuit| !is_over(circuit) || circuit.has_flights());
    }

    pub fn prefetch(&self) {
        prefetch(&self.0[..]);
        for circuit in self.iter() {
            prefetch(&circuit.relays[..]);
            circuit.proving.as_deref().into_iter().for_each(prefetch);
        }
        if let Some(Circuit { wire, proving: Some(proving), .. }) = self.with_role(Role::Active) {
            wire.prefetch();
            prefetch(&**proving.course.context());
            proving.flights.values().take(2).for_each(prefetch);
        }
    }

    pub fn give_back_room(&mut self) {
        self.0.shrink_to_fit();
        for circuit in &mut self.0 {
            circuit.wire.give_back_room();
            circuit.proving.iter_mut().for_each(|proving| proving.flights.shrink_to_fit());
        }
    }
}

impl Index<LinkId> for Circuits {
    type Output = Circuit;

    fn index(&self, id: LinkId) -> &Circuit {
        self.iter().find(|circuit| circuit.id() == id).expect("circuits are dropped only between turns")
    }
}

impl IndexMut<LinkId> for Circuits {
    fn index_mut(&mut self, id: LinkId) -> &mut Circuit {
        self.get_mut(id).expect("circuits are dropped only between turns")
    }
}
