# A slow clock let `verify` pass a failed audit

The independent test of the later mends of audits found it.

**How it showed.** With one directory replica an hour slow, an older list of disownings cleared a bundle that had failed on a newer one. No release had this.

**Cause.** [A list is dated by the earliest clock](wrong-date-postdates-disownings.md), and lists were also ordered by their dates.

**Fix.** A list has the directory's position under its signature, and is ordered by that. One of 0.7.0's comes before all others.

**Test.** `no_wrong_clock_makes_an_earlier_list_the_later_word`, in `core/records/src/disowned.rs`.

**Cost.** 0.7.0 cannot read a new `disowned.toml`.
