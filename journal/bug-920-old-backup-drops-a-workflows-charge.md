# A running workflow is not charged when a backup of the last release is restored

**Found by** a tester, which is a model, on real processes. The workflow had used 16 node-seconds, and was charged none.

**Cause.** A restore keeps a running workflow's runs only if all the schedulers were copied at one moment. The last release's backups do not ensure that, and its own restore [charges no such workflow either](bug-423-restore-drops-charge-on-slurm.md).

**Not fixed.** The manual had named only slow schedulers as a reason, and now names old backups too. It was found too late for a test.
