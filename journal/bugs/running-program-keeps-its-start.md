# A running program kept the keys and settings of its start

Cases: `trust/idle-proxy-believes-retired-key`, `trust/running-proxy-keeps-her-clock`.

**Found by** the independent tests of 0.9.0.

**It showed** as false proofs: an idle proxy believed a former operator, although her home had followed the change of keys. A proxy also went on proving by her clock after `--echo`, and on using relays in a country that she had just forbidden.

**Cause.** A client read `network.toml` and her settings once.

**Fix.** Every `Client` [follows her home](../following-her-home.md), so the proxy, uploads, the outbox, her page and the library all do. The editor's page already opens her home anew for each action.

**Tests.** `cli/tests/transfer/following.rs`, the engine's `tests/amending.rs`, and `only_what_she_has_made_stricter_overrules_a_commands_options`.

**Cost.** Two `stat` calls each time that a command looks at its store, and two small reads twice a second. A home that cannot be read holds payload back.
