package jobspec

import (
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Elsewhere is for a submission whose key has made no job here. A recall that is bound for a scheduler
// leaves a signpost to it, if there is room, and gets the others to which earlier ones have pointed.
//
// A submission with no origin comes from a client that follows no signposts. If its script was sent
// elsewhere with the same key, its outcome cannot be told here.
func (s *Submission) Elsewhere(env core.SchedulerEnv, room bool) ([]string, error) {
	if s.digests == nil || s.boundFor == "" && (s.recall || s.digests.Origin != 0) {
		return nil, nil
	}
	row, post := core.TextKey(keyTable, s.Spec.User, s.Spec.Key, "signpost"), &rows.Signpost{}
	if posted := env.Get(row, post); !s.recall {
		if posted && post.Script == s.scriptDigest() {
			return nil, connect.Errorf(connect.CodeUnavailable, "a newer client has taken the key %q to %s, where its job may be; repeat the command with that client",
				s.Spec.Key, strings.Join(post.Schedulers, " and "))
		}
		return nil, nil
	}
	others := slices.DeleteFunc(slices.Clone(post.Schedulers), func(name string) bool { return name == s.boundFor })
	if script := s.scriptDigest(); room && (len(others) == len(post.Schedulers) || post.Script != script) {
		env.Put(row, &rows.Signpost{Schedulers: append(slices.Clip(others), s.boundFor), Script: script})
	}
	return others, nil
}

func (s *Submission) scriptDigest() uint64 {
	if len(s.Spec.Pieces) == 0 {
		return 0
	}
	script := s.Spec.Pieces[0].GetScript()
	return digest(fmt.Appendf(nil, "%q %q %q", script.GetText(), script.GetArgs(), script.GetDir()))
}
