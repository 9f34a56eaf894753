# One folding for names and searches

Stories, the desk's search and the gazetteer each folded text in a way of their own, and names and files' paths in none. Seven cases showed it.

`alibi-text` has three keys, each built on the one before, from ICU4X's normaliser and properties and the standard library's case mappings.

| Option | Outcome |
|---|---|
| One key for everything | Rejected. Stores name shelves by a story's key, so that cannot change. And Hùng and Hưng are two people: a letter to one must not reach the other. |
| Unicode's collation at its first level | Not tried in Rust. ICU4X compares whole texts, and has no search within one. |
| Transliterating every script | Rejected, as the gazetteer had found: unrelated Chinese words become alike. It serves only Latin letters and digits. |
| Dropping every combining mark | Rejected. It takes the vowels out of Hindi, and the tones out of Thai. |
| **Three keys, tried from the strictest** | Chosen. A typed name means a looser match only if nobody has it exactly. `--to` and files' paths stop at case. `--from` and searches ignore accents too. |

A short table remains for what Unicode does not relate: apostrophes, quotation marks, and the letters in which Arabic, Persian and Urdu keyboards differ.

The audit's page is one file with no program behind it, so it searches by the browser's own collation.
