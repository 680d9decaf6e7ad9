package web

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

// serve starts a page on a scripted site, and shows each call to seen first.
func serve(t *testing.T, seen func(apitest.Call)) *Server {
	job := &tuttiv1.Summary{Id: 1001, Name: "a\u202eb", State: tuttiv1.State_STATE_RUNNING}
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		seen(call)
		switch call.Request.(type) {
		case *tuttiv1.ListRequest:
			return &tuttiv1.ListResponse{Jobs: []*tuttiv1.Summary{job}}, nil
		case *tuttiv1.GetRequest:
			script := &tuttiv1.Script{Text: "secret", Env: []string{"KEY=secret"}}
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: job, Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Script: script}}}}}, nil
		case *tuttiv1.NodesRequest:
			return &tuttiv1.NodesResponse{}, nil
		}
		return &tuttiv1.StatusResponse{Leader: 1}, nil
	})
	c, err := client.Open(site.Credential)
	if err != nil {
		t.Fatal(err)
	}
	s, err := Start(c, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func get(t *testing.T, url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		t.Error(err)
		return 0, ""
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Security-Policy") != policy {
		t.Errorf("%s has no content security policy", url)
	}
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// await polls as the page does, until the schedulers are as wanted.
func await(t *testing.T, s *Server, done func([]schedulerJSON) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		var overview struct{ Schedulers []schedulerJSON }
		_, body := get(t, s.URL+"overview")
		if err := json.Unmarshal([]byte(body), &overview); err != nil || time.Now().After(deadline) {
			t.Fatalf("the overview is %s: %v", body, err)
		}
		if done(overview.Schedulers) {
			return
		}
	}
}

func TestNothingIsServedWithoutTheToken(t *testing.T) {
	s := serve(t, func(call apitest.Call) { t.Errorf("the site was sent a %T", call.Request) })
	root := strings.TrimSuffix(s.URL, s.token+"/")
	for _, path := range []string{"", "overview", "x/overview", "/job/1001", s.token[1:] + "/", s.token + "x/jobs/basalt", "x/../" + s.token} {
		if status, body := get(t, root+path); status != http.StatusForbidden || strings.Contains(body, s.token) {
			t.Errorf("/%s gave %d: %s", path, status, body)
		}
	}
	// With the token, an id of an unknown cluster has the site asked whether it has grown.
	s = serve(t, func(apitest.Call) {})
	for path, want := range map[string]int{"": 200, "main.js": 200, "web.go": 404, "jobs/nowhere": 404, "job/x": 400, "job/1999": 404} {
		if status, _ := get(t, s.URL+path); status != want {
			t.Errorf("%q gave %d, want %d", path, status, want)
		}
	}
}

func TestJobsAreEscapedAndCarryNoScript(t *testing.T) {
	s := serve(t, func(apitest.Call) {})
	await(t, s, func(all []schedulerJSON) bool { return all[1].Listing.Version > 0 })
	for _, path := range []string{"jobs/basalt", "job/1001"} {
		if _, body := get(t, s.URL+path); !strings.Contains(body, `"a\\u202eb"`) || strings.Contains(body, "secret") {
			t.Errorf("%s gave %s", path, body)
		}
	}
}

func TestTabsSharePacedListings(t *testing.T) {
	t.Parallel()
	var listings atomic.Int64
	s := serve(t, func(call apitest.Call) {
		if _, ok := call.Request.(*tuttiv1.ListRequest); ok && call.Group == 1 {
			listings.Add(1)
		}
	})
	began := time.Now()
	var tabs sync.WaitGroup
	for range 20 {
		tabs.Go(func() {
			for range 10 {
				get(t, s.URL+"overview")
			}
		})
	}
	tabs.Wait()
	await(t, s, func(all []schedulerJSON) bool { return all[1].Listing.Version >= 2 })
	if got, most := listings.Load(), 1+int64(time.Since(began)/shortestRest); got > most {
		t.Errorf("%d listings in %v, want at most %d", got, time.Since(began), most)
	}
}

func TestASilentClusterIsMarkedAlone(t *testing.T) {
	t.Parallel()
	var silent atomic.Bool
	s := serve(t, func(call apitest.Call) {
		if call.Group == 2 && silent.Load() {
			<-t.Context().Done()
		}
	})
	await(t, s, func(all []schedulerJSON) bool { return all[2].Heard.Version > 0 })
	silent.Store(true)
	await(t, s, func(all []schedulerJSON) bool {
		basalt, corvid := all[1].Heard, all[2].Heard
		return strings.Contains(corvid.Error, "corvid") && basalt.Error == "" && basalt.Age < corvid.Age
	})
	silent.Store(false)
	await(t, s, func(all []schedulerJSON) bool { return all[2].Heard.Error == "" })
}

func TestOpenKeepsTheTokenOffTheCommandLine(t *testing.T) {
	s, dir := serve(t, func(apitest.Call) {}), t.TempDir()
	told := filepath.Join(dir, "told")
	if err := os.WriteFile(filepath.Join(dir, "xdg-open"), []byte("#!/bin/sh\necho \"$@\" > "+told), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir)
	t.Setenv("DISPLAY", ":0")
	if err := s.Open(); err != nil {
		t.Fatal(err)
	}
	var line []byte
	await(t, s, func([]schedulerJSON) bool {
		line, _ = os.ReadFile(told)
		return len(line) > 0
	})
	file := strings.TrimSpace(string(line))
	text, _ := os.ReadFile(file)
	if info, err := os.Stat(file); err != nil || info.Mode() != 0o600 || strings.Contains(file, s.token) || !strings.Contains(string(text), s.URL) {
		t.Errorf("the browser was given %s, which holds %q: %v", file, text, err)
	}
	s.Close()
	if _, err := os.Stat(file); err == nil {
		t.Errorf("%s is left behind", file)
	}
}
