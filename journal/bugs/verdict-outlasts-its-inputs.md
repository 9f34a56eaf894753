# `verify.html` said "It holds" of what it had not checked

**Found** by the independent tests of 0.9.0.

**How it showed.** A file was edited and picked again, or a wrong fingerprint was pasted over a right one, and the verdict stayed. A forged file beside `certificate.json` got no word, while a `.DS_Store` under `files/` failed the item. The page asked for `--as` and `files.json`, and had a field for neither.

**Cause.** The page heeded only `change`, which a field sends once it is left, and a chooser only for another path. Its script chose which of a folder's files the program saw.

**Fix.** It checks again on each key and each closed chooser, and when the window gets the focus after a picked file has changed. The program gets the whole folder, and names in the verdict each file that has no place in the item. Both fields are there.

**Test.** `a_verdict_is_only_for_what_the_page_shows_and_names_what_it_leaves_out`, in Chromium. Cases: `outside/page-fails-folder-that-finder-opened`, `outside/page-cannot-check-file-of-large-item`.

**Cost.** A folder with an added file under `files/` now holds, in amber and with that file named. `verify --file` of it still fails.
