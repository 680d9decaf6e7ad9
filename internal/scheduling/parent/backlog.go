package parent

// buildSlice is how many workflows' transfers one batch builds. Each reads and decodes the workflow's scripts.
const buildSlice = 16

// resultsLine is the line of all results. Their owners are not known until they are read, and they must keep their order.
const resultsLine = ""

// A backlog has the transfers that are yet to be built, as after a new leader's start or a large array's submission. Its users take turns.
type backlog struct {
	lines map[string][]func()
	turns []string
	// built counts those since the last slice, and called is set while the next is on its way.
	built  int
	called bool
}

// build calls step at once, unless this batch has had its share.
func (g *registry) build(user string, step func()) {
	if b := &g.staging.backlog; b.built < buildSlice && len(b.turns) == 0 {
		b.built++
		g.buildSoon()
		step()
	} else {
		g.buildLater(user, step)
	}
}

func (g *registry) buildLater(user string, step func()) {
	b := &g.staging.backlog
	if b.lines == nil {
		b.lines = map[string][]func(){}
	}
	if b.lines[user] = append(b.lines[user], step); len(b.lines[user]) == 1 {
		b.turns = append(b.turns, user)
	}
	g.buildSoon()
}

func (g *registry) buildSoon() {
	if b := &g.staging.backlog; !b.called {
		b.called = true
		g.env.Background(func() {}, g.buildMore)
	}
}

func (g *registry) buildMore() {
	b := &g.staging.backlog
	for b.built, b.called = 0, false; b.built < buildSlice && len(b.turns) > 0; b.built++ {
		user, line := b.turns[0], b.lines[b.turns[0]]
		if b.turns, b.lines[user] = b.turns[1:], line[1:]; len(line) > 1 {
			b.turns = append(b.turns, user)
		} else {
			delete(b.lines, user)
		}
		g.buildSoon()
		line[0]()
	}
}
