# What the desk called removed stayed

Cases: `items/remove-only-hides-read-only-item`, `users/remove-leaves-the-named-folder`, `users/page-still-finds-removed-words`.

**Found by** the independent tests of 0.9.0.

**It showed** as unsealed words on her disk, or in her page's search, after "Removed".

**Cause.** The deletion's error was dropped, only the last part of a path was used, and the page believed its cache.

**Fix.** A read-only folder is made writable, and whatever still stays is named in an error. The folder that she names is removed too. A match in a reply counts only while its words are there.

**Tests.** `no_editor_answers_in_anothers_name_and_what_is_removed_is_gone`.

**Cost.** None.

A tester then pointed out that a killed fetch leaves a draft. A removal now destroys those too.
