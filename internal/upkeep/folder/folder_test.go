package folder

import (
	"reflect"
	"strings"
	"sync"
	"testing"

	"tutti/internal/contract/site"
)

func parse(t *testing.T, text string) *site.Site {
	t.Helper()
	s, err := site.Parse("test", []byte(text))
	if err == nil {
		err = s.Follow(s.Roster())
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

const (
	head = "name = \"test\"\n[parent]\nreplicas = [\"head:7000\"]\n"
	a    = "[[cluster]]\nname = \"a\"\nnodes = [{names = \"a[1-4]\", cpus = 1, memory = \"1G\"}]\n"
	b    = "[[cluster]]\nname = \"b\"\nnodes = [{names = \"b[1-4]\", cpus = 1, memory = \"1G\"}]\n"
)

func TestReconcile(t *testing.T) {
	created := newDirectory(parse(t, head+a+b), strings.Fields("l:1 l:2 l:3 l:4 l:5 l:6"))
	edit := func(old, now string) string { return strings.Replace(head+a+b, old, now, 1) }
	for text, want := range map[string]string{
		head + b + a:                           "cluster 1 was a and is now b",
		head + a:                               "it had 2 clusters",
		edit("test", "other"):                  "its name was",
		edit("cpus = 1", "cpus = 2"):           "nodes or agents of a",
		edit("b[1-4]", "b[1-5]"):               "nodes or agents of b",
		edit(`["head:7000"]`, "3"):             "parent had 1 replicas",
		head + a + "nodes_per_agent = 1\n" + b: "nodes or agents of a",
	} {
		if _, err := Reconcile(created, parse(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	moved, err := Reconcile(created, parse(t, edit("head:", "spare:")+"[policy]\nhorizon = \"1h\"\n"))
	if err != nil || moved.Schedulers[0].Addresses[0] != "spare:7000" || !reflect.DeepEqual(moved.Schedulers[1:], created.Schedulers[1:]) {
		t.Errorf("got %+v, %v", moved, err)
	}
}

func TestSitesStartingAtOnceGetDifferentPorts(t *testing.T) {
	var (
		wg    sync.WaitGroup
		taken sync.Map
	)
	for range 60 {
		wg.Go(func() {
			addresses, reserved, err := reservePorts(site.Harrowgate(), 0)
			t.Cleanup(func() { reserved.Close() })
			if err != nil || len(addresses) < 15 {
				t.Errorf("got %v, %v", addresses, err)
			}
			for _, address := range addresses {
				if _, twice := taken.LoadOrStore(address, true); twice {
					t.Errorf("%s was given twice", address)
				}
			}
		})
	}
	wg.Wait()
}

func TestLockRefusesASecondCommand(t *testing.T) {
	f := Folder(t.TempDir())
	lock, err := f.Lock()
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if _, err := f.Lock(); err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("got %v", err)
	}
}
