package e2e

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/client"
	"tutti/internal/contract/pki"
)

// curl makes one call of the API, as a program with no client does, and returns the answer's body.
func (s *site) curl(credentialFile string, group int, method, body string) string {
	credential := must(pki.Load(credentialFile))(s)
	transport := &http.Transport{TLSClientConfig: credential.ClientTLS(group)}
	defer transport.CloseIdleConnections()
	address := "https://" + credential.Schedulers[group].Addresses[0] + "/" + tuttiv1connect.SchedulerName + "/" + method
	response, err := (&http.Client{Transport: transport}).Post(address, "application/json", strings.NewReader(body))
	check(s, err)
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body))(s))
}

func TestBareCallsMakeOneJobOfAKey(t *testing.T) {
	s := newSite(t)
	spec := func(key, cluster string) string {
		return `{"key": "` + key + `", "limit": 60, "held": true, "pieces": [{"cluster": "` + cluster + `", "nodes": 1}]}`
	}
	expect := func(credential string, group int, method, body, want string) {
		t.Helper()
		if said := s.curl(credential, group, method, body); !regexp.MustCompile(want).MatchString(said) {
			t.Errorf("%s of %s gave %s, want %s", method, body, said, want)
		}
	}
	own := s.Folder.Credential()
	for range 2 {
		expect(own, ash, "Submit", `{"spec": `+spec("k", "ash")+`}`, `"id": ?"1000001001"`)
	}
	expect(own, birch, "Submit", `{"spec": `+spec("k", "birch")+`}`, `invalid_argument.*belongs to job 1000001001`)
	expect(own, birch, "SubmitBatch", `{"specs": [`+spec("k", "birch")+`,`+spec("l", "birch")+`]}`, `belongs to job 1000001001.*"1000001002"`)

	replica := s.process("ash-replica-1").Credential()
	expect(replica, birch, "Submit", `{"spec": `+spec("m", "birch")+`}`, "permission_denied")
	expect(replica, birch, "SubmitBatch", `{"specs": [`+spec("m", "birch")+`]}`, "permission_denied")
	expect(replica, birch, "List", `{}`, "permission_denied")
	expect(s.process("ash-agent-1").Credential(), ash, "Submit", `{"recall": true, "spec": `+spec("k", "ash")+`}`, "permission_denied")
}

func TestTriesThatReachDifferentSchedulersMakeOneJobOfAKey(t *testing.T) {
	s := newSite(t)
	submit := func(patience time.Duration, key, cluster string) error {
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		spec := s.spec(1, time.Minute, "true")
		spec.Key, spec.Held, spec.Pieces[0].Cluster = key, true, cluster
		_, err := s.client.Submit(ctx, spec)
		return err
	}
	drawn := s.client.DrawKey(s.ctx, s.spec(1, time.Minute, "true"))
	parentBack := s.kill(parent, "all")
	check(t, submit(time.Minute, "without the parent", "ash"))
	birchBack := s.kill(birch, "all")
	check(t, submit(time.Minute, "", "ash"))
	check(t, submit(time.Minute, drawn, "ash"))
	if err := submit(5*time.Second, "alone", "ash"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a cluster that is alone gave %v for a chosen key", err)
	}
	s.kill(ash, "all")
	check(t, errors.Join(parentBack(), birchBack()))
	check(t, submit(time.Minute, "alone", "birch"))
	for _, key := range []string{"without the parent", drawn} {
		if err := submit(5*time.Second, key, "birch"); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("the key %q, whose job is on a silent cluster, gave %v", key, err)
		}
	}
}
