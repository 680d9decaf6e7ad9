package daemon

import (
	"os"
	"strings"
	"testing"
)

func TestEveryGaugeIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/monitoring.md")
	if err != nil {
		t.Fatal(err)
	}
	for name := range gauges {
		if !strings.Contains(string(page), "`"+metricPrefix+name+"`") {
			t.Errorf("the page leaves out %s", name)
		}
	}
}
