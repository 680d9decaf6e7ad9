# Bug F129: the way back from an upgrade failed if a script had been running

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The old version's `restore` stopped at the record of a script that the new version's `down` had ended.

**Cause.** A restore first stops all scripts, and that refused any record in a later format.

**Fix.** It passes over such a record if no watchdog has it. An agent still refuses one, since it may hold a job's only verdict, and says what to do. The last release reads today's records, so the way back to it works. Earlier releases cannot be changed, and the manual gives the step that they need.

`down` could hide its records from those releases. But they delete a record that they cannot find the head of, so one run by mistake would lose a verdict.

**Test.** `TestAnEndedScriptOfALaterVersionNeedsNoStopping`. `TestKnownAStoppedScriptLeavesARecordThatTheFifthVersionRefuses` is expected to fail.
