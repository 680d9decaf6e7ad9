# Bug 6302: the outside check lacked two of the manual's rules, and the costs of two fixes

**Found by** the lead, a model, in runs of the plans `any` and `programs`, and by a developer, also a model, in one of `mixed`. Each time the product did what it is meant to.
The first and last rows are waits that release 1eb30806 did not have: the costs of [F97](bug-F97-one-key-on-each-scheduler.md) and [T5-5](bug-T5-5-power-off-skips-the-receipt.md).

| It showed as | Cause | The judge's rule now | Test |
| --- | --- | --- | --- |
| Submissions and refusals of a key took 2.00 s | A key is sought on every scheduler, with 2 s for a silent one | 2 s more, only while some scheduler has no majority, and not if that client has just waited for it | `TestAKeyAddsTwoSecondsOnlyWhileASchedulerIsSilent` |
| A plan and a job's details took 3 s, though their clusters were well | Sixteen of that user's plans awaited a paused cluster, which is the limit for one user | The 2 s count from when one of those places came free | `TestAReportWaitsOnlyBehindSixteenOfItsUsersOwn` |
| An extension was refused for a window | The judge knew only the refusal that says "needed" | The record must have a window on the job's nodes that the new limit reaches | `TestAnExtensionIsRefusedOnlyForAWindowThatItMeets` |
| A declaration of death took 3.00 s | It awaits a look for receipts, which the manual now says | 3 s more for that call alone | `TestOnlyADeclarationOfDeathAwaitsReceipts` |

**Not done.** The client could refuse a key as soon as one scheduler says that it belongs to a different job. But another may have the very job,
and that answer wins. Refusing sooner would say "nothing was submitted" of a job that exists. So the wait stays, as the cost of one job for one key.
