# She called a relay in a forbidden country

Case: `clients/forbidden-relay-is-pinged`. The independent test of 0.7.0's clients found it.

**How it showed.** While her bureau was down, `send` showed her address to a volunteer in a country that she had forbidden.

**Cause.** The dialler called every contact, and only ranked forbidden ones lower.

**Fix.** Her contacts are filtered by her policy once, and only what is left is called or used as an entry. `--via-landmark` uses the same filter. A broad policy would leave few of her 24 contacts, so the volunteers of her earlier plans make up the number.

**Test.** `no_silence_makes_her_call_a_relay_in_a_forbidden_country`, in `apps/client/src/engine/tests/entries.rs`.

**Cost.** A policy that forbids every relay that she knows is refused, where it used to work. A narrow `--only` on a large network will often do that, and she cannot learn of other relays without calling one. So `--start-anywhere` records [her consent](start-anywhere-shows-address.md) to call one. Naming a relay of every country in each invitation was dropped on paper: it would make invitations several times as long, and show a censor more relays.
