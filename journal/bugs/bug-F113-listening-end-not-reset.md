# F113: a tunnel's listening end was not reset

**Found by** a tester, which is a model. After the caller's agent had restarted, the far script's read blocked until its limit.

**Cause.** Only the caller asks to meet again, so to the listener its loss looked like an outage.

**Fix.** While they are apart, the listener asks the caller's machine to meet it every 5 s. Six such meetings in a row, with none of the tunnel's, end the tunnel. That also covers a caller that has given up.

**Tests.** `TestATunnelsListeningEndIsResetIfTheCallerLosesIt`.
