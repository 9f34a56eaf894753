# Long file names lost their ends, and many of one name took minutes

**Found** by a tester of the clients.

**How it showed.** Two Windows-1251 names of 110 bytes arrived without the dates that told them apart. A post of 20,000 files called `mail.eml` took 90 s.

**Cause.** Each such byte becomes three, and a name was cut at 255, as was a long one from a Mac or Windows. Each file counted up from 1 for a free number.

**Fix.** The start of a long name becomes a folder that ends in `…`, so every letter arrives and every release can open the item. Refusing it would have stopped posts that worked. A folder remembers the last number of each name.

**Test.** `a_long_name_keeps_every_letter`, `as_many_files_as_an_item_holds_may_have_one_name`.

**Cost.** Such a file lies a folder or more deeper.
