# The README's build used a Go with known flaws

**Found by** a model helper, [with `govulncheck`](../library-assumptions.md#known-flaws-in-what-we-build-with).

**How it showed.** `go install` built with whichever Go 1.26 was there. Before 1.26.10 that has 13 flaws that Tutti can reach, one of which crashes an HTTP/2 server. Only the release script chose its Go.

**Fix.** `go.mod` names Go 1.27.3 as its toolchain, which a stock Go fetches by itself, and the release reads it from there. Some installations are set to ignore that line, so the README's commands set `GOTOOLCHAIN=auto`.
Raising the `go` line would have stopped every build where Go may not fetch another.

**What failed.** The linter took the toolchain for the language's version, and refused to run. Its settings now name the version.

**Left.** Whoever builds with an old Go and `GOTOOLCHAIN=local` gets that Go. We did not run `govulncheck` again.

**Test.** `TestTheBuildHasNoKnownFlawInItsStandardLibrary`, which CI runs as the README builds.

**Cost.** The first build downloads 76 MB.
