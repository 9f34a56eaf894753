# Finding a moved bureau

**The problem.** Only an endpoint hands out contacts. When the only bureau was rebuilt at new addresses, 0 of 4 reporters came back in 60 s, and 20 of 20 sends failed.
Her ways out were a new invitation, or [showing a landmark her address](bugs/replaced-instance-locks-her-out.md).

| Option | Why not, or why |
|---|---|
| A circuit that ends at a landmark's signpost | It needs a second kind of far end in the trusted code, and one of her landmarks must be left. |
| The directory pushes instances to all volunteers | They register only every five minutes, and all would pay for a rare event. |
| A volunteer passes each question on | In such an outage every client asks at once, and the directory would take that load. |
| **A volunteer fetches one sign when asked, and reuses it for two seconds** | The directory's load follows the relays that are asked. One live instance is enough, since it gives her all the rest. |

Only the last was built. With it, all 4 were back within 2 s of `status` passing, and none of the 8 sends that ended after that failed.

**A signature is not enough.** My first thought was that a signed sign is harmless, since it leads only to a circuit without payload. But her hello shows her key.
A volunteer who has stolen an instance could keep its sign long after the revocation, lead her there, and so match her key to her address. So she heeds no sign from before the newest snapshot that she has used.
Such a host was then still listed when she last connected, and her own contacts could have named it.

A reporter who has never had a lease has no such number. She takes the newest among three volunteers' signs for it. [Her invitation bounds it too](bugs/volunteers-mislead-newcomer.md).

**No amplifier.** A question is as long as the longest answer, and gets at most one. In a test, 20,000 questions in 20 s made a relay ask the directory 10 times.

**A surprise.** The scenario could not even begin, since `status` never passed: the bureau's only store was lost with it, and the new bureau rightly reported the lost items. The operator must now accept that loss first.
