package watchdog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tutti/internal/contract/wire"
)

func TestSlicesShareNoCore(t *testing.T) {
	// Two sockets of four cores take turns at the numbers, and CPUs 8 to 15 are the cores' second threads.
	var threads []thread
	for cpu := range 16 {
		threads = append(threads, thread{cpu, cpu % 2, cpu % 8})
	}
	for want, own := range map[string]*wire.Slices{
		"[0 2 8 10] <nil>": {All: 4, Cpus: 4, Numbers: []int32{1}},
		"[4 6 1 3] <nil>":  {All: 4, Cpus: 2, Numbers: []int32{2, 3}},
		"[] it has 16 CPUs, and the site file says 20": {All: 4, Cpus: 5, Numbers: []int32{1}},
	} {
		if got := fmt.Sprint(cpusOf(own, threads)); got != want {
			t.Errorf("%v has %s, want %s", own, got, want)
		}
	}
}

func TestASliceIsKeptFromTheOthersGPUs(t *testing.T) {
	for want, files := range map[string][]string{
		"[{195 0} {195 1}] <nil>":                            {"nvidiactl"},
		"[{195 2} {195 3}] <nil>":                            {"nvidia2", "nvidia3", "nvidia10", "nvidia11", "nvidia-uvm", "dri/renderD128"},
		"[{226 128} {226 129}] <nil>":                        {"dri/card0", "dri/renderD128", "dri/renderD129", "dri/renderD130", "dri/renderD131"},
		"[] it has 3 GPUs in /dev, and the site file says 4": {"nvidia0", "nvidia1", "nvidia3"},
	} {
		dev := t.TempDir()
		for _, file := range files {
			if err := os.MkdirAll(filepath.Join(dev, file), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		if got := fmt.Sprint(othersGPUs(&wire.Slices{All: 2, Gpus: 2, Numbers: []int32{2}}, findGPUs(dev))); got != want {
			t.Errorf("with %v it is kept from %s, want %s", files, got, want)
		}
	}
}
