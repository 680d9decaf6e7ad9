# Q35: a pilot idled for a start that was 50 minutes away

**Found by** a tester, which is a model.

**How it showed.** With its partner's cluster busy, a pilot was promised a start 50 minutes ahead, and kept its nodes until then.

**Cause.** A pilot at its gate offered any start within `max_idle`, and once claimed it has no patience.

**Fix.** It offers only starts within its patience, unless the parent's aim keeps receding. That shows a partner which has room, and needs only its lead time.

**What failed on the way.** At first nothing changed. A part's first aim was compared with the year 1970, and so always seemed to recede.

**Tests.** `TestAPilotDoesNotIdleForAStartThatIsFarOff`. `TestAPilotWaitsOutTheLeadTimeOfAPartnerThatHasRoom` guards the exception.

**Cost.** Such a pilot loses its place, and may be late for its partner's room. A lead time of over 2 minutes is known only at the second aim, some seconds later.
