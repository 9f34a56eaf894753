# While her bureau was down, she turned to one in a forbidden country

**Found by** the independent test of the clients.

**It showed** in the metrics of a bureau in Nairobi, which served leases, plans and receipts to one who had forbidden Kenya. No payload went there.

**Cause.** One bootstrap circuit in four went to any other bureau, in case hers had moved. Nothing looked at its place.

**Fix.** No circuit is dialled to a bureau in a forbidden region: not by that rule, nor by a volunteer's sign, nor as the next after a silent instance.
If she forbids every bureau that she knows, she still asks one of them, since nobody else can give her contacts that name a newer one.

**Test.** `a_bureau_in_a_forbidden_country_is_dialled_only_if_she_knows_no_other`.

**Cost.** While only forbidden bureaus are up, her receipts wait in her home.

**Still open** if she forbids them all: `known_issue_no_bureau_is_dialled_if_she_forbids_all_that_she_knows`.
