# `invite --names` enrolled a spreadsheet's quotes

Case: `input/names-file-keeps-csv-quotes`. The independent test of 0.7.0's input found it.

**How it showed.** A name with a comma kept its quotes, and an empty cell got an invitation.

**Cause.** Each whole line was a name.

**Fix.** A line that begins with a quote is read as CSV, and must be one cell.

**Test.** `a_spreadsheets_column_gives_the_names_that_it_shows`, in `apps/operator/src/people.rs`.

**Cost.** None.
