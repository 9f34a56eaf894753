# Counts that outlive a kill

## The problem

Three sound histories failed an audit for want of a closing count:

1. A `send` borrowed the app's session and exited 0, and the app was killed within 10 s. The audit failed for good.
2. The same with no kill. The audit failed for 10 s.
3. `send-file` was killed just as its session opened, and had sent nothing. The audit failed for good.

## Why the log cannot hold the answer

The first idea was that a command which exits 0 has its count in the log. But a `send` of two round trips lets its payload leave before the log has heard from it.
So until then the log holds the same for "she sent no more" as for "she sent more, and a diversion swallowed it". An audit that passes the one passes the other.
Only her machine knows which it was.

| Where the count waits | Why it lost |
|---|---|
| In the log, as "so many so far" | As above |
| At the endpoint, which hands it in when the circuit falls silent | A diversion that swallows the next payload also makes that silence. |
| In her ledger, taken back with a sync before the next payload | A home that is put back brings back a count that is too low. Each first payload also waits for the disk. |
| In a second process, which closes the session when the app dies | A kill of the process group takes both. Every `send-file` would need one. |
| **In a file in `/dev/shm`** | It does not outlive the boot. |

None but the last was built. The count is where it always was, in the machine's memory, so no backup holds it. Emptying the file takes one system call before the turn's packets are handed out, and no sync.
After a power cut the audit still fails. A disk that comes back cannot be told from an older image of it.

A count could stand whenever nothing is in flight. That would cost a proxy a signature and a file for each round trip, so it stands only before the first payload and between two commands.

## The ten seconds

An audit can only wait. To wait for every unclosed session would add 20 s to each audit that meets a killed command or a running proxy.
So a lent session says what it is, by the number of its opening, and the audit waits only for those. That costs no further record. If any count comes, the audit reads the log again.
A session that she goes on using is still running, and fails the audit as a proxy's does.
