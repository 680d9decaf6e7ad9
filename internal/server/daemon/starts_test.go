package daemon

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestTheShareOfPromisesKeptIsExported(t *testing.T) {
	registry := prometheus.NewRegistry()
	s := newStarts(registry)
	want := func(share float64) {
		t.Helper()
		families, err := registry.Gather()
		for _, f := range families {
			if f.GetName() == "tutti_promises_kept_ratio" && f.Metric[0].Gauge.GetValue() == share {
				return
			}
		}
		t.Errorf("want a share of %v, and got %v, %v", share, families, err)
	}
	want(1)
	s.GaveUp()
	for range 3 {
		s.Started(0, 0)
	}
	want(0.75)
}
