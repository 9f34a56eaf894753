# While her bureau was down, she turned to one in a forbidden country

**Found by** the independent test of the clients.

**It showed** in the metrics of a bureau in Nairobi, which served leases, plans and receipts to one who had forbidden Kenya. No payload went there.

**Cause.** One bootstrap circuit in four went to any other bureau, in case hers had moved. Nothing looked at its place.

**Fix.** No circuit is dialled to a bureau in a forbidden region: not by that rule, nor by a volunteer's sign, nor as the next after a silent instance.

At first she still asked one of them if she forbade them all, in case a newer one had been added. And `join` called any bureau, whatever her policy.
Now neither does. She asks volunteers for [a sign](../finding-a-moved-bureau.md), which shows no key, and is refused once they have had 2 s to name an instance outside her regions.

A refusal at once was dropped on paper. Her contacts may hold a rebooted bureau's wide disc, and nothing would then have told her that it was surveyed since.
So a sign for a known instance counts if she forbids only its old disc. A disc of over 100 km is not worded as the bureau's place.

**Tests.** `a_bureau_in_a_forbidden_country_is_passed_over`, `no_bureau_is_dialled_if_she_forbids_all_that_she_knows`,
`she_dials_no_bureau_that_she_forbids_and_a_sign_names_one_that_she_does_not` and `a_join_shows_her_key_to_no_bureau_that_she_forbids`.

**Cost.** While only forbidden bureaus are up, her receipts wait in her home. If she forbids them all, the refusal takes about 3 s, and up to 12 allowed volunteers see her address.
A forecast then names no countries as in the way. A sign names one instance at random, so a new one among many forbidden ones can take several tries.
