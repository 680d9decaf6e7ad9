package child

// ShunSlurmsIDs has all further ids be unlike a real Slurm's.
func (c *Child) ShunSlurmsIDs() { c.lobby.ShunSlurmsIDs() }

func (c host) SkipTo(number uint64) {
	c.state.Jobs = number
	c.env.Put(CounterKey, c.state)
}
