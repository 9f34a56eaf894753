//! Weakened forms of the rule for an anchor's place.

use alibi_judge::Fault;
use alibi_world::{Action, Event, Node, Place, World};

use super::catches;
use crate::{PATIENT, lisbon_to_paris};

const BUREAU: Node = Node::Endpoint(0);
/// It is no nearer than Paris to any anchor, so no answer comes too soon from there.
const STRASBOURG: Place = Place::new(48.58, 7.75);

fn after(action: Action) -> World {
    let mut world = lisbon_to_paris(&["CN"; 3], PATIENT, 12.0);
    world.events.push(Event { at_s: 1.0, action });
    world
}

/// With the sound rule the bureau comes back by itself, in a disc that holds its new place.
fn is_placed_wrongly(plant: &str, world: &World) {
    let sound = catches(plant, world, Fault::AnchorElsewhere);
    assert!(sound["proved_saved_by_second"][10].as_u64() > Some(0), "the bureau did not come back");
}

#[test]
fn a_survey_that_outlasts_a_reboot() {
    is_placed_wrongly("SurveyOutlastsBoot", &after(Action::Displace { node: BUREAU, to: STRASBOURG, ms: 0.0 }));
}

#[test]
fn a_survey_that_outlasts_a_suspend() {
    is_placed_wrongly("SurveyOutlastsSleep", &after(Action::Sleep { node: BUREAU, for_s: 1.0, to: Some(STRASBOURG) }));
}

#[test]
fn a_survey_that_covers_a_clone() {
    is_placed_wrongly("SurveyOutlastsBoot", &after(Action::Clone { node: BUREAU, at: STRASBOURG, for_s: 20.0 }));
}

#[test]
fn a_proved_disc_with_only_its_timers_radius() {
    is_placed_wrongly("ProvedDiscUnwidened", &after(Action::Displace { node: BUREAU, to: STRASBOURG, ms: 0.0 }));
}
