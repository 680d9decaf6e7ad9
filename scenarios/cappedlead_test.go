package scenarios

import (
	"fmt"
	"testing"
)

func TestARoomyCapDoesNotDelayAWorkflowWithOneLongStageIn(t *testing.T) {
	for _, begin := range []float64{30*minute + 15, 3 * hour} {
		t.Run(fmt.Sprint(begin), func(t *testing.T) {
			s, staged := cappedStage(t), from(begin, job("staged", "bea", 10, on("a", 1), on("b", 1)))
			staged.Pieces[0].PrepareLimit = 30 * minute
			s.send(1, staged)
			if began := s.finish(4 * hour).Stages[0].Start; began > begin-30*minute {
				t.Errorf("its stage-in had only %.0f s", begin-began)
			}
		})
	}
}
