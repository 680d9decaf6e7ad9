# Eight seeds that seemed to ask for more than is promised

Sweeps of about 27,000 new seeds, all from 7000000, left eight failures. Five were first put down to the judges, and three were not explained. On a second look only two were the judges'.

| Seed | The judge said | What happened | Now |
| --- | --- | --- | --- |
| `--slurm` 7002408 and 7006593 | holds outlived the bridge by 30 s | [The pulse outlasted the holds' lease](bugs/bug-1120-pulse-outlasts-the-lease.md). | fixed |
| `--slurm` 7007066 | a workflow was not brought forward | [Another's move was taken out of its own nodes](bugs/bug-1121-gates-at-the-same-moment.md). | fixed |
| `--slurm` 7002606 and 7005329 | holds outlived the bridge by 30 s | [The reaper cannot tell that a pilot is dead](bugs/bug-1122-dead-pilot-keeps-its-nodes.md). | [mended later](evidence-on-slurm.md) |
| `--slurm` 7006934 | a workflow completed twice | A node died 0.6 s after its script, with the bridge cut off and no receipt. Nothing had the end. That is [a known limit](../docs/known-issues.md#limits), so the judge stays as it is. | [mended later](evidence-on-slurm.md) |
| 7100325 | a workflow failed with all of its nodes, and ran again | One node's lease ran out 0.2 s before the others failed, so the second run was right. The record had merged them into one failed run. | it still fails, see below |
| 7011787, at 91c99058 | a refused job exists | A drain took a booking's nodes in the 2 ms between its agreement and its answer, which was the manual's refusal. The audit took any agreed start for a grant. | it would still fail, see below |

The last number has since become [a narrow seed](which-mistakes-the-explorer-catches.md), which draws another site.

**Two excuses that we wrote and took back.** For 7100325, the record kept a kill that came before a failure on a line of its own. For 7011787, the audit accepted the refusal if a drain came while the owner waited.
A second reader, a model, found a hole in each. The first went by when shares ended, and so excused a failure that was only slow to clear. The second took any drain, and an unanswered one for ever.
With those closed it thought both sound. But each still passed records that the old rule had failed, and the holes showed how easily that goes wrong. A false alarm is cheaper, so the old rules are back. The first kind has since come once in 1,500 new seeds, as 8000365.

**Settled, for 7100325 and 8000365.** The explorer now takes each share's kill from its witness. It counts one only if it came before the job's own length had passed since the first start, when no script can have ended. So a failure that is slow to clear excuses nothing.
