package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

func newPartnerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "partner",
		Short: "Share workflows with other sites",
		Long: `Two sites become partners when each admin has added the other's card. Each then
offers what it likes, and by default nothing. A piece names a partner's cluster as
SITE/CLUSTER.`,
		Example: `  tutti partner card harrowgate.card
  tutti partner add coast.card
  tutti partner offer coast --cluster basalt --user alice=guest1 --node-hours 5000
  tutti partner list`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newCardCommand(), newAddPartnerCommand(), newOfferCommand(), newListPartnersCommand(),
		newPartnerChange("resume NAME", "Let a partnership go on after this site has been restored", "Resumed",
			&tuttiv1.PartnersRequest{Change: &tuttiv1.PartnersRequest_Resume{Resume: true}}),
		newPartnerChange("end NAME", "End a partnership, and cancel what each site has of the other's", "Ended",
			&tuttiv1.PartnersRequest{Change: &tuttiv1.PartnersRequest_End{End: true}}))
	return cmd
}

// cardPatience outlasts an election. A card can be written while the site is down.
const cardPatience = 5 * time.Second

func newCardCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "card FILE", Short: "Write this site's card, for a partner's admin", Args: cobra.ExactArgs(1)}
	addresses := cmd.Flags().StringSlice("address", nil, "the `host:port` of each of the parent's replicas, in order, as the partner reaches them")
	closed := cmd.Flags().Bool("no-address", false, "the partner cannot dial this site, which dials it")
	cmd.MarkFlagsMutuallyExclusive("address", "no-address")
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		// Any answer tells the client of replicas that are newer than its credential.
		asking, cancel := context.WithTimeout(ctx, cardPatience)
		defer cancel()
		if _, err := v.Status(asking, site.ParentName); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "tutti: warning: the parent does not answer, so the card has the addresses that this credential last knew")
		}
		name, own := v.Card()
		card := pki.Card{Site: name, Authority: own.Authority, Addresses: own.Addresses}
		if *addresses != nil && len(*addresses) != len(own.Addresses) {
			return badInput(fmt.Errorf("give an --address for each of the parent's %s", units.Count(len(own.Addresses), "replica")))
		} else if *addresses != nil || *closed {
			card.Addresses = *addresses
		}
		if err := cmp.Or(badInput(card.Check()), checkNewFile(args[0])); err != nil {
			return err
		}
		text, err := card.Encode()
		if err == nil {
			err = os.WriteFile(args[0], text, 0o644)
		}
		if err == nil {
			fmt.Fprintf(v.stdout, "Wrote %s, with the fingerprint %s\n", term.Escape(args[0]), pki.Fingerprint(card.Authority))
		}
		return err
	})
}

func newAddPartnerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add FILE",
		Short: "Add a partner from its card, or give it new addresses",
		Long:  "Add a partner from its card. Compare the fingerprint with its admin before you offer\nit anything, since whoever made the card gets what you offer.",
		Args:  cobra.ExactArgs(1),
	}
	name := cmd.Flags().String("as", "", "the `name` by which your users know it (default: its own)")
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) error {
		card, err := pki.LoadCard(args[0])
		if err != nil {
			return badInput(err)
		}
		if *name == "" && !site.ValidName(card.Site) {
			return badInput(fmt.Errorf("the site's own name, %.80q, cannot stand before a cluster's: give it a short one with --as", card.Site))
		}
		add := &tuttiv1.PartnerCard{Authority: card.Authority, Addresses: card.Addresses, Site: card.Site}
		request := &tuttiv1.PartnersRequest{Name: cmp.Or(*name, card.Site), Change: &tuttiv1.PartnersRequest_Add{Add: add}}
		return v.changePartner(ctx, request, fmt.Sprintf("Added %s, with the fingerprint %s", request.Name, pki.Fingerprint(card.Authority)))
	})
}

func newOfferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "offer NAME (--cluster CLUSTERS --user THEIRS=OURS... --node-hours QUOTA | --nothing)",
		Short: "Say what a partner's users may run here",
		Long: `Say what a partner's users may run here. This replaces the last offer, and cancels
the guests that it no longer allows. The quota is nodes times limit, over the partner's
unfinished guests, and a limit counts as an hour at least.`,
		Example: "  tutti partner offer coast --cluster basalt,corvid --user alice=guest1 --user bo=guest2 --account coast --node-hours 5000",
		Args:    cobra.ExactArgs(1),
	}
	offer, flags := &tuttiv1.Offer{}, cmd.Flags()
	flags.StringSliceVarP(&offer.Clusters, "cluster", "M", nil, "the `clusters` that it may use")
	users := flags.StringSlice("user", nil, "one of its `users` and their name here, as alice=guest1, or alice=guest1:ACCOUNT; may be repeated")
	flags.StringVarP(&offer.Account, "account", "A", "", "the `account` that pays (default: each user's own)")
	flags.Float64Var(&offer.NodeHours, "node-hours", 0, "its `quota`")
	flags.Int32Var(&offer.Priority, "priority", 0, "the most `priority` that a guest keeps of what it has at home")
	flags.Int32Var(&offer.Parts, "parts", 0, "how many guests and alternatives it may have at once (default 10,000)")
	flags.Float64Var(&offer.UrgentNodeHours, "urgent-node-hours", 0, "how much of that `quota` may be urgent, and stop preemptible jobs")
	stageLimit := flags.String("stage-limit", "1T", "the largest `size` that one piece may stage in")
	flags.Bool("nothing", false, "take the offer back")
	cmd.MarkFlagsRequiredTogether("cluster", "user", "node-hours")
	cmd.MarkFlagsOneRequired("cluster", "nothing")
	cmd.MarkFlagsMutuallyExclusive("cluster", "nothing")
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, args []string) (err error) {
		if offer.StageLimit, err = units.ParseSize(*stageLimit); err != nil || offer.StageLimit == 0 {
			return badInput(fmt.Errorf("--stage-limit: %w", cmp.Or(err, errors.New("give a size above 0, such as 1B"))))
		}
		for _, text := range *users {
			theirs, here, found := strings.Cut(text, "=")
			if !found {
				return badInput(fmt.Errorf("--user %.80q: give their name and ours, as alice=guest1", text))
			}
			ours, account, _ := strings.Cut(here, ":")
			offer.Users = append(offer.Users, &tuttiv1.Offer_User{Theirs: theirs, Ours: ours, Account: account})
		}
		request := &tuttiv1.PartnersRequest{Name: args[0], Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}}
		return v.changePartner(ctx, request, fmt.Sprintf("Offered %s to %s", cmp.Or(strings.Join(offer.Clusters, ", "), "nothing"), args[0]))
	})
}

