package child

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/rows"
)

func TestKnownAnEditOfTheHalfLifeInAnUpgradeCountsBackwards(t *testing.T) {
	r := rigOf(t, rigSite+"[policy]\nhalf_life = '100s'\n")
	r.submit(spec("ann", 16, 10, 10))
	r.until(210)
	for _, row := range r.host.Rows {
		if usage, ok := row.(*rows.ChildUsage); ok {
			usage.HalfLife = 0 // Formats 1 to 4 saved none.
		}
	}
	edited := *r.site
	edited.Policy.HalfLife, edited.FirstHalfLife = 1000*time.Second, 0
	r.lead(&edited)
	var wrong error
	for _, s := range call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "ann"}).Standings {
		if s.User == "ann" && s.Usage > 42 {
			wrong = fmt.Errorf("her 40 node-seconds have become %g", s.Usage)
		}
	}
	knownbug.Expect(t, "E32", wrong)
}
