# T19-13: a drain of 3 s let a reservation's younger job pass

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The older no longer fitted its slot, and failed.

**Cause.** A tenant kept only room that it had on the nodes that were up.

**Fix.** In a short slot it also keeps what it would need if the absent nodes came back.

**Test.** `TestATenantKeepsItsOtherNodesWhileOneIsAbsent`.
