package child

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

func TestKnownPartsCountForNobodyOnACluster(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "ann", 1, time.Minute), 1, 100)
	var err error
	if (host{r.Child}).WholeWeight() == 0 {
		err = errors.New("a hold, which may be a guest's, weighs nothing")
	}
	knownbug.Expect(t, "E37", err)
}
