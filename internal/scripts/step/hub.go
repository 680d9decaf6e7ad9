package step

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// absenceNoted is how long ranks wait in MPI_Init before the user is told for whom.
const absenceNoted = time.Minute

// A hub joins the wire-up of a step's agents. It holds their barriers, passes on their
// fetches, and notices when the world can no longer be whole.
type hub struct {
	ranks     []member
	collapsed func(*collapse)
	warn      func(string)

	mu       sync.Mutex
	barriers map[string]*barrier // by their protocol, and the ranks that they wait for
	// first is the first rank to have joined, and worlds the most times that any has.
	// A task may run one MPI program after another.
	first   *member
	worlds  int
	running int
	// gone has the ranks that exited before the step was stopped, in the order of that news.
	gone    []*member
	stopped bool
}

// A member is one rank's part in wire-up.
type member struct {
	*task
	taskSet  *taskSet
	protocol wire.WireUp_Protocol
	// joins and leaves count its calls of MPI_Init and MPI_Finalize.
	joins, leaves int
	aborted       bool
	// code is nil until it has exited.
	code *int
}

type barrier struct {
	arrived  int
	data     []byte
	taskSets []*taskSet
}

// A collapse is the end of an MPI world, and its step's exit code.
type collapse struct {
	cause error
	code  int
}

func newHub(tasks []*task, taskSets []*taskSet, collapsed func(*collapse), warn func(string)) *hub {
	h := &hub{ranks: make([]member, len(tasks)), collapsed: collapsed, warn: warn, barriers: map[string]*barrier{}, running: len(tasks)}
	for _, f := range taskSets {
		for _, m := range f.launch.Tasks {
			h.ranks[m.Rank] = member{task: tasks[m.Rank], taskSet: f}
		}
	}
	return h
}

func (h *hub) has(rank int32) bool { return rank >= 0 && int(rank) < len(h.ranks) }

func (h *hub) hear(from *taskSet, news *wire.WireUp) {
	if !h.has(news.Rank) {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch m := &h.ranks[news.Rank]; body := news.Body.(type) {
	case *wire.WireUp_Joined:
		h.join(m, body.Joined)
	case *wire.WireUp_Left:
		m.leaves = m.joins
	case *wire.WireUp_Abort_:
		m.aborted = true
		h.collapsed(&collapse{fmt.Errorf("%s %s", m, body.Abort.Cause), cmp.Or(int(uint8(body.Abort.Code)), 1)})
	case *wire.WireUp_Barrier_:
		h.arrive(from, m.protocol, body.Barrier)
	case *wire.WireUp_Fetch_:
		if h.has(body.Fetch.Owner) {
			pass(news, h.ranks[body.Fetch.Owner].taskSet)
		}
	case *wire.WireUp_Answer:
		pass(news, m.taskSet)
	}
}

func pass(news *wire.WireUp, to ...*taskSet) {
	tell(to, &wire.ToTasks{Body: &wire.ToTasks_WireUp{WireUp: news}})
}

func (h *hub) arrive(from *taskSet, protocol wire.WireUp_Protocol, at *wire.WireUp_Barrier) {
	name := fmt.Sprint(protocol, at.Ranks)
	f := cmp.Or(h.barriers[name], &barrier{})
	h.barriers[name], f.arrived, f.data = f, f.arrived+int(at.Arrived), append(f.data, at.Data...)
	if !slices.Contains(f.taskSets, from) {
		f.taskSets = append(f.taskSets, from)
	}
	if f.arrived >= cmp.Or(len(at.Ranks), len(h.ranks)) {
		delete(h.barriers, name)
		pass(&wire.WireUp{Body: &wire.WireUp_Barrier_{Barrier: &wire.WireUp_Barrier{Ranks: at.Ranks, Data: f.data}}}, f.taskSets...)
	}
}

func (h *hub) join(m *member, protocol wire.WireUp_Protocol) {
	m.joins, m.protocol = m.joins+1, protocol
	if m.joins > h.worlds {
		h.first, h.worlds = m, m.joins
		time.AfterFunc(absenceNoted, h.noteAbsence)
		for i := range h.ranks {
			h.miss(&h.ranks[i])
		}
	}
	if m.joins == h.worlds && protocol != h.first.protocol {
		speaks := map[wire.WireUp_Protocol]string{wire.WireUp_PROTOCOL_PMI: "PMI, as MPICH does", wire.WireUp_PROTOCOL_PMIX: "PMIx, as Open MPI does"}
		h.collapsed(&collapse{fmt.Errorf("%s uses %s, but %s uses %s: build a step's programs with one MPI library",
			h.first, speaks[h.first.protocol], m, speaks[protocol]), 1})
	}
}

func (h *hub) noteAbsence() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.ranks, func(m member) bool { return m.joins < h.worlds }); i >= 0 {
		h.warn(fmt.Sprintf("the step's MPI ranks are waiting for %s, which has not called MPI_Init", h.ranks[i]))
	}
}

