package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// An association is a user's place under an account on a cluster.
type association struct {
	*tuttiv1.Standing
	cluster string
}

func (c *command) sshare(ctx context.Context) error {
	var s selection
	var style ruledStyle
	s.declare(c.flags)
	c.flags.VarP(&s.accounts, "accounts", "A", "only these accounts")
	everyone := c.flags.BoolP("all", "a", false, "every user")
	style.declare(c.flags)
	c.alreadySo("Users,U")
	// In sshare, -h is not a call for help.
	c.flags.BoolVarP(&style.headless, "no-header", "h", false, "the same as -n")
	if err := c.parse(""); err != nil {
		return err
	}
	if len(s.users) == 0 && !*everyone {
		s.users = list{"me"}
	}
	return c.printAssociations(ctx, &s, style, "Account%-20,User,RawShares,NormShares,RawUsage,EffectvUsage,FairShare,Cluster")
}

func (c *command) sacctmgr(ctx context.Context) error {
	const uses = "{list | show} {user [NAME] | associations} [user=...] [account=...] [cluster=...] [format=...]"
	var s selection
	var style ruledStyle
	style.declare(c.flags)
	c.alreadySo("associations,s")
	if err := c.parse(uses); err != nil {
		return err
	}
	verb := strings.ToLower(c.flags.Arg(0))
	entity := expanded(strings.ToLower(c.flags.Arg(1)), []string{"users", "associations"})
	if verb != "list" && verb != "show" || entity != "users" && entity != "associations" {
		return errors.New("this sacctmgr is Tutti's, and knows only: " + uses)
	}
	conditions := map[string]*list{"user": &s.users, "name": &s.users, "account": &s.accounts, "cluster": &s.named, "format": &style.format}
	for _, word := range c.flags.Args()[2:] {
		key, value, paired := strings.Cut(word, "=")
		key = strings.TrimSuffix(strings.ToLower(key), "s")
		if !paired && (key == "where" || key == "withassoc") {
			continue
		} else if !paired && entity == "users" {
			key, value = "user", word
		}
		if conditions[key] == nil || conditions[key].Set(value) != nil {
			return fmt.Errorf("Unknown condition: %.80s", word) //nolint:staticcheck // Slurm's words
		}
	}
	if entity == "users" {
		return c.printAssociations(ctx, &s, style, "User,Account,Cluster")
	}
	return c.printAssociations(ctx, &s, style, "Cluster,Account,User")
}

func (c *command) printAssociations(ctx context.Context, s *selection, style ruledStyle, usual string) error {
	l, err := fields[association]{
		word("Cluster", "Cluster", 0, func(a *association) string { return a.cluster }).wide(10),
		word("Account", "Account", free, func(a *association) string { return a.Account }).wide(10),
		word("User", "User", free, func(a *association) string { return a.User }).wide(10),
		word("NormShares", "NormShares", 0, func(a *association) string { return fmt.Sprintf("%.6f", a.Share) }).wide(11),
		count("RawUsage", "RawUsage", 0, func(a *association) int { return int(a.Usage) }).wide(11),
		fixed[association]("RawShares", "RawShares", "").wide(10), fixed[association]("EffectvUsage", "EffectvUsage", "").wide(13),
		fixed[association]("FairShare", "FairShare", "").wide(10),
		fixed[association]("Partition", "Partition", "").wide(10), fixed[association]("QOS", "QOS", "").wide(20),
	}.ruled(style, usual)
	if err != nil {
		return err
	}
	return c.connected(ctx, func(ctx context.Context) error {
		if err := s.settle(ctx, c); err != nil {
			return err
		}
		all, err := client.Each(ctx, c.Client, s.clusters, func(ctx context.Context, cluster string) (kept []*association, _ error) {
			standings, err := c.Share(ctx, cluster, only(s.users))
			for _, standing := range standings {
				if s.users.admits(standing.User) && s.accounts.admits(standing.Account) {
					kept = append(kept, &association{standing, cluster})
				}
			}
			slices.SortFunc(kept, func(a, b *association) int {
				return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.User, b.User))
			})
			return kept, err
		})
		has := func(account string) bool {
			return slices.ContainsFunc(all, func(a *association) bool { return a.Account == account })
		}
		if err := s.weighGuesses(ctx, c, has); err != nil {
			return err
		}
		l.print(c, slices.DeleteFunc(all, func(a *association) bool { return !s.accounts.admits(a.Account) }))
		return err
	})
}
