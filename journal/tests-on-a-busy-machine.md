# The demo and the worlds' tests on a busy machine

**The problem.** Beside two full runs of the tests, the demo's never-twice message was refused, and the `fenwater` test proved no never-twice round trip. Of 18 more demos, one stopped because its first round trip took 21.6 ms, not 15.
The verdicts were right. Each step asked that a single round trip be Proved, and the first had under 7 ms to spare.

## The demo

Sending again after an Unproved round trip was not tried, since a demo that retries hides a real fault too. The routes were changed instead.

| Step | Before | Now | Room now |
|---|---|---|---|
| Straight | Madrid to Paris, never RU | never CN | 52.3 ms allowed, and 11 to 15 taken |
| Around | Sydney by São Paulo | by Sydney and São Paulo, since the first stage now needs a landmark near her | 34 ms on the tightest stage |
| Never twice | From Sydney | From Singapore | About 30 ms, by the map |

Sydney is 1,900 km from New Caledonia, and France is on every exit leg in Paris, so never-twice from there has under 18 ms. Singapore's nearest such land is Diego Garcia.

**A wrong guess.** With China as the forbidden country, the first step seemed to have 40 ms of room. The first run took 37.3 ms of the 52.3. The planner spreads load over every circuit that proves with fair slack, and that one went Madrid, Paris, Madrid, Paris.
Room is what the *worst* circuit on offer has. The demo now has no volunteers in Paris.

## The tests

Each world runs twice. On virtual time it must show its counts of proofs, with the old limits. On real processes it must keep every promise, meet its danger, and prove something at some time.

Most planted bugs are now caught in the simulator, which takes 6 s for all of them. Those that need real disks stay on real processes.

- **Witnesses hid two of them.** A leader that said "saved" too early, or a vote from an empty disk, no longer lost a receipt, because the register kept the group from going on without it. Their worlds now cut the log off from the witnesses too.
- **A sleeping landmark has two guards**, its stamps' and its survey's. The planted bug had to blind both before a false proof came.
- **The judge missed a moved bureau.** It looked for an anchor's disc anywhere on its leg, so an exit relay that stood at the bureau's old place stood in for it. A planted bug showed that. It now looks at the leg's end.
- **Two rules have no planted bug.** The 10 km of her travel is inside the regions' 30 km buffer, which the judge's bare outlines cannot see. A pair of over 30 s times out first. The proof's and the wire's own tests cover them.
- **An older snapshot could not be forced in the simulator.** Three worlds were tried, with a second bureau cut off from the directory. In none did the weakened client send through that bureau, and why was not found. It stays on real processes, where the directory goes back.