func (h *hub) exited(rank int32, code int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ranks[rank].code, h.running = &code, h.running-1
	if !h.stopped {
		h.gone = append(h.gone, &h.ranks[rank])
	}
	h.miss(&h.ranks[rank])
}

// stopping notes that any later exit may be the step's own doing.
func (h *hub) stopping() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped = true
}

// blame returns the true cause of a collapse. Ranks that feel a crash abort or exit, and their news
// can outrun that of the crash.
func (h *hub) blame(heard *collapse) *collapse {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.gone {
		if m.crashed() && h.omitted(m) != "" {
			crash := h.absence(m)
			if crash.cause.Error() != heard.cause.Error() {
				crash.cause = fmt.Errorf("%w; also, %w", crash.cause, heard.cause)
			}
			return crash
		}
	}
	return heard
}

// crashed reports whether a rank died of a signal, other than those with which a library or a launcher answers another rank's end.
func (m *member) crashed() bool {
	sig := syscall.Signal(*m.code - 128)
	return !m.aborted && sig > 0 && sig < 32 && sig != syscall.SIGPIPE && sig != syscall.SIGABRT && sig != syscall.SIGTERM
}

func (h *hub) absence(m *member) *collapse {
	return &collapse{fmt.Errorf("%s exited with code %d before %s, so the other ranks were stopped", m, *m.code, h.omitted(m)), max(1, *m.code)}
}

// concluded explains the ends that an MPI library causes without a word.
func (h *hub) concluded(parts []*Part) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.ranks, func(m member) bool {
		return m.protocol == wire.WireUp_PROTOCOL_PMI && m.code != nil && *m.code == 128+int(syscall.SIGPIPE)
	}); i >= 0 {
		h.warn(fmt.Sprintf("%s died of SIGPIPE, as a second MPICH program in one task does; give each its own srun", h.ranks[i]))
	}
	for _, p := range parts {
		if h.worlds == 0 && len(h.ranks) > 1 && p.MPI != NoMPI && p.MPI != Daemons && p.Unjoined != nil {
			p.Unjoined()
		}
	}
}

func (h *hub) hasExited(rank int32) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ranks[rank].code != nil
}

// omitted names the call that a rank has exited without, if the others need it.
func (h *hub) omitted(m *member) string {
	switch {
	case m.code == nil:
		return ""
	case m.joins < h.worlds:
		return "MPI_Init"
	case m.leaves < m.joins:
		return "MPI_Finalize"
	}
	return ""
}

// miss ends the world if a rank has gone from it. One that exits with 0 may be part of a
// program that never finalizes, so the others have time to do the same. The wait also
// lets late word of an abort or of MPI_Finalize come in.
func (h *hub) miss(m *member) {
	if h.omitted(m) == "" {
		return
	}
	wait := notice / 5
	if *m.code == 0 {
		wait = core.KillGrace
	}
	time.AfterFunc(wait, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.omitted(m) != "" && h.running > 0 {
			h.collapsed(h.absence(m))
		}
	})
}
