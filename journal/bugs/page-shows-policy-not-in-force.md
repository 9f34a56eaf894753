# The reporter's page showed countries that were not in force

**Found by** the independent test of 0.7.0's pages.

**It showed** as a reply fetched from Paris while the page said that she avoided France, and as a removed country that still blocked replies. The page also refused `UK` and `nz`.

**Cause.** The page kept her picks to itself until she posted or pressed a button, and had its own list of names.

**Fix.** Each change is saved at once, as a change, so that tabs undo none of each other's. A check for replies stops when her policy changes, and starts again. Typed names go through the reader that commands use. The page says when an item keeps other countries.

**Tests.** `the_countries_that_the_page_shows_are_in_force_at_once`.

**Cost.** Trying a country on the map changes her saved policy.
