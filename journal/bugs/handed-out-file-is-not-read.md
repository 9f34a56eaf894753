# Running nodes never read a new `network.toml`

Cases: `members/handed-out-file-is-not-read`, also with `--in-place`. The independent test of changes of members found it. The test of its fix added `members/handed-out-file-not-followed`, also with `--away`.

**How it showed.** After two directory replicas were replaced and the third died, a bureau that was dropped could not register again. After three were replaced in place, `status` called every bureau down.

**Cause.** The registries' addresses, and the keys that may ask for a checkup, were read once, at the start.

**Fix.** Relays and endpoints read the file every 3 s, on a thread of its own, and take its replicas. A file that is unreadable, names no replica or shares no snapshot key with the one in use changes nothing. At first that reached only the registrar, so after a restore at new addresses nodes still followed the old. Every node's copy of the directory tries the file's replicas too, beside those that it knows.

**Not taken.** Following the group's members would do for keys, but they do not carry the registries' addresses, and volunteers follow nothing.

**Test.** Both in `cli/tests/handed_out.rs`.

**Cost.** A thread or two in each node.
