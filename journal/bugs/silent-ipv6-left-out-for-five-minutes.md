# A relay whose IPv6 came up late was listed without it for five minutes

**Found by** the tests of 0.7.0, which listed it as a known issue.

**It showed** when the second address did not answer during the first registration.

**Cause.** A listed relay registered again only after 300 s.

**Fix.** The wait starts at about 20 s, and doubles up to that.

**Test.** `a_new_volunteer_soon_offers_its_second_address_again`.

**Cost.** Four more registrations after each start.
