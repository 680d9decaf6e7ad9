# Drafts of fixes

These commits are in the history, but their changes are not in the program. None has had the full checks, or a tester. To go on with one, cherry-pick it.

| Commits | Bugs | State |
| --- | --- | --- |
| 73b49593..b6e0b029 | F44, F45, F48, F49, F52, F145 | Their scripts and the scenarios pass. F52 and F145 have no Go test, and the test of namesakes fails on the old code for another reason than its count of reads |
| 73b49593..a733f0c8 | A bridge's outages, and stops on Slurm | Not verified |
| 73b49593..16605fac | Stage-ins and epilogs | Not verified |
| b1b534bc | Verdicts and requeues | Unfinished |

Two profiles point at other causes. In F46, laying the reservation afresh for each hold took 5.2 s of the loop's 6.8 s. In F47, listing the victims for each hold took 14 s of 29 s.
