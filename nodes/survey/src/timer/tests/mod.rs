mod boots;
mod conflicts;
mod world;
