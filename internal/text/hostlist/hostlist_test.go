package hostlist

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestExpand(t *testing.T) {
	for list, want := range map[string]string{
		"":                     "",
		"a":                    "a",
		"n[08-11]":             "n08 n09 n10 n11",
		"n[8-11]":              "n8 n9 n10 n11",
		"n[1,3-4],login":       "n1 n3 n4 login",
		"n[ 1 - 2, 5 ] , m, ,": "n1 n2 n5 m",
		"r[1-2]n[1-2]-ib":      "r1n1-ib r1n2-ib r2n1-ib r2n2-ib",
		"n[0]":                 "n0",
	} {
		names, err := Expand(list)
		if got := strings.Join(names, " "); err != nil || got != want {
			t.Errorf("Expand(%q) = %q, %v; want %q", list, got, err, want)
		}
	}
}

func TestExpandRefuses(t *testing.T) {
	for list, want := range map[string]string{
		"n[1-":                       "never closed",
		"n1]":                        `cannot contain "]"`,
		"n[]":                        "not a number",
		"n[[1]]":                     "not a number",
		"n[a-c]":                     "not a number",
		"n[5-1]":                     "backwards",
		"n[01-003]":                  "padded",
		"../etc":                     `cannot contain "/"`,
		"n[1-999999999999999999]":    "more than 1000000",
		"n[1-99999999999999999999]":  "not a number",
		"a[1-9999]b[1-9999]c[1-999]": "more than 1000000",
		"a[1-1000000],b":             "more than 1000000",
		strings.Repeat("n", 254):     "longer than",
	} {
		if _, err := Expand(list); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Expand(%.30q) gave %v, want %q", list, err, want)
		}
	}
}

func TestCompressIsShort(t *testing.T) {
	for _, list := range []string{"", "a", "n1", "basalt[0001-0512,0600],login", "n[8-11]", "n[3,1-2]", "n[1-3]-ib,n4"} {
		names, _ := Expand(list)
		if got := Compress(names); got != list {
			t.Errorf("Compress gave %q, want %q", got, list)
		}
	}
}

func TestCompressExpandsToTheSameNames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	forms := []string{"n%d", "n%02d", "n%03d", "r1n%d", "n%d-ib", "%d", "n99999999999999999%d"}
	for range 5000 {
		var names []string
		for range random.IntN(6) {
			form, first := forms[random.IntN(len(forms))], random.IntN(12)+random.IntN(2)*90
			for i := range random.IntN(5) {
				names = append(names, fmt.Sprintf(form, first+i))
			}
		}
		if again, err := Expand(Compress(names)); err != nil || !slices.Equal(again, names) {
			t.Fatalf("%q became %q and then %q, %v", names, Compress(names), again, err)
		}
	}
}
