package jobenv

import (
	"strings"
	"testing"
)

// FuzzFileName checks that no pattern and job name make a folder that the pattern lacks.
func FuzzFileName(f *testing.F) {
	f.Add("logs/%x-%99999999999999999999j_%a%%%", "../a")
	f.Fuzz(func(t *testing.T, pattern, name string) {
		o := order()
		o.Task.Name = name
		if file := FileName(pattern, o, PlaceOfScript(o)); strings.Count(file, "/") != strings.Count(pattern, "/") {
			t.Errorf("it gives %q", file)
		}
	})
}
