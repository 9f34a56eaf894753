mod boots;
mod conflicts;
mod detours;
mod world;
