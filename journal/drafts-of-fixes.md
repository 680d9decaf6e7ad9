# First drafts of four groups of fixes

These commits are in the history, but were set aside untested. Each was later taken up again, and the bugs' own files say what changed.

| Commits | Bugs | Taken up in |
| --- | --- | --- |
| 73b49593..b6e0b029 | F44, F45, F48, F49, F52, F145 | 67caf784 |
| 73b49593..a733f0c8 | A bridge's outages, and stops on Slurm | bb36785b to 25983286 |
| 73b49593..16605fac | Stage-ins and epilogs | d764fe5c |
| b1b534bc | Verdicts and requeues | 49f69268 |

Two profiles pointed at other causes. In F46, laying the reservation afresh for each hold took 5.2 s of the loop's 6.8 s. In F47, listing the victims for each hold took 14 s of 29 s.
