package term

import (
	"encoding/binary"
	"os"
	"strings"
	"time"
)

// AdoptZone makes a TZ that spells its rules out, such as EST5 or CET-1CEST,M3.5.0,M10.5.0/3, the
// local zone. The C library reads those, and Go would take them for UTC.
func AdoptZone() {
	if zone := zoneOf(strings.TrimPrefix(os.Getenv("TZ"), ":")); zone != nil {
		time.Local = zone
	}
}

// zoneOf returns nil for the name of a zone's file.
func zoneOf(rules string) *time.Location {
	if !strings.ContainsAny(rules, "0123456789") || strings.HasPrefix(rules, "/") {
		return nil
	}
	if _, err := time.LoadLocation(rules); err == nil {
		return nil
	}
	// Go does read such rules at the end of a zone's file (RFC 8536). This one has no transitions, and UTC to fall back on.
	block := append([]byte("TZif2"), make([]byte, 15)...)
	for _, count := range []uint32{0, 0, 0, 0, 1, 4} {
		block = binary.BigEndian.AppendUint32(block, count)
	}
	block = append(block, "\x00\x00\x00\x00\x00\x00UTC\x00"...)
	zone, _ := time.LoadLocationFromTZData(rules, []byte(string(block)+string(block)+"\n"+rules+"\n")) // The file is well formed.
	return zone
}
