# One server or store under two names counted twice

**Found by** reading the code. It was on the list of known issues.

**How it showed.** The archive took two buckets of one server for independent. An inbox counted one folder that was mounted twice as two of its majority.

**Cause.** Both compared names.

**Fix.** The log asks for each bucket's mark at the other buckets' endpoints, with the first one's keys. An inbox that starts leaves a file in each store, and looks for it in the others.

**Test.** `two_names_of_one_server_are_one_ground`, and `one_store_under_two_names_counts_once_if_it_is_the_own_folder_and_is_otherwise_refused`.

**Cost.** Every five minutes, an archive's server sees a signed read with another bucket's name and key id. Servers that mirror each other count as one.
