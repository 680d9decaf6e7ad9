package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func TestAStageInIsToldTheSizeOfItsSlice(t *testing.T) {
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'g', cpus = 2, memory = '8G', slices = 2}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, config.Group(1))
	b := w.fleet.OpenBerth(1, RunID{Job: 7, Attempt: 1}, &wire.Task{PrepareLimit: int64(time.Minute)}, func() {})
	w.do(func(f *Fleet) { f.Enlist(b, []int32{1}, "") })
	w.pass(time.Second)
	var told int64
	w.do(func(f *Fleet) {
		f.Review(b, 1, time.Minute, func(int) bool { return true })
		f.Advance()
		for _, sent := range w.env.Sent {
			told += sent.Message.GetToAgent().GetPrepare().GetJob().GetSetting().GetSlices().GetMemory()
		}
	})
	if want := w.cluster.Classes[0].Memory; told != want {
		t.Errorf("it is told of %d bytes, want %d", told, want)
	}
}
