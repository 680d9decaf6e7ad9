# A start over a week away is promised inside an admin's repeating reservation

**Found by** a tester, which is a model, on real Slurm. The last release has it too. It is still open.

**Cause.** Repeats are listed for a week, as far as Slurm looks. Beyond that only a piece's length is checked against the pauses, and not its hour. When the repeat comes into view the hold is given up, a week before its start, and another is agreed.

**Why it stays.** Listing a year of repeats multiplies every board of a large cluster by 50. Promising nothing beyond the week would leave such a workflow with no joint start, so its other clusters would reserve nothing for it, and it could starve. Neither was built.

**Test.** `TestKnownAStartIsPromisedInsideARepeatThatIsNotYetListed`, which is expected to fail.
