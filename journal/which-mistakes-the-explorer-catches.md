# Which of the last release's mistakes the explorer catches

The explorer passed 31ba74a while six families of bugs were in it. For some its seeds never brought the triggers together, and for others the audit's allowances, which must suit any mix of faults, hid the result.
So there are now narrow seeds in which the right result is certain, with judges that allow nothing. They and the judges are model-made. No older seed or rule changed.

We did not replant the bugs. We copied the new seeds into the source of 31ba74a, which has the real ones, and ran them there. A failure is matched to a bug by its symptom, and was not traced further.

| Family | Caught on 31ba74a | Seeds of that sort that failed | Not caught |
| --- | --- | --- | --- |
| Outcomes | a failure or timeout that is run again (65) | 31 of 1,500 | 62, 63, 66 and 68 need scripts or Slurm, and the simulator has no scripts. No seed showed 64 or 67 |
| Saved state that stops every leader | a cancelled task that awaits its fence (56) | 5 of 200 | 54 and 55 need an edit of the site, and 57 far more kinds of node |
| Displacement | the top priority waits behind a hold (95) | 40 of 6,000 | 98 needs a restore |
| | promised and robbed without end (96) | 18 of 6,000 | |
| | a cluster stands empty (97, or 714) | 5 of 6,000 | |
| Keys | a repeat that is refused on a crowded disk (1) | 98 of 200 | 6, 75 and 76 are in the real client, or need an edit |
| Identity | nothing | | 53 and 99 need restores and edits. Only tests in `e2e/` have those |
| A leader that cannot commit | an ended workflow that is shown as running (74) | 55 of 200 | its other half, a hold that a sound cluster keeps |

The planted bug "a short booking keeps nothing" had gone unseen, and a sort of its own now catches it. `check/` is unchanged.

**What they found in today's code.** Of about 28,000 seeds with priorities, 10 promised a workflow without end, and in 2 a hold shut out a start that fitted exactly before it. Testers had just found both, as 860 and
[714](bugs/bug-714-hold-shuts-out-a-slipping-start.md). After those fixes the four seeds that we had kept passed, and so did the first 12,000 of the sort. The fix of 714 has since been undone.

**What failed.** A rule against a hold that outlasts a stalled partner's never failed on 31ba74a, and one against a stale `running` only repeated the audit's. Both were dropped.
