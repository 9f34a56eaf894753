# A program for Windows and macOS

## The problem

Reporters use Windows and Macs, and the client named Linux in about 40 files: for sockets, clocks, files' modes, locks, signals and `/proc`.
A check for Windows stopped at 24 errors in `alibi-net` alone. No Windows machine or Mac was at hand, only Wine 8 and a linker.

## What was chosen

One program, with a cargo feature `nodes`. What differs is in a few modules with one file for each system, and no proof rests on any of the new ones.

| Question | Options | Chosen, and why |
|---|---|---|
| A second crate, or a feature | A crate would move every reporter's command while seven people edited them. | The feature. One module, `serving.rs`, has all that it turns off. |
| The log's calls without its server | Splitting the crate was begun and dropped: `calls.rs` names `Legacy`, which names the store's `Segment`, and five more files mix a call with its handler. | The server is compiled and not linked. The macOS program has no symbol of `openraft::core`, `object_store` or the log's machine. The split is still worth making, for the time of a build. |
| Apple's frameworks | The S3 and cosigner clients name two, and there is no SDK. | Stand-ins with no symbols. The link then fails if the program could reach one, and the result needs only `libSystem`. |
| A second UDP socket, or one with seams | A second would repeat the batching and the lab's seam. | One. Only the wait, the waker and the kernel's stamps differ. |
| TCP | Windows and macOS each have a count of resends, which could not be tried. | Neither is read. The engine treats the link as it does an HTTP proxy, and a resend is counted for every byte besides. |
| Locks on a file that others read | Windows' locks are mandatory, so a second command could not read the first one's ledger. Wine lets it. | One byte far past the end is locked, as SQLite does. |
| Locks on a folder | Windows has none. A lock file inside would keep the folder from being renamed. A mode of sharing keeps others from listing it. | A named event, after the folder's file number. It does not reach across machines. |
| Who may read her home | A folder's inherited list is not enough if she names a folder that exists. | Each new file and folder gets a list with her alone. |
| Timers | Windows ends waits on a tick of 16 ms, and her radio is kept awake every 8. | `timeBeginPeriod(1)`. Wine cannot show whether it works. |

## What failed

- `SetSecurityInfo` left her home at mode 775 under Wine, which merged in the parent's list although it was told not to. `SetKernelObjectSecurity` with a protected descriptor gives 770, Wine's form of "her alone".
- quinn's socket sets options that Wine lacks: 10045 on IPv4. The first guess was a socket of both families, which failed with 10042. An editor's calls now use a plain socket with no options.
- Wine 8 cannot rename a file over one that is open, and nor can Windows off NTFS. Locking a home did that, so as to wipe the old key afterwards. It now falls back to no wiping.
- **Wine passed a program in which no editor on Windows could have replied.** Windows renames no folder with an open file in it, and Wine does.
  It was found by preloading a `rename` that logs open files, into 58 of the newsroom's tests on Linux. Outside the inbox there was one such place. The Wine test now preloads a `rename` that refuses, and failed until the file was closed first.

## Cost

| Build, from cold | CPU-minutes |
|---|---|
| Windows, with libraries at opt-level 1 and the rest at 0 | 23 |
| Linux on arm64, the same | 20 |
| `verify.html`, the same | 7 |

The whole job takes about 35 s under Wine and 140 s under qemu, so only Wine's is in `.ci/run`. Looking a town up takes 6 s unoptimised.

## `verify.html`

The reading of files and all the wording moved from the command into `apps/checker`, behind a trait with two methods, so the page has no verdict of its own.
It runs in a worker, which can read a picked file in slices, so an item need not fit in memory. Three imports and one export need no generated glue.
A green "It holds" misled in two cases that `alibi verify` passes: a plain export of Unproved receipts, and a folder from which a file was removed. The headline now says what was left open.

The log signs a sender's name. A salted hash of it would let an editor take the name out offline, even after a pruning, but changes the certificate's format.
Asking the log for a second word changes one call, and was chosen.

## A shorter invitation

It had 2,603 characters, and grew by about 80 with each endpoint, so beyond a few more it fitted no QR code at all.
Of 40 simulated camera frames, tilted, blurred and noisy, ZXing read so many. No phone was tried.

| Characters | QR version | At 720 lines | At 1,080 |
|---|---|---|---|
| 1,270 | 25 | 40 | 40 |
| 1,460 | 27 | 39 | 40 |
| 1,620 | 29 | 32 | 40 |
| 1,840 | 31 | 33 | 40 |
| 2,603 | 38 | 25 | 40 |

Keys are most of it, and they cannot be shortened without a new question to relays. By arithmetic, a tighter encoding saves 5%. Base 32 would make the code a tenth coarser and the text a fifth longer.
So the format stays, and an invitation names fewer hosts: 12 volunteers' addresses in place of 24 to 36, two landmarks in place of six, and three bureaus in place of all. Half are chosen to lie far apart, against wide policies.
`join` then asks a bureau for the rest, under a snapshot's signature, so her home has as many as before, and fresher ones.

The cost: if a twentieth of the volunteers leave each hour, all 12 are gone after a day in one case of 63, where 24 were in one of 4,000. That is 14 hours of an invitation's life. `--via-landmark` still gets her in.

## The release's builds

With fat link-time optimisation, the README's first command took 12 minutes or more on 32 cores, since the last step runs on one. [No gain stood out](fetching-ahead.md#other-ways-to-the-same-cores) on the whole network.
A relay alone had gained [6%, with ranges that overlap](relay-cost.md#what-was-tried). So no profile has it now. From cold on 32 quiet cores, the command takes 158 s, of which the build is 141.

`tools/release` then built all eight programs and pages, optimised, in 39 minutes and 302 CPU-minutes at idle priority. A clean-up of the disk, beside the script, broke that run at the package.
A second run left out four of the archives, and ended. The two archives that both runs made had the same sizes.

| Product | Size | Tried |
|---|---|---|
| Windows | 36 MB | The whole job under Wine, in 36 s |
| macOS, each | 18 and 19 MB | Linked |
| Linux for reporters, x86-64 | 19 MB | Linked |
| Linux for reporters, arm64 | 18 MB | The whole job under qemu |
| Static Linux, with the nodes | 39 MB | The tutorial |
| The Debian package | 26 MB | `dpkg -i`, and the tutorial as the user `alibi` with no toolchain on the path |
| `verify.html` | 4.6 MB | Its test in Chromium |

Stripping the Windows program would take it from 106 MB to 72 before zipping. It keeps its symbols, for backtraces.
