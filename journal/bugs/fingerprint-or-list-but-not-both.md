# After two changes of keys, `verify` checked a fingerprint or the list of disownings, but not both

**Found by** the independent test of 0.7.0's audits.

**It showed** as exit 2 from `verify --fingerprint --disowned`, with advice to give `--network`, which was refused beside a fingerprint.

**Cause.** A bundle has only the keys of its day. The fingerprint both named the bundle and chose the keys.

**Fix.** The two options go together: the fingerprint names the bundle, and `network.toml` gives the keys.

**No bug.** A fingerprint alone still refuses such a list, which it could not tell from a forger's. Keys do not sign their successors. Taking the list would let a forged one hide a disowning, and ignoring it would pass a bundle that a true one fails. The refusal names the option that gets her an answer.

**Test.** `a_bundle_is_held_to_its_fingerprint_and_to_a_list_that_newer_keys_signed`.

**Cost.** None.
