package jobenv

import (
	"os/user"
	"slices"
	"testing"

	"tutti/internal/contract/wire"
)

func TestAPrologIsToldTheSchedulersCountOfGPUs(t *testing.T) {
	for want, setting := range map[string]*wire.Setting{
		"0,1":     {Nodes: "a[1-2]"},
		"0,1,2,3": {Nodes: "a[1-2]", Gpus: 4},
		"0":       {Nodes: "a[1-2]", Gpus: 4, NodeGpus: []int32{4, 1}},
	} {
		chore := &wire.Chore{Node: "a2", Job: &wire.StartShare{Task: &wire.Task{}, Setting: setting}}
		if env := OfProlog(chore, "a", 2, &user.User{}); !slices.Contains(env, "CUDA_VISIBLE_DEVICES="+want) {
			t.Errorf("want the GPUs %s in %q", want, env)
		}
	}
}
