# A sender dropped her copy on the word of an editor who had left

Case: `items/copy-dropped-on-former-editors-word`.

**Found by** the independent tests of 0.9.0.

**It showed** as a lost item, once the bureau's machine was lost.

**Cause.** The word that an item was fetched named nobody.

**Fix.** She goes by a key that a present editor has left for herself, under a label that only those two can work out. See [Two keys at all times](../two-keys-at-all-times.md).

**Tests.** `a_former_editors_word_releases_nothing_and_a_revoked_spare_is_missed_and_never_comes_back`.

**Cost.** A sender keeps her copy until an editor has fetched with this release.
