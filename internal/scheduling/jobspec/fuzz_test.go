package jobspec

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

// FuzzParse checks that arrays and dependencies are written so that they read the same.
func FuzzParse(f *testing.F) {
	f.Add("0-99:2,150%4")
	f.Add("afterok:1001:2001,afternotok:3000,4001")
	f.Fuzz(func(t *testing.T, text string) {
		if array, err := ParseArray(text); err == nil {
			indices, err := Indices(array.Indices)
			again, _ := ParseArray(FormatArray(array))
			if err != nil || len(indices) == 0 || len(indices) > MaxTasks || !slices.IsSorted(indices) || !proto.Equal(again, array) {
				t.Errorf("%v has %d tasks, and comes back as %v, %v", array, len(indices), again, err)
			}
		}
		if after, err := ParseAfter(text); err == nil {
			if again, err := ParseAfter(FormatAfter(after...)); err != nil || FormatAfter(again...) != FormatAfter(after...) {
				t.Errorf("%v comes back as %v, %v", after, again, err)
			}
		}
	})
}
