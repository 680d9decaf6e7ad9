package transport

import (
	"strings"
	"testing"
)

func TestOnlyAProcessOfAnotherReleaseIsRefusedWithWhatToUpgrade(t *testing.T) {
	for protocols, refused := range map[string]bool{
		"tutti-peer/5": true, "tutti-peer/4-member": true,
		Protocol: false, MemberProtocol: false, "h2": false, "": false, "tutti-peer/5 " + Protocol: false,
	} {
		if err := otherRelease(strings.Fields(protocols)); (err != nil) != refused || refused && !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("%q gave %v", protocols, err)
		}
	}
}
