# F69: scancel gave a piece 5 s, whatever its grace

**Found by** a tester, which is a model. A checkpoint of 12 s was lost under `--grace 25s`.

**Cause.** The watchdog, the pilot and the guards each took Slurm's SIGTERM for a node's failure.

**Fix.** Each now begins the job's whole grace. The pilot asks Slurm, and cuts it to 5 s if a node is down, if the job runs on, which means a shutdown, or if the batch script has died.

**Cost.** A cancelled job may keep its nodes for its grace, up to `KillWait`.

**Tests.** `TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel`, on real Slurm.
