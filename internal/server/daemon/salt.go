package daemon

// salt returns the transport's. Only a replica whose agents use relays needs one.
func (d *daemon) salt() string {
	if cluster := d.Site.Group(d.Addr.Group); d.Addr.Replica == 0 || cluster == nil || !cluster.Relayed() {
		return ""
	}
	salt, err := d.home.Salt()
	if err != nil {
		d.log.Warn("cannot save the salt of the agents' keys, so they must fetch new ones after a restart", "error", err)
	}
	return salt
}
