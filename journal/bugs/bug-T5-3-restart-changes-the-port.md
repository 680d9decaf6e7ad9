# T5-3: `restart-piece` gave a service another port on the same node

**Found by** a model tester, in the fix of F28.

**How it showed.** Its client could not reconnect, and the workflow failed.

**Cause.** The service's old connections, made with `SO_REUSEPORT`, made its port look taken.

**Fix.** On its own node a script keeps its port untried. Only a move has it tried.

**Test.** `TestAScriptThatStartsAgainKeepsItsPortUnlessItMovesWhereThatIsTaken`.
