# Bug 5304: a piece that restarted on a removed node was announced at 127.0.0.1

**Found by** a tester, which is a model.

**How it showed.** It was seen once.

**Cause.** The site file no longer lists that agent.

**Fix.** An agent's greeting has the address from its own file, which is used once its nodes have all been removed.

**Test.** `TestARunOnARemovedNodeKeepsItsAddress`.
