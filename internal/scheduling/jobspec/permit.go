package jobspec

import (
	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/text/suggest"
)

// MayCancel refuses anyone but a job's owner and admins.
func MayCancel(owner, user string, admin bool) error {
	return mayChange("cancel", owner, user, admin)
}

// MayFetch is like MayCancel.
func MayFetch(owner, user string, admin bool) error {
	return mayChange("fetch the results of", owner, user, admin)
}

// MayUpdate is like MayCancel, and leaves priorities to admins.
func MayUpdate(owner, user string, admin bool, request *tuttiv1.UpdateRequest) error {
	if request.Priority != nil && !admin {
		return denied(onlyAdmins)
	}
	if request.Requeue {
		return mayChange("requeue", owner, user, admin)
	}
	if request.Limit != nil || request.After != nil {
		return mayChange("change", owner, user, admin)
	}
	return mayChange("hold, release or settle", owner, user, admin)
}

const onlyAdmins = "only an admin may set a priority"

func mayChange(verb, owner, user string, admin bool) error {
	if admin || owner == user {
		return nil
	}
	return denied("the job belongs to %s, and only its owner or an admin may %s it", owner, verb)
}

// permit checks what a user who is not an admin asks for.
func permit(s *site.Site, spec *tuttiv1.JobSpec, user string) error {
	if spec.User != "" && spec.User != user {
		return denied("only an admin may submit as another user; you are %s", user)
	}
	if spec.Priority != 0 {
		return denied(onlyAdmins)
	}
	if spec.Account == "" {
		return nil
	}
	// A new account starts with no usage, so inventing one would dodge fair-share.
	account := s.Account(spec.Account)
	if account == nil {
		return denied("the site file lists no account %q%s", spec.Account, suggest.Hint(spec.Account, s.AccountNames()))
	}
	if _, member := account.Users[user]; !member && !account.Open {
		return denied("%s is not a member of the account %q", user, spec.Account)
	}
	return nil
}

func denied(format string, args ...any) error {
	return connect.Errorf(connect.CodePermissionDenied, format, args...)
}
