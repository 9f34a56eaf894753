# An idle client sends nothing

**Problem.** A client that was left running renewed its lease every 20 s, and probed its standby every two minutes. With 2.7 million idle, that is over 8 million round trips a minute, four times today's load.

| Option | Her first message leaves after | Why not |
|---|---|---|
| Keep the circuit in silence, and ask for a lease on it | 1 RTT, if it is alive | Routers drop a mapping after 30 s to 2 minutes, and relays a circuit after 3. Finding that out takes time-outs, and blames sound relays. |
| Send the message with the create | 0 | She would have no lease, and the circuit would not have been timed. |
| **Close the circuits, and wake as a new command starts** | 1 RTT | |

I built only the last. On the client's rig, after an hour of rest in which she sent no packet, payload left after 1.00 RTT under `own`. Under `echo` it left after 1.50, of which 0.50 is the cue that every request waits for.
That does not count writing a new snapshot's number to her disk.

**She keeps her expired lease.** Dropping it would make her just like a new command, whose first lease needs a new read of the directory, since its disk may be old. Her memory is not old,
so the endpoint's latest read will do. P4 and P5 needed no new code: the prover refuses the old lease by its age, and an older snapshot by its number.

**Two minutes** is six renewals, against about three round trips and a handshake at each hop for a new circuit. I did not tune it.

**What failed.** My first rule let any client rest. A fault test keeps a new client from the network for 130 s, and expects a lease within 5 s of its return. She had gone to rest, and `alibi proxy` would never have said
that it can send. A client now stays awake until its first lease. So one that starts with a revoked key goes on dialling, as before.

A session's earlier round trips would have earned it a standby at every waking, for what is often one message. They now count from the last rest.
