package climate

import (
	"io"
	"maps"
	"net"
	"regexp"
	"strings"
	"testing"
)

func TestPartnersMeetAndAnEarlierAttemptIsTurnedAway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	listener.Close()
	env := map[string]string{"TUTTI_START": "1.5", "TUTTI_LEADS": "127.0.0.1,other", "TUTTI_PORT": port, "TUTTI_RENDEZVOUS": "new"}
	stale := maps.Clone(env)
	stale["TUTTI_RENDEZVOUS"] = "old"

	var air, sea strings.Builder
	done := make(chan error)
	go func() { done <- Atmosphere(func(name string) string { return env[name] }, &air) }()
	if err := Ocean(func(name string) string { return stale[name] }, io.Discard); err == nil {
		t.Error("an ocean with the wrong word was served")
	}
	if err := Ocean(func(name string) string { return env[name] }, &sea); err != nil {
		t.Fatal(err)
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	lastYear := regexp.MustCompile(`year 3, (\S+) C here and (\S+) C there`)
	a, s := lastYear.FindStringSubmatch(air.String()), lastYear.FindStringSubmatch(sea.String())
	if a == nil || s == nil || a[1] != s[2] || a[2] != s[1] {
		t.Errorf("the two disagree:\n%s%s", &air, &sea)
	}
}

func TestOutsideAWorkflowItSaysSo(t *testing.T) {
	if err := Ocean(func(string) string { return "" }, io.Discard); err == nil || !strings.Contains(err.Error(), "climate.toml") {
		t.Errorf("error = %v", err)
	}
}
