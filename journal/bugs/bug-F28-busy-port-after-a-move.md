# F28: a script that started again was given a busy port

**Found by** a model tester.

**How it showed.** A service moved to a node where another program had its port. It could not listen, and the workflow ran again.

**Cause.** The agent kept only a recruit's first order to arm, and it is the second that asks for a port.

**Fix.** The agent obeys the latest order. That names the old port, which is tried first.

**A wrong guess.** Obeying the order alone would have given every restart a new port, and broken the partners that reconnect to the old one.

**Test.** `TestAScriptThatStartsAgainKeepsItsPortUnlessItMovesWhereThatIsTaken`.
