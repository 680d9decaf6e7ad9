# F35: A dependent started in its predecessor's epilog

**Found by** a model that tested the real programs.

**How it showed.** An `afterok` job began on another node before the epilog had ended.

**Cause.** As in F34.

**Fix.** The job lingers, as in F9.

**Test.** `TestADependentWaitsForAnEpilogAcrossNewLeaders`.
