# A former operator, or another editor, could put words in somebody's name

Case: `known/former-operator-names-any-sender`.

**Found by** the independent tests of 0.9.0.

**It showed** as an item "from a revoked reporter, perhaps ana", by a key that was never enrolled.

**Cause.** The desk showed a retired key's name as a guess. Any editor could work out the label of another's sign that she has answered.

**Fix.** A name needs a key in force or the directory, and otherwise the desk shows the key. A sign holds its editor's signature.

**Tests.** `a_name_that_only_a_retired_key_gives_to_a_key_that_is_not_enrolled_is_not_shown` and `no_editor_answers_in_anothers_name_and_what_is_removed_is_gone`.

**Cost.** An honest item has no name if it is first fetched after both a change of keys and its sender's revocation. Signs of 0.9.0 show as another editor's, and desks of 0.9.0 do not see the new ones.
