package slurmcli

import (
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

func TestAnOperatorBelievesThatAJobHasGoneOnlyWhileItHasItsRight(t *testing.T) {
	for level, believed := range map[string]bool{"Operator": true, "None": false} {
		c := canned(t, "n1¦allocated¦32¦1024¦0¦(null)¦(null)¦none¦node.example¦", "", "UserName=olga(7) AdminLevel="+level)
		c.Rights, c.operator = site.Operator, "olga"
		_, err := c.Scan(map[bridge.JobID]string{{Number: 1, User: "ann", Submitted: 100e9}: "1000-1-1-0"})
		if (err == nil) != believed || err != nil && !strings.Contains(err.Error(), "lacks AdminLevel=Operator") {
			t.Errorf("with AdminLevel=%s, a scan without its job gives %v", level, err)
		}
	}
}
