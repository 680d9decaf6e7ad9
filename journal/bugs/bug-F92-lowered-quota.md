# F92: guests started past a lowered quota

**Found by** a tester, which is a model. One of 200 node-hours started under a quota of 1.

**Cause.** Only growth was checked.

**Fix.** A new offer keeps the guests that have had go, and then the oldest that fit its node-hours, urgent node-hours and parts. No part that passes the whole quota gets another attempt.

**Tests.** In `hosting/record_test.go`, `TestALoweredQuotaCancelsTheNewestGuestsThatWait`.
