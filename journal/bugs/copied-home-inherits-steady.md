# Her word `steady` went along with a copy of her home

Cases: `trust/copied-home-inherits-steady`.

**Found by** the independent tests of 0.9.0.

**It showed** when a server's home was copied to a virtual machine on a laptop, whose clock then timed proofs.

**Cause.** The statement was a bare flag.

**Fix.** `steady.toml` holds a salted hash of the machine's description, the same that anchors use. On any other machine the flag is read as taken back, and `settings` says so. A flag that 0.9.0 stored names no machine. Tying it to the first machine that opens it was rejected: an old backup on a laptop would be trusted.

**Tests.** `her_word_that_a_machine_is_steady_counts_on_no_other`.

**Cost.** After the upgrade she has `echo` until she gives `--steady` again. So she does after each reboot of a machine with no `/etc/machine-id`. An image of the whole disk, on the same make of machine, still passes for the first.
