package watchdog

import (
	"errors"
	"runtime"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/pmix"
	"tutti/internal/scripts/step"
)

const (
	launchWord = "launch"
	// stopWord is for the service manager, which stops an agent's scripts as its machine shuts down.
	stopWord = "stop"
	// oneThread is for a process that mostly waits. More would spin, and each touch pages of its own.
	oneThread = "GOMAXPROCS=1"
)

// Main is the program's watchdog verb. Its arguments come from this package.
func Main(args []string) error {
	if len(args) == 0 {
		return errors.New("only an agent starts a watchdog")
	}
	if len(args) == 2 && args[0] == checkWord {
		return cgroup(args[1]).join()
	}
	if len(args) == 2 && args[0] == stopWord {
		return stopAll(args[1], nil, &wire.ShareState{}, wire.Outcome_OUTCOME_NODE_FAILURE)
	}
	// The kernel ties a child to the thread, not the process, that it is to die with.
	runtime.LockOSThread()
	if len(args) > 3 && args[0] == limitWord {
		execTask(args[1], args[2], args[3:])
	}
	if err := sealDescriptors(); err != nil {
		return err
	}
	switch args[0] {
	case step.SupervisorWord:
		return tend(core.KillGrace, func(*wire.Launch) {})
	case readerWord:
		return readFiles()
	case copierWord:
		return copyFiles()
	case clerkWord:
		return serveAsClerk(args[len(args)-1])
	case keepWord:
		return keep(folder(args[len(args)-1]))
	case programWord:
		becomeProgram(folder(args[len(args)-1]))
	case pmix.ServerWord:
		return pmix.Main()
	}
	f := folder(args[0])
	spec, err := f.spec()
	if err != nil {
		return err
	}
	if len(args) > 1 && args[1] == probeWord {
		return probe(f, spec)
	}
	if len(args) > 1 && args[1] == rehearseWord {
		return printRehearsal(spec)
	}
	if len(args) > 1 && args[1] == visitWord {
		takeNodes(spec.Order, presentNodes(f, &memory{}))
		return superviseVisit(spec)
	}
	if len(args) > 1 && args[1] == launchWord {
		return launch(spec)
	}
	m := &memory{}
	if err := m.open(); err != nil {
		return err
	}
	w := &watchdog{
		folder: f, memory: m, order: spec.Order, endpoint: handedEndpoint(spec), events: make(chan func()), tree: tree{cgroup: cgroup(spec.Cgroup)},
		recorder: &recorder{folder: f, memory: m, spec: spec, reports: make(chan *rows.WatchdogReport, 1), done: make(chan struct{})},
	}
	w.rules, w.signaller = watch.New(w, spec.Order), newSignaller(m, &w.tree, spec.Order.Task)
	if err := w.prepare(spec); err != nil {
		return err
	}
	if spec.Cgroup == "" {
		go listUntagged(f, spec)
	}
	w.run()
	tidied := make(chan struct{})
	go func() {
		removeScratch(spec)
		<-w.recorder.done
		close(tidied)
	}()
	err = w.leaveReceipt(tidied)
	<-tidied
	return err
}
