//! The client's open bugs. Each test asks for what should hold, and is expected to fail.