func newPartnerChange(use, short, done string, request *tuttiv1.PartnersRequest) *cobra.Command {
	return asAdminVerb(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}, func(ctx context.Context, v *userVerb, args []string) error {
		request.Name = args[0]
		return v.changePartner(ctx, request, done+" the partnership with "+args[0])
	})
}

func (v *userVerb) changePartner(ctx context.Context, request *tuttiv1.PartnersRequest, done string) error {
	partners, err := v.Partners(ctx, request)
	switch {
	case err != nil:
		return err
	case v.json:
		return v.printJSON(orEmpty(eachAsJSON(partners, partnerAsJSON)))
	}
	_, err = fmt.Fprintln(v.stdout, term.Escape(done))
	return err
}

type partnerJSON struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	Fingerprint string `json:"fingerprint"`
	// Clusters are those that this site's users may name.
	Clusters   []string   `json:"clusters"`
	Users      []string   `json:"users"`
	NodeHours  float64    `json:"node_hours"`
	ClockAhead float64    `json:"clock_ahead"`
	Offer      *offerJSON `json:"offer,omitempty"`
}

type offerJSON struct {
	Clusters        []string `json:"clusters"`
	Users           []string `json:"users"`
	Account         string   `json:"account,omitempty"`
	NodeHours       float64  `json:"node_hours"`
	UsedNodeHours   float64  `json:"used_node_hours"`
	Guests          int32    `json:"guests"`
	Priority        int32    `json:"priority"`
	UrgentNodeHours float64  `json:"urgent_node_hours"`
}

func partnerAsJSON(p *tuttiv1.Partner) partnerJSON {
	shown := partnerJSON{
		Name: p.Name, State: "out of reach", Fingerprint: pki.Fingerprint(p.Card.GetAuthority()), ClockAhead: p.ClockAhead,
		Users: orEmpty(p.Terms.GetUsers()), NodeHours: p.Terms.GetNodeHours(),
		Clusters: orEmpty(eachAsJSON(p.Terms.GetClusters(), func(c *tuttiv1.Terms_Cluster) string { return p.Name + "/" + c.Name })),
	}
	switch {
	case p.State == tuttiv1.Partner_STATE_ENDED:
		shown.State = "ended"
	case p.State == tuttiv1.Partner_STATE_PAUSED:
		shown.State = "paused"
	case p.Connected:
		shown.State = "connected"
	}
	if offer := p.Offer; len(offer.GetClusters()) > 0 {
		users := eachAsJSON(offer.Users, func(u *tuttiv1.Offer_User) string { return strings.TrimSuffix(u.Theirs+"="+u.Ours+":"+u.Account, ":") })
		shown.Offer = &offerJSON{offer.Clusters, users, offer.Account, offer.NodeHours, p.NodeHours, p.Guests, offer.Priority, offer.UrgentNodeHours}
	}
	return shown
}

func newListPartnersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the partners, and what each site offers the other", Args: cobra.NoArgs}
	return asAdminVerb(cmd, func(ctx context.Context, v *userVerb, _ []string) error {
		partners, err := v.Partners(ctx, &tuttiv1.PartnersRequest{})
		if err != nil {
			return err
		}
		all := orEmpty(eachAsJSON(partners, partnerAsJSON))
		if v.json {
			return v.printJSON(all)
		}
		table := term.NewTable(6, len(all)+1)
		table.Add("NAME", "STATE", "FINGERPRINT", "WE MAY USE", "IT MAY USE", "ITS NODE-HOURS")
		for _, p := range all {
			offered, used := "-", "-"
			if o := p.Offer; o != nil {
				offered, used = strings.Join(o.Clusters, ","), fmt.Sprintf("%.6g of %.6g", o.UsedNodeHours, o.NodeHours)
			}
			table.Add(p.Name, p.State, p.Fingerprint, cmp.Or(strings.Join(p.Clusters, ","), "-"), offered, used)
			if p.State == "paused" {
				v.warn(fmt.Sprintf("this site has been restored: check its offer to %s, and then run `tutti partner resume %[1]s`", p.Name))
			}
		}
		return table.Print(v.stdout)
	})
}
