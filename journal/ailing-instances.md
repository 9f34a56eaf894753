# Leaving an instance that serves badly

**Problem.** A client left an instance only for silence. So reporters stayed at one whose inbox was down, or which lost 15% of its packets, beside a healthy sibling. In the second case 7.9% of sends failed.

## Who judges

| Option | Verdict |
|---|---|
| She counts her own losses for each instance | Not built. Her own link and any relay can cause those. Each `send` is also a new process, which sees too few packets to tell. |
| The instance counts gaps in its circuits | Not built. An exit or a crowd of lossy reporters could cause those, and so move everybody. |
| The instance judges by its own calls, and says so in its welcome | Built. No relay is on those paths, and none can forge a welcome. |

QUIC already counts the lost packets of the calls to the directory, the log and the planners. The worst host is left out, since that loss may be at the far end. Where all of those share one host, loss is therefore never noticed.

Standing trials were not built, since each trial of an inbox writes to its stores. A failed request starts them, so the first reporter to meet a dead inbox still fails. Slight loss starts calls to the directory's replicas, which go on until the loss has ended.

## What it gained

Real processes in five sites, with each reporter running `send` about twice a second. Each figure is from one run.

| Fault | Sends that failed | Longest wait for an exit 0 |
|---|---|---|
| An instance loses 15% each way, before | 7.9% | 10.1 s |
| The same, after its first 10 s, now | 0 of 450 | 1.9 s |
| One bureau's inbox is dead, and she allows any | 1 of 85 | 1.3 s |
| One instance cannot reach the inbox | 3 of 364 | 1.6 s |

## What is left

- Silence and a lost directory keep their own rules. An instance cannot report its own silence.
- Loss between an instance and the relays alone is not noticed.
- An inbox that answers with a refusal starts no trial.
- Open connections stay where they are, since moving would end them.
- A lossy instance logs a warning, but `alibi status` does not name it.
