package cli

import "testing"

func TestVerbsAreListedUnderTheirOwnNames(t *testing.T) {
	for _, v := range verbs {
		if got := v.build().Name(); got != v.name {
			t.Errorf("%q is listed as %q", got, v.name)
		}
	}
}
