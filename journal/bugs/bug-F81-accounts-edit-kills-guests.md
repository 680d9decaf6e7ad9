# F81: an edit of the host's accounts cancelled its guests

**Found by** a tester, which is a model. The reason said that the offer had changed.

**Cause.** Each new leader compared a guest's account with its user's present one, and took a difference for a withdrawal.

**Fix.** A guest is dismissed only for what the offer forbids: its cluster, its user, its urgency or the quota. A new account is taken when the home next asks for a start.

**Tests.** In `hosting/record_test.go`, `TestAnEditOfTheHostsSiteFileDisturbsNoGuest`.
