# Eight seeds that seemed to ask for more than is promised

Sweeps of about 27,000 new seeds, all from 7000000, left eight failures. Five were first put down to the judges, and three were not explained. On a second look only two were the judges'.

| Seed | The judge said | What happened | Now |
| --- | --- | --- | --- |
| `--slurm` 7002408 and 7006593 | holds outlived the bridge by 30 s | [The pulse outlasted the holds' lease](bug-1120-pulse-outlasts-the-lease.md). | fixed |
| `--slurm` 7007066 | a workflow was not brought forward | [Another's move was taken out of its own nodes](bug-1121-gates-at-the-same-moment.md). | fixed |
| `--slurm` 7002606 and 7005329 | holds outlived the bridge by 30 s | [The reaper cannot tell that a pilot is dead](bug-1122-dead-pilot-keeps-its-nodes.md). | a known issue; they still fail |
| `--slurm` 7006934 | a workflow completed twice | A node died 0.6 s after its script, with the bridge cut off and no receipt. Nothing had the end. That is [the first known issue](../README.md#known-issues), so the judge stays as it is. | it still fails |
| 7100325 | a workflow failed with all of its nodes, and ran again | One node's lease ran out 0.2 s before the others failed, so the second run was right. The record had merged them into one failed run. | The record keeps such a kill apart. It goes by when each stopped: a second reader, a model, found that going by their ends excused a failure that was slow to clear. No judge changed. |
| 7011787, at 91c99058 | a refused job exists | A drain took a booking's nodes in the 2 ms between its agreement and its answer, which was the manual's refusal. The audit took any agreed start for a grant. | It accepts that refusal, if a drain or window came while the owner waited, and a hold was given up for it. At first any drain would do, and an unanswered one for ever; a second reader, a model, found that. |

The last number has since become [a narrow seed](which-mistakes-the-explorer-catches.md), which draws another site. We checked the new rule by putting it into that commit, and `TestOnlyADrainBeforeItsAnswerMayRefuseAnAgreedBooking` has its bounds.
