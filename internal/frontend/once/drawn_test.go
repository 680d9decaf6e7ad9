package once

import (
	"errors"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestAUsersKeyInBase32IsNotTakenForADrawnOne(t *testing.T) {
	var wrong error
	if LooksDrawn("CI2FM6E2XTPPAERUKZ4JVPG66A") {
		wrong = errors.New("its first use counts as a repeat")
	}
	knownbug.Expect(t, "a key of 26 capitals and digits", wrong)
}
