package scenarios

import "testing"

func TestADependentRunsOnceASecondRestoreHasFoundItsJob(t *testing.T) {
	s := replicated(t)
	s.restore("a", 5, 25, 30)
	s.restore("a", 20, 50, 55)
	next := job("next", "ann", 5, on("b", 1))
	next.AfterOK = []string{"first"}
	s.send(10, job("first", "ann", 70, on("a", 1)))
	s.send(12, next)
	s.RunUntil(65)
	s.release("first")
	s.wantAt(145, "first", completed)
	s.wantAt(146, "next", completed)
}
