# Names and words were compared by their bytes

**Found** by the independent tests of 0.9.0.

**How it showed.** Searches missed Turkish, German, Polish, Arabic and pasted words, and found `47` inside ids. `--from` and `--to` missed a name in another spelling. A sound file failed `verify` once a drive had respelled its name. A preview hid a Chinese match. The page's search kept the words of a changed message after the item was fetched again.

**Cause.** Four places each had a folding of their own, and others had none.

**Fix.** [One crate](../one-folding.md) serves them all. An id matches by its first six digits or more. A search remembers only words that their sender signed.

**Test.** `alibi-text`'s own, and `names_and_words_match_in_any_spelling_and_only_what_was_sent_is_remembered`. Cases: `users/search-misses-*`, `users/from-misses-same-looking-name`, `users/preview-hides-chinese-match`, `outside/verify-fails-same-name-spelled-otherwise`.

**Cost.** An item's first search checks one signature.
