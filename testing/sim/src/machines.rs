//! Machines that sleep, reboot or are cloned, perhaps at another place.

use alibi_earth::NodeId;
use alibi_lab::parts::degrees;
use alibi_world::{Action, Place};

use crate::host::Input;
use crate::simulation::{Program, Simulation};

/// A machine whose address a clone has taken.
pub struct Original {
    program: Option<Program>,
    boot: u32,
    place: Place,
}

impl Simulation<'_> {
    /// What arrives meanwhile waits for it, as in a network card's buffer.
    pub fn sleep(&mut self, id: NodeId, for_s: f64, to: Option<Place>) {
        self.pause(id);
        self.applied(Action::Pause(self.node(id)));
        self.hosts[id as usize].clock.sleep(self.network.queue.now_ns, (for_s * 1e9) as u64);
        to.into_iter().for_each(|to| self.carry(id, to));
    }

    pub fn wake(&mut self, id: NodeId) {
        self.applied(Action::Resume(self.node(id)));
        self.resume(id);
        // A real anchor that has slept executes itself afresh.
        if self.programs[id as usize].as_ref().is_some_and(Program::has_slept) {
            self.kill(id);
            self.start(id);
        }
    }

    pub fn reboot(&mut self, id: NodeId, to: Place) {
        self.kill(id);
        self.carry(id, to);
        self.boots += 1;
        self.hosts[id as usize].boot = self.boots;
        self.applied(Action::Wipe(self.node(id)));
        self.start(id);
    }

    /// A later clone replaces an earlier one.
    pub fn boot_clone(&mut self, id: NodeId, at: Place) {
        let (host, program) = (&self.hosts[id as usize], self.programs[id as usize].take());
        self.originals.entry(id).or_insert(Original { program, boot: host.boot, place: host.place });
        self.reboot(id, at);
    }

    pub fn restore_original(&mut self, id: NodeId) {
        let Some(Original { program, boot, place }) = self.originals.remove(&id) else { return };
        self.kill(id);
        self.carry(id, place);
        let host = &mut self.hosts[id as usize];
        (host.boot, host.addressed_since_ns) = (boot, self.network.queue.now_ns);
        if program.is_some() {
            self.programs[id as usize] = program;
            self.hosts[id as usize].start();
            self.give(id, Input::Wake);
        }
    }

    fn carry(&mut self, id: NodeId, to: Place) {
        self.hosts[id as usize].place = to;
        self.scenery.earth.node(id).go(degrees(to), self.network.queue.now_ns);
    }
}
