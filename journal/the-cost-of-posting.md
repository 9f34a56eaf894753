# What posting costs beside a plain file

**Problem.** Posting 1 GB should take within 1.2 times what `send-file` does. On loopback it took 1.15 to 1.25 times by the command, and 1.44 to 1.60 through the page.
All of the difference comes before the first byte leaves: an upload begins with its hash, and an item's id is printed only once it is on disk.

The figures are from a development build, on four cores of a busy machine.

## The command

There was no sync for each file. One thread hashed, encrypted and wrote, and then waited for the disk. Each now has a thread.
`post --later` fell from a mean of 4.3 s to 3.3 s, over six runs of each. The disk varied more than that: `dd` with a sync took 0.9 s and 4.6 s.

| Three runs in turn | Seconds | Of `send-file`, by the means |
|---|---|---|
| `send-file` | 20.9, 21.8, 20.9 | |
| `post`, one file | 23.1, 21.8, 23.1 | 1.07 |
| `post`, 10,000 files | 25.0, 22.7, 23.3 | 1.12 |

None took over 40 MB of memory.

## The page

Chromium is the limit. These are its seconds for 1 GB to a server that discards it, from one run at each of two loads:

| How it sends | One file | One file, far busier | 10,000 files, far busier |
|---|---|---|---|
| One request | 3.5 | 6.5 | 15.7 |
| **Slices, four requests at once** | 1.9 | 6.6 | 10.6 |
| The same, read by the script first | 5.2 | 7.9 | 9.0 |
| A WebSocket | 5.2 | 9.1 | 12.7 |

The busier run came first, and I wrongly concluded from it that no way was quicker.

| One run each | One file | 10,000 files |
|---|---|---|
| The threads, and one request | 1.32 | 1.50 |
| The threads, and slices | 1.24 | 1.37 |

The second row met a quieter machine. So the page is still over the limit on loopback, where a circuit carries 54 MB/s.
To close the rest, bytes would have to leave before their hash is known, which the inbox's protocol does not allow. That was not built.
