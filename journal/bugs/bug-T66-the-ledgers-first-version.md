# T66-1 to T66-10: what the first version of staging's ledger got wrong

**Found by** a model tester, within 20 minutes of [the change](../what-a-copy-may-replace.md). None needed a fault. The author had thought of most, and had judged them rare.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | A cancelled job's half-written file came home with the next job's, over the good one | A newer file from before the run counted as a result | It is left to the job that awaits it | `TestACancelledJobsFilesDoNotComeHomeWithAnothers` |
| 2 | A job completed without a table to which another was adding rows | A changing file was left to the other job | What was listed of a growing file comes | `TestATableThatAnotherJobAddsToComesHomeAsItWasListed` |
| 3, 5 | A second run failed after an upgrade, or if it emptied its folder | With no baseline, all at home counted as changed | The time of submission stands in | `TestAJobThatHasLostItsBaselineReplacesOnlyWhatIsOlderThanItself` |
| 4 | A result made with `cp -p` did not come | It looked left alone | A new ctime makes it doubtful. It comes, and home's is kept beside it | `TestAResultThatIsWrittenAgainWithItsOldTimeComesHome` |
| 6 | A `chmod` at home failed a second run | The baseline went by ctime | It has the sums of the first 64 MB too | `TestOnlyItsBytesSayWhetherAFileAtHomeHasChanged` |
| 7 | A job that never ran held inputs back for good | Nothing closed its baseline | A verdict names the jobs that it rests on, and the parent has it made again without those that have nothing to bring | `TestAJobThatWasCancelledBeforeItRanHoldsNoInputsBack` |
| 9 | Each task of a serial array ran on the first one's edit of an input | An array got each input once | That holds only for results | `TestATaskGetsAFreshInputUnlessAnotherMayNeedTheChangedOne` |
| 10 | Results followed a named link that had moved | Older than the ledger | The baseline says where it led | `TestResultsDoNotFollowALinkThatHasMoved` |

The first fix for 4 left a second file after every such run, which a tester reported as T73-4. A file that was removed and made again is now known by its time of birth (`TestAResultThatIsMadeAfreshWithItsOldTimeReplacesAnother`).
A `cp -p` over a file that stays, and a `chmod` that changes nothing, still leave the same traces. After the second, home's file may be its owner's only copy of an edit, so it is kept.

[T66-8](bug-T66-8-a-siblings-unfinished-file.md) has its own entry.
