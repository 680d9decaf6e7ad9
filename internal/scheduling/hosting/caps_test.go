package hosting_test

import (
	"strings"
	"testing"
	"time"
)

func TestAGuestKeepsToTheCapsOfItsLocalUser(t *testing.T) {
	for key, value := range map[string]string{"max_job_nodes": "2", "max_nodes": "2", "max_job_limit": "'1h'"} {
		r := rigOf(t, siteFile+"[policy.users.guest1]\n"+key+" = "+value, 100)
		if q := r.ask(part(5000, 2)); !q.Turn {
			t.Errorf("within %s: %v", key, q)
		}
		for _, job := range []uint64{5000, 6000} {
			large := part(job, 3)
			large.Limit = int64(2 * time.Hour)
			if q := r.ask(large); !q.Refused || !strings.HasPrefix(q.Reason, "guest1 may have") || !strings.Contains(q.Reason, key) {
				t.Errorf("past %s: %v", key, q)
			}
		}
	}
}
