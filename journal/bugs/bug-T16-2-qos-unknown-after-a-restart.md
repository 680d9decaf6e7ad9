# T16-2: a bridge that starts while `slurmdbd` hangs fails pieces that their QOS allows

**Found by.** A model tester.

**How it showed.** A piece whose QOS may pass its partition's limit failed for good, as over that limit.

**Cause.** No answer from the database reads as "no QOS has such leave".

**Fix.** Until the database has answered once, a piece that passes a bound or a limit waits. Assuming the leave would promise starts that Slurm refuses.
A piece that names no QOS was failed in the same way, so it now waits until its probe shows which one it gets.

**Tests.** `TestAPartitionsBoundRefusesAPieceOnlyOnceItsQOSIsKnown`, and `TestBridgeFailsNoPieceUntilItKnowsWhatItsQOSAllows` on real Slurm.
