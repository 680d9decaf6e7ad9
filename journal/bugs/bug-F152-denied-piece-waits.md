# F152: a piece that DenyOnLimit refused waited for ever

**Found by** a tester, which is a model. Sixteen such workflows also blocked their owner's sound ones.

**Cause.** Only the last line of `sbatch`'s complaint was read. It is the same for every limit, and names the one on submissions. A refused probe kept one of its owner's 16 places.

**Fix.** The line before names the limit. Any but those on submissions is a refusal, as is a denial of access. A refused probe takes no place.

**Tests.** `TestProbesThatSlurmRefusesTakeNoPlaces`, and `TestBridgeRefusesWhatSlurmWouldDenyOrCutShort` on real Slurm.
