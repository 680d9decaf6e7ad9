package e2e

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

const limitedSite = smallSite + `
[policy]
max_jobs = 3
[policy.users]
wide = { max_jobs = 5 }
slow = { max_rate = 2 }
`

// forecastFields matches the part of a job's JSON that is worked out anew for each answer.
var forecastFields = regexp.MustCompile(`"(start|likely|latest)":[0-9.]+,|"start_is":"estimate",`)

func TestAFullQuotaIsAQuickRefusalThatLosesNothing(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", limitedSite))
	job := func(code int, args ...string) string {
		t.Helper()
		return sh.run(code, append([]string{"submit", "--piece", "ash:4", "-t", "1h"}, args...)...)
	}
	sh.shows(job(1, "--array", "1-4"), `0 unfinished jobs on ash, and 4 more would pass the limit of 3`)
	job(0, "--array", "1-4", "--user", "wide")
	first := job(0, "--key", "first", "--json")
	job(0, "--array", "1-2")
	sh.shows(job(1, "--key", "late"), `3 unfinished jobs on ash.*limit of 3`)
	if again := job(0, "--key", "first", "--json"); forecastFields.ReplaceAllString(again, "") != forecastFields.ReplaceAllString(first, "") {
		t.Errorf("a retry gave %s, not %s", again, first)
	}
	job(0, "--piece", "birch:1")

	c := must(client.Open(filepath.Join(sh.home, ".tutti", pki.CredentialFile)))(t)
	defer c.Close()
	of := func(user string) *tuttiv1.JobSpec {
		return &tuttiv1.JobSpec{User: user, Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "ash", Nodes: 4}}}
	}
	results := c.SubmitBatch(t.Context(), []*tuttiv1.JobSpec{of("wide"), of("wide"), of(""), of("other")})
	for i, limit := range []string{"", "limit of 5", "limit of 3", ""} {
		err := results[i].Err
		if refused := errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), limit); limit == "" && err != nil || limit != "" && !refused {
			t.Errorf("job %d of the batch: %v, want %q", i, err, limit)
		}
	}
	must(c.Cancel(t.Context(), must(c.List(t.Context(), client.Filter{User: c.User(), Schedulers: []string{"ash"}}))(t)[0].Id))(t)
	job(0, "--key", "late")
}

// get fetches a path from each replica of a group, and joins the answers.
func get(t *testing.T, credential *pki.Credential, group int, path string) string {
	transport := &http.Transport{TLSClientConfig: credential.ClientTLS(group)}
	defer transport.CloseIdleConnections()
	var all strings.Builder
	for _, address := range credential.Schedulers[group].Addresses {
		response, err := (&http.Client{Transport: transport}).Get("https://" + address + path)
		check(t, err)
		all.WriteString(response.Status + "\n")
		must(io.Copy(&all, response.Body))(t)
		check(t, response.Body.Close())
	}
	return all.String()
}

func TestAMonitorSeesMetricsAndNothingElse(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", limitedSite))
	sh.run(0, "credential", "prometheus", "--monitor")
	sh.run(0, "credential", "slow")
	sh.shows(sh.run(3, "queue", "--credential", "prometheus.pem"), "only read health and metrics")
	sh.run(0, "submit", "--wait", "--piece", "ash:2", "--piece", "birch:2", "-t", "1m", "--runtime", "0")
	sh.run(0, "drain", "ash4")
	sh.run(0, "submit", "--piece", "ash:1", "-t", "1h")
	sh.shows(sh.run(0, "submit", "--piece", "ash:3", "--piece", "birch:2", "-t", "1m"), "promised")

	// The client waits out the limit, so only the count shows that it was met.
	monitor, slow := must(pki.Load(filepath.Join(sh.home, "prometheus.pem")))(t), must(client.Open(filepath.Join(sh.home, "slow.pem")))(t)
	defer slow.Close()
	for !regexp.MustCompile(`reason="rate_limit".*\} [1-9]`).MatchString(get(t, monitor, ash, "/metrics")) {
		for range 3 {
			must(slow.Share(t.Context(), "ash", ""))(t)
		}
	}
	sh.shows(get(t, monitor, ash, "/metrics"), `tutti_idle_held_nodes\{.*\} 2\n`, `state="drained"\} 1\n`, `state="promised"\} 1\n`,
		`tutti_raft_follower_up\{.*\} 1\n`, `tutti_request_seconds_count\{method="Drain".*\} 1\n`, `tutti_wall_clock_offset_seconds`)
	sh.shows(get(t, monitor, core.ParentGroup, "/metrics"), `tutti_start_skew_seconds_count\{.*\} 1\n`,
		`tutti_agreement_rounds_count\{.*\} [1-9]`, `tutti_cluster_linked\{cluster="birch".*\} 1\n`)
	sh.shows(get(t, monitor, birch, "/health"), `200 OK\nhealthy`)
	sh.shows(get(t, monitor, birch, "/debug/pprof/"), `^403`)
}
