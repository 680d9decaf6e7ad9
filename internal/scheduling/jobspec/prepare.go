package jobspec

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
)

// BeingPrepared is the reason of a pending job that has its nodes.
const BeingPrepared = "its nodes are being prepared"

// A Submission is a SubmitRequest that has been through [Check].
type Submission struct {
	// Spec has its user and account, and is tidy, even if it was refused.
	Spec *tuttiv1.JobSpec
	// Refusal is why it can make no new job. A job that its key has made is found all the same.
	Refusal error
	recall  bool
	// Cedes is set for a recall that is bound for another scheduler.
	Cedes bool
	// elsewhere names, for a recall, the site's other schedulers that keep keys. With sought, its answer always has them.
	elsewhere []string
	sought    bool
	// Tried has the other schedulers for which the key's tries were bound. Earlier adds those before this one.
	Tried []string
	// stated is how many refusals the try knows of, and refusals how many there have been.
	stated, refusals uint32
	// fresh is the spec's FreshKey.
	fresh bool
	// row and digests are set if the spec has a key.
	row     core.Key
	digests *rows.UsedKey
}

func newSubmission(spec *tuttiv1.JobSpec) *Submission {
	if spec.Key == "" {
		return &Submission{Spec: spec}
	}
	return &Submission{Spec: spec, row: core.TextKey(keyTable, spec.User, spec.Key), digests: digested(spec)}
}

// Prepare does all the work on a SubmitRequest that needs none of a scheduler's state, unless that has been done.
// A driver may call it on any goroutine before it hands the call over, which spares the scheduler's loop.
func Prepare(s *site.Site, group int, call *core.Call) *Submission {
	if done, ok := call.Prepared.(*Submission); ok {
		return done
	}
	request := call.Request.(*tuttiv1.SubmitRequest)
	spec := cmp.Or(request.Spec, &tuttiv1.JobSpec{})
	homely, stated, fresh := spec.Account == "", spec.Refusals, spec.FreshKey
	spec.Refusals, spec.FreshKey = 0, false // They describe the try, and not the job.
	refusal := Check(s, group, spec, call.User, call.Admin)
	if refusal != nil {
		settle(s, spec, call)
	}
	if spec.SubmittedBy = ""; spec.User != call.User {
		spec.SubmittedBy = call.User
	}
	done := newSubmission(spec)
	done.Refusal, done.recall, done.stated, done.fresh = refusal, request.Recall, stated, fresh
	if request.Recall {
		done.Refusal = connect.NewError(connect.CodeNotFound, "the key has made no job here")
		if name := request.BoundFor; name != s.GroupName(group) && (name == site.ParentName || slices.Contains(s.ClusterNames(), name)) {
			done.Tried, done.Cedes = []string{name}, true
		}
		done.sought, done.elsewhere = request.Sought, slices.DeleteFunc(append(s.ClusterNames(), site.ParentName), func(other string) bool {
			return other == s.GroupName(group) || other != site.ParentName && s.Cluster(other).Slurm != nil
		})
	}
	if done.digests != nil {
		done.digests.Origin = request.Origin
		if homely {
			done.digests.Home = new(spec.Account)
		}
	}
	call.Prepared = done
	return done
}

// settle gives a refused spec the form that it had when it passed, if it ever did. One that
// cannot have, or whose job the caller may not know of, loses its key.
func settle(s *site.Site, spec *tuttiv1.JobSpec, call *core.Call) {
	spec.User = cmp.Or(spec.User, call.User)
	if !MaySee(spec, call.User, call.Admin) || len(spec.Key) > MaxKey || len(spec.User) > MaxName || proto.Size(spec) > MaxSize {
		spec.Key = ""
	}
	if spec.Key != "" {
		spec.Account = cmp.Or(spec.Account, s.HomeAccount(spec.User))
		tidy(s, spec)
	}
}
