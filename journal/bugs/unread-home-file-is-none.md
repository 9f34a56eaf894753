# A file of her home that could not be read was taken for none

**Found by** reading the client for errors that pass for absence.

**It showed** with a damaged `found.toml`: she went back to relays that she had been told to forget.

**Cause.** Its readers dropped every error, and others took an error of `exists` for no file. `join` could so have made a new key beside an old one.

**Fix.** Her settings, contacts, town and key are asked after through `is_there` and `read_if_there`, for which only "not found" is none.

**Tests.** `a_file_that_cannot_be_read_is_named_and_not_taken_for_none`.

**Cost.** A damaged `found.toml` fails her commands, and is named, until she deletes it.
