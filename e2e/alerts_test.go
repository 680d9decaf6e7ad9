package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

func TestTheAlertsHaveTheirMetrics(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+"[policy]\nnode_timeout = \"1h\"\n")
	credential := must(pki.Load(s.Folder.Credential()))(t)
	await := func(group int, pattern string) {
		s.eventually(pattern, func() bool { return regexp.MustCompile(pattern).MatchString(get(t, credential, group, "/metrics")) })
	}
	await(ash, `tutti_backup_age_seconds\{.*\} \+Inf\n`)
	sh.run(0, "backup", filepath.Join(t.TempDir(), "all.zip"))
	await(ash, `tutti_backup_age_seconds\{.*\} \d`)

	sh.run(0, "submit", "--hold", "-t", "1m", "-M", "ash", "-a", "1-3")
	sh.run(0, "submit", "--hold", "-t", "1m", "--piece", "ash:1", "--piece", "birch:1")
	await(ash, `tutti_held_jobs\{by="owner".*\} 3\n`)
	await(core.ParentGroup, `tutti_held_jobs\{by="owner".*\} 1\n`)
	s.await(s.submit(simulated(1, time.Hour, "birch")).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	await(birch, `tutti_unknown_jobs\{.*\} 0\n`)
	s.terminate("birch-agent-1")
	s.terminate("birch-agent-2")
	await(birch, `tutti_unknown_jobs\{.*\} 1\n`)

	rules, manual := must(os.ReadFile("../packaging/prometheus/alerts.yml"))(t), must(os.ReadFile("../docs/monitoring.md"))(t)
	served := get(t, credential, ash, "/metrics") + get(t, credential, core.ParentGroup, "/metrics")
	for _, metric := range regexp.MustCompile(`tutti_\w+`).FindAll(rules, -1) {
		if !strings.Contains(served, "\n"+string(metric)+"{") {
			t.Errorf("no leader serves %s", metric)
		}
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1) {
		if !strings.Contains(string(manual), string(alert[1])) {
			t.Errorf("the manual leaves out %s", alert[1])
		}
	}
}
