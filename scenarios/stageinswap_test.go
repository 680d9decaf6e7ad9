package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestAJobDoesNotChangeToAnAlternativeBesideItsOwnStageIn(t *testing.T) {
	s := machines(t)
	s.send(2, job("filler", "bob", 3*hour, on("c", 4)))
	either := staging(on("a", 1), 400)
	either.Or = []trace.Piece{staging(on("c", 1), 60)}
	s.send(5, job("w", "ann", 10, either))
	s.RunUntil(20)
	ask[*tuttiv1.CancelResponse](s, "c", &tuttiv1.CancelRequest{Id: s.Number("filler")})
	if ended := s.wantAt(450, "w", tuttiv1.State_STATE_COMPLETED); ended.Where != "a:1" {
		t.Errorf("it left its stage-in: %v", s.get("w").History)
	}
}

func TestKnownAPromisedJobWithADistantStageInStaysBesideAnIdleAlternative(t *testing.T) {
	s := machines(t)
	s.send(1, job("first", "bob", 3*hour, on("a", 4)))
	s.send(2, job("second", "bob", 5*hour, on("c", 4)))
	for i, either := range []trace.Piece{on("a", 1), staging(on("a", 1), 60)} {
		either.Or = []trace.Piece{on("c", 1)}
		s.send(5, job([]string{"plain", "staged"}[i], "ann", 10, either, on("b", 1)))
	}
	s.wantAt(19, "plain", tuttiv1.State_STATE_PROMISED)
	s.wantAt(19, "staged", tuttiv1.State_STATE_PROMISED)
	ask[*tuttiv1.CancelResponse](s, "c", &tuttiv1.CancelRequest{Id: s.Number("second")})
	s.wantAt(10*minute, "plain", tuttiv1.State_STATE_COMPLETED)
	stays := s.get("staged").Summary.State == tuttiv1.State_STATE_PROMISED
	knownbug.Expect(t, "T44-4", errorIf(stays, "it waits for hours beside an idle cluster"))
}
