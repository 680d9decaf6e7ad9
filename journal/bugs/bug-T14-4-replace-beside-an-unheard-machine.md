# Bug T14-4: a restore killed a `replace` job whose dead machine was still off

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** As in [T11-4](bug-T11-4-adoption-short-of-nodes.md).

**Cause.** Such a job was adopted only once every agent had been heard, lest a recruit start beside a share that nobody knew of.

**Fix.** It is adopted at the node timeout, and its recruits wait until every agent is heard or the restore's fence has passed.

**Test.** `TestAJobThatIsAdoptedBesideAnUnheardMachineGetsItsReplacementAtTheFence`.
