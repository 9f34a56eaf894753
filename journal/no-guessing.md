# Input and files, with no guessing

Two commands guessed what a user meant, and each guess had been patched twice. Four known issues were left, and
[two](bugs/post-drops-piped-message.md) [entries](bugs/original-of-numbered-file-fails.md) show that no better guess exists: the cases that must
pass and those that must fail look the same.

## Piped input

`post photo` with a pipe on standard input may be `echo news | alibi post photo`, or one turn of `ls | while read`. Release 0.8.0 looked at
its parent's input in `/proc`, and at whether bytes had come within a second. A slow pipe, or one behind `timeout`, was left out with exit 0.

| Option | Why not |
|---|---|
| Read the pipe as the message | It sends the rest of a loop's list. |
| Wait for its end | It hangs under `ssh`, or any program that keeps the pipe open. |
| Warn, and go on | That was 0.8.0. A script sees exit 0. |
| **Refuse, unless it is closed and empty, or she says that it is not meant** | Chosen. |

Time still has one use: an open, silent pipe gets a second to close. That can only turn a refusal into a post with nothing left out.
A file counts by reading its first byte in place, since a file under `/proc` has the size 0, and a loop's file is at its end in the last turn.

`--no-input` with no message and no path is refused. Otherwise a blank line in a loop's list would post the rest of that list.
At first `ALIBI_NO_INPUT=1` did not refuse that, since it may be set for a whole login. That [was a bug](bugs/no-input-variable-posts-input.md).

**Cost.** Every loop, `ssh` command and program that gives `post` a pipe must add one word, or gets exit 2 before anything is sealed. Two of this repository's scripts needed it.
`send` keeps its narrower guard against a stray word.

## `verify --file`

The old rule matched the ends of paths, and looked on the disk for a folder that seemed to be an item's. The new one has
[four rows](../docs/reference/items.md#certificates) and a third answer: exit 2, with the `--as` to give.

"Any file under the certificate's folder is checked by its own path" was too wide. People put a certificate and a photo in one folder, as the manual does, and
`photo.jpg` is no path of any item. So only `message.txt` and what lies in `files/` count as having a path. A link there counts by its own name, or a link to
another of the item's files would pass.

**Cost.** Two originals with one name passed by themselves in 0.8.0, also after one had been overwritten with the other. Each now needs `--as`.
