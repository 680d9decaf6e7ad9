package hostlist

import (
	"slices"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add("r[1-2]n[08-11,3],login1 a9,a10,a010")
	f.Fuzz(func(t *testing.T, list string) {
		names, err := Expand(list)
		if err != nil || len(names) > 1000 {
			return
		}
		short := Compress(names)
		if again, err := Expand(short); err != nil || !slices.Equal(again, names) {
			t.Errorf("%q is written as %q, which gives %q, %v", names, short, again, err)
		}
	})
}
