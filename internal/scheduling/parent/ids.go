package parent

// ShunSlurmsIDs has all further ids be unlike a real Slurm's.
func (p *Parent) ShunSlurmsIDs() { p.lobby.ShunSlurmsIDs() }

func (p host) SkipTo(number uint64) {
	p.counter.Last = number
	p.env.Put(CounterKey, &p.counter)
}
