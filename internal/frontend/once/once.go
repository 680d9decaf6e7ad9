// Package once submits a command's job so that a repeat of the command finds that job, or says
// that it cannot tell. It neither makes a second job nor calls the first one refused.
//
// Each scheduler keeps its own keys, and what a command comes to depends on the site and the time.
// So a job is known by a digest of the command, and a key that may have been used is first looked
// for on every scheduler.
package once

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// Origin digests a command's words and files, with all else that this process passes on to a job.
// Its resource limits are left out, since each login node has its own.
func Origin(words ...string) uint64 {
	dir, _ := os.Getwd() // A command that needs it has failed already.
	self, env := jobenv.Self(), slices.DeleteFunc(jobenv.Inheritable(os.Environ()), namesThisHost)
	return jobspec.Origin(append(slices.Clip(words), dir, fmt.Sprint(self.Umask, self.Gid), sbatch.UmaskIn(os.Environ())), env)
}

// FormerOrigin is the Origin by which notes and keys of format 6 go.
func FormerOrigin(words ...string) uint64 {
	dir, _ := os.Getwd() // A command that needs it has failed already.
	process := &tuttiv1.Script{}
	jobenv.Self().Give(process, jobspec.LimitNames)
	inherited, _ := proto.MarshalOptions{Deterministic: true}.Marshal(process) // It has only numbers and our own names.
	return jobspec.FormerOrigin(append(slices.Clip(words), dir, string(inherited), sbatch.UmaskIn(os.Environ())), jobenv.Inheritable(os.Environ()))
}

// namesThisHost matches the HOST that some shells set, but not a user's own.
func namesThisHost(entry string) bool {
	host, _ := os.Hostname() // Without one, none does.
	short, _, _ := strings.Cut(host, ".")
	return entry == "HOST="+short || strings.HasPrefix(entry, "HOST="+short+".")
}

// A Try is one run of a command that submits.
type Try struct {
	// Spec has the key. If Misfit is set, it has only that and the owner.
	Spec *tuttiv1.JobSpec
	// Misfit is why the site, as it is now, has no place for the job.
	Misfit error
	Origin uint64
	// Trail has the schedulers to which the command could lead.
	Trail sbatch.Trail
	Past  Past
}

// A Past is what is known of a key's earlier use.
type Past int

const (
	// Unused is a key that this command has drawn.
	Unused Past = iota
	// Chosen is the user's own, which an earlier command may have had.
	Chosen
	// Unanswered is that of a command which had no answer, and which this one is meant to repeat.
	Unanswered
	// Inherited is that of an equal command which had no answer. This one may be meant as a new job.
	Inherited
)

// Submit returns the try's job, or that of an earlier try.
func (t Try) Submit(ctx context.Context, c *client.Client) (*tuttiv1.Summary, error) {
	job, err := t.recall(ctx, c)
	if job == nil && err == nil && t.Misfit == nil {
		t.Spec.FreshKey = t.Past == Unused
		job, err = c.SubmitFrom(ctx, t.Spec, t.Origin)
	}
	if job != nil {
		return job, nil
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || t.Past < Unanswered || !t.leavesOpen(failure) {
		return nil, cmp.Or(err, t.Misfit)
	}
	unknown := *failure
	unknown.Kind, unknown.Key = client.ErrUnknown, t.Spec.Key
	return nil, &unknown
}

// leavesOpen reports whether an earlier try may have made the job in spite of a failure, or may yet.
// A booking that was not made keeps its key, so its refusal is final.
func (t Try) leavesOpen(failure *client.Error) bool {
	switch failure.Code {
	case connect.CodeInvalidArgument, connect.CodeAlreadyExists, connect.CodePermissionDenied, connect.CodeOutOfRange:
		return false
	case connect.CodeFailedPrecondition:
		return !t.Spec.Book
	default:
		return true
	}
}
