package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestALongListingIsOneArrayInOrder(t *testing.T) {
	var jobs []*tuttiv1.Summary
	for id := range uint64(4500) {
		jobs = append(jobs, &tuttiv1.Summary{Id: id})
	}
	var text bytes.Buffer
	var listed []summaryJSON
	if err := errors.Join(printJobsJSON(&text, jobs, summaryAsJSON), json.Unmarshal(text.Bytes(), &listed)); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(listed, eachAsJSON(jobs, summaryAsJSON)) {
		t.Errorf("%d jobs came back, or in another order", len(listed))
	}
}

// BenchmarkQueue lists about 40,000 jobs from schedulers that have them ready.
func BenchmarkQueue(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	listing := &tuttiv1.ListResponse{}
	for i := range 13_334 {
		listing.Jobs = append(listing.Jobs, &tuttiv1.Summary{
			Id: uint64(i) * 1000, Name: fmt.Sprint("job", i), User: fmt.Sprint("u", i%800), Where: "basalt:8",
			State: tuttiv1.State_STATE_PENDING, Limit: float64(60 * random.IntN(1440)), Reason: fmt.Sprint(i, " jobs rank ahead of it"),
			Submitted: 1.8e9 + random.Float64(), Start: 1.8e9 + 1e6*random.Float64(),
		})
	}
	b.Setenv("TUTTI_CREDENTIAL", apitest.Start(b, func(apitest.Call) (proto.Message, error) { return listing, nil }).Credential)
	for _, line := range []string{"queue", "queue --json"} {
		b.Run(line, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if code := Main(strings.Fields(line), nil, io.Discard, b.Output()); code != 0 {
					b.Fatal("exit code", code)
				}
			}
		})
	}
}
