# E19: a restart of the controller left a limit rounded down

**Found by** a review of the journal and the manual, by a model. A suspended piece could then be ended a minute early.

**Cause.** The program that rounds the limit up runs for two minutes under the controller, and its trigger has been spent.

**Fix.** It first sets a trigger for the controller's return, and clears that when it is done.

**Tests.** `TestBridgeHasALimitRoundedUpThoughTheControllerRestarts`, on real Slurm.
