package jobspec

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestArraysAreReadOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"7":                          "[7] 0",
		"0-9:4%2":                    "[0 4 8] 2",
		"5, 1 - 3,2 % 1":             "[1 2 3 5] 1",
		"2147483647":                 "[2147483647] 0",
		"2147483648":                 "are not like",
		"":                           "are not like",
		"1,,2":                       "are not like",
		"1:2":                        "are not like",
		"-1":                         "are not like",
		"5-1":                        "do not count upward",
		"1-5:0":                      "do not count upward",
		"1-5%":                       "is not a number of tasks",
		"0-2000000000":               "at most",
		fmt.Sprint("0,1-", MaxTasks): "at most",
	} {
		array, err := ParseArray(text)
		got := fmt.Sprint(err)
		if err == nil {
			indices, _ := Indices(array.Indices)
			got = fmt.Sprint(indices, array.Throttle)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
	if indices, err := Indices(fmt.Sprint("1-", MaxTasks)); len(indices) != MaxTasks {
		t.Errorf("the largest array has %d tasks: %v", len(indices), err)
	}
}

func TestDependenciesAreReadOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"afterok:1:2, AfterAny: 3": "afterok:1,afterok:2,afterany:3",
		"4,afternotok:5":           "afterok:4,afternotok:5",
		"after:1":                  "is not afterok",
		":1":                       "is not afterok",
		"afterok:":                 "is not a job id",
		"singleton:1001":           "or singleton",
		"afterok:1?afterok:2":      "can only wait for all",
		"afterok" + strings.Repeat(":1", MaxAfter+1): "over the limit",
	} {
		after, err := ParseAfter(text)
		got := fmt.Sprint(err)
		if err == nil {
			got = FormatAfter(after...)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%.40q gave %.80s, want %s", text, got, want)
		}
	}
}

func TestAnEnsembleWithLargeScriptsNeedsAThrottle(t *testing.T) {
	script := &tuttiv1.Script{Text: strings.Repeat("#", MaxScript/2)}
	check := func(pieces int, throttle int32) error {
		s := &spec{Array: &tuttiv1.Array{Indices: "1-1000", Throttle: throttle}}
		for range pieces {
			s.Pieces = append(s.Pieces, scripted(script))
		}
		return checkArray(s)
	}
	for _, throttle := range []int32{0, 64} {
		if err := check(2, throttle); !strings.HasSuffix(fmt.Sprint(err), "as in %63") {
			t.Errorf("a throttle of %d gave %v", throttle, err)
		}
	}
	if err := cmp.Or(check(2, 63), check(1, 0)); err != nil {
		t.Error(err)
	}
}
