package store

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Format is the version of the stored data that this program writes, and the
// newest that it reads. Opening a folder raises its format, since a program that
// skipped the fields which it does not know would start held jobs.
const Format = 9

// markedFormat is the first in which data bears the mark of its restore.
const markedFormat = 5

// claim checks that the folder is the given replica's, or makes it so if it is
// no one's.
func (s *Store) claim(identity *rows.ReplicaIdentity) error {
	want, have := proto.CloneOf(identity), &rows.ReplicaIdentity{}
	want.Format = Format
	found, err := readMessage(s.db, []byte{identityKey}, have)
	s.Fail(err)
	if s.Err() != nil {
		return s.Err()
	}
	if found {
		if problem := mismatch(have, want); problem != "" {
			return fmt.Errorf("%s %s", s.dir, problem)
		}
	}
	unlisted := !s.Empty() && len(s.state.Members) == 0
	if proto.Equal(have, want) && !unlisted {
		return nil
	}
	batch, unchained := s.db.NewBatch(), found && s.writes == 0
	s.setMessage(batch, identityKey, want)
	if found && have.Format < markedFormat && !s.Empty() {
		s.state.Inherited, s.state.Uncompared = true, unchained && have.Replicas > 1
	}
	if unlisted {
		s.state.Members = []*wire.Members{founders(have.Replicas)}
	}
	s.setMessage(batch, stateKey, s.state)
	s.link(batch)
	if err := s.commit(batch); err != nil || !unchained {
		return err
	}
	// Damage that takes away writes from before the chain must take this one too. The
	// folder is then inherited again, and so checked against its log.
	return s.use(s.db.Flush)
}

func mismatch(have, want *rows.ReplicaIdentity) string {
	switch {
	case have.Format > want.Format:
		return fmt.Sprintf("holds data in format %d, and this program reads only up to format %d: run a newer tutti",
			have.Format, want.Format)
	case have.Site != want.Site:
		return fmt.Sprintf("belongs to site %q, not %q", have.Site, want.Site)
	case have.Authority != "" && have.Authority != want.Authority:
		return fmt.Sprintf("belongs to another site that is also named %q", have.Site)
	case len(have.Clusters) > len(want.Clusters) || !slices.Equal(have.Clusters, want.Clusters[:len(have.Clusters)]):
		return fmt.Sprintf("was made for clusters %s, but the site file has %s: job ids depend on their order, "+
			"so keep it, and add clusters only at the end", strings.Join(have.Clusters, ", "), strings.Join(want.Clusters, ", "))
	case have.Group != want.Group || have.Replica != want.Replica:
		return fmt.Sprintf("belongs to %s, not %s", describe(have), describe(want))
	case have.Replicas > want.Replicas:
		return fmt.Sprintf("belongs to a group of %d replicas, but the site file has %d: a group can only gain replicas",
			have.Replicas, want.Replicas)
	}
	return ""
}

func describe(identity *rows.ReplicaIdentity) string {
	name := "the parent"
	if identity.Group > 0 {
		name = identity.Clusters[identity.Group-1]
	}
	return fmt.Sprintf("replica %d of %s", identity.Replica, name)
}
