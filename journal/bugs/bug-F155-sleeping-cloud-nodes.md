# F155: sleeping cloud nodes counted as none

**Found by** a tester, which is a model. Every workflow failed at once, where a plain job woke the nodes.

**Cause.** Slurm 22.05 leaves them out of every list, even root's.

**Fix.** A partition's host list still has them, and `sinfo` shows one that it is asked about alone. The bridge asks about 128 new ones in a scan, and judges no part until it knows all. It then asks again about 16 in a scan, each at most twice a minute.

**Cost.** The drain of a sleeping node is noticed 30 s late, or more among thousands. Refusing to start would have stopped clusters that have only some cloud nodes.

**Tests.** `TestBridgeWakesACloudNodeThatSlurmHides`, on real Slurm.
