# A share that was armed late was not vetted

**How we knew.** `TestAJobThatRunsOnlyOnceWaitsForASlowNodeThatHasNoSpare` failed once in CI. A `no_requeue` workflow's piece on Birch began 2.3 s after T, and its piece on Ash's slow node never did. So the workflow was lost.

**Cause.** A vetting that began at T cannot clear that node by 2.3 s, since it takes two rehearsals of 2 s. But `vet` did nothing for a share that was armed over 1 s after T, as happens when a leader changes or stalls, or an agent connects again.
That condition dated from when a vetting gave up after 1 s. CI kept no logs of the site, so we do not know which delay it met.

| Option | Against it |
| --- | --- |
| Drop only the condition | The patience is then over at once, so every late share leaves a sound node. |
| **Vet every share, and count the patience from its own arming** | A start in the last 30 ms of its window is missed. Nothing has run, so the job is tried again. |

**Test.** `slow leader` in `TestNoFaultDuringAVettingStrandsARun` lost the job in five of its eight timings before the fix.

**Later.** A second reader, which is a model, found that the old condition had also ended the search for spares. Where every rehearsal took 1.5 s, as with a cold automount, a piece now went through six spares and missed its start.
A piece's share that is armed over 1 s after T is still vetted, but stays for its answer. See `TestAPieceThatRunsOnlyOnceStartsThoughEverySpareIsSlowToo`.
