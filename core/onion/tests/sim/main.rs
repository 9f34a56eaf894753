//! A client, three to six relays and an endpoint on virtual time, over links that know what really happened.

mod building;
mod control;
mod early;
mod echo;
mod hostile;
mod junk;
mod network;
mod shares;
mod stages;
mod trips;
