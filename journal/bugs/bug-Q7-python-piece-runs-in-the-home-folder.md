# Q7: from Python, a piece ran in `$HOME` and overwrote files there

**Found by** a model tester.

**How it showed.** A piece at home had an alternative at a partner. It ran in its owner's home folder with no variables, and its `stage_in` replaced `~/data`.

**Cause.** The Python client decided once for a whole piece whether it was far, and one far option was enough. `tutti submit` decides for each option.

**Fix.** The client no longer decides. It tells `Route` its folder, umask, group and variables, and [the site places each script](../a-jobs-two-ends.md). An older client that sends such a piece is refused.

**Test.** `test_each_option_is_placed_by_itself`, `TestOnlyNearScriptsTakeAnythingFromTheirSender` and `TestAClientThatWouldMisplaceAScriptIsRefused`.

**Cost.** `Route` now sends the scripts back, so each crosses three times and not twice. There is no further round trip. On a trial site, in three alternating runs, a submission from Python took 3.8 to 4.7 ms against 3.5 to 4.3 ms, and one with a script of 1 MB took 31 to 35 ms against 23 to 30 ms.
