package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/examples"
	"tutti/internal/server/launch"
)

// A facility is one of the sites. The first is the workflow's home.
type facility struct {
	name, cluster string
	gpus          int
	// ahead is how wrong its clocks are.
	ahead time.Duration
	admin *client.Client
}

// partnerFile takes the names of a site and of its one cluster, and the GPUs of each node.
const partnerFile = `name = %q
[[account]]
name = "guests"
[[cluster]]
name = %q
[[cluster.nodes]]
names = "%[2]s[001-512]"
cpus = 64
memory = "256G"
gpus = %d
`

// RunWithPartners starts three sites that share nothing, makes them partners, and runs the climate example across them.
func RunWithPartners(ctx context.Context, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	dir, err := os.MkdirTemp("", "tutti-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	sites := []*facility{{"harrowgate", "basalt", 0, 0, nil}, {"coast", "corvid", 4, 7 * time.Minute, nil}, {"hill", "tern", 4, -3 * time.Minute, nil}}
	fmt.Fprintf(out, "Starting three sites on this machine, each with its own authority and folder. Coast's clocks are %v ahead, and hill's %v behind.\n", sites[1].ahead, -sites[2].ahead)
	for _, f := range sites {
		o := launch.Options{Dir: filepath.Join(dir, f.name), Attached: true, Disposable: true, WallOffset: f.ahead}
		o.SiteFile = o.Dir + ".toml"
		if err := os.WriteFile(o.SiteFile, fmt.Appendf(nil, partnerFile, f.name, f.cluster, f.gpus), 0o600); err != nil {
			return err
		}
		site, failure := launch.Up(ctx, o)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, site.Down()) }()
		c, failure := client.Open(site.Folder.Credential())
		if failure != nil {
			return failure
		}
		defer c.Close()
		f.admin = c
	}
	s := &story{out: out, file: filepath.Join(dir, "work", "climate.toml")}
	for _, host := range sites[1:] {
		if err := s.makePartners(ctx, sites[0].admin, host.admin, host.cluster); err != nil {
			return err
		}
	}
	return s.playAcross(ctx, sites[0].admin, sites[1:])
}

func (s *story) makePartners(ctx context.Context, home, host *client.Client, cluster string) error {
	guest, err := user.Current()
	if os.Geteuid() == 0 {
		guest, err = user.Lookup("nobody")
	}
	if err != nil {
		return err
	}
	homeName, homeCard := home.Card()
	hostName, hostCard := host.Card()
	homeCard.Addresses = nil
	offer := &tuttiv1.Offer{Clusters: []string{cluster}, Account: "guests", NodeHours: 100, Users: []*tuttiv1.Offer_User{{Theirs: home.User(), Ours: guest.Username}}}
	fmt.Fprintf(s.out, "\nThe admins of %s and %s add each other's cards. Only %[1]s can dial. The admin of %[2]s then says:\n", homeName, hostName)
	s.quote(fmt.Sprintf("tutti partner offer %s --cluster %s --user %s=%s --account guests --node-hours 100", homeName, cluster, home.User(), guest.Username))
	_, homeErr := home.Partners(ctx, &tuttiv1.PartnersRequest{Name: hostName, Change: &tuttiv1.PartnersRequest_Add{Add: hostCard}})
	_, hostErr := host.Partners(ctx, &tuttiv1.PartnersRequest{Name: homeName, Change: &tuttiv1.PartnersRequest_Add{Add: homeCard}})
	_, err = host.Partners(ctx, &tuttiv1.PartnersRequest{Name: homeName, Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}})
	offered := func(p *tuttiv1.Partner) bool { return p.Name == hostName && len(p.Terms.GetClusters()) > 0 }
	for err = errors.Join(homeErr, hostErr, err); err == nil; time.Sleep(pollPeriod) {
		var partners []*tuttiv1.Partner
		if partners, err = home.Partners(ctx, &tuttiv1.PartnersRequest{}); err == nil && slices.ContainsFunc(partners, offered) {
			break
		}
	}
	return err
}

func (s *story) playAcross(ctx context.Context, home *client.Client, hosts []*facility) error {
	program, err := s.openToGuests()
	if err != nil {
		return err
	}
	spec, err := s.load()
	if err != nil {
		return err
	}
	spec.StageDir = filepath.Dir(s.file)
	grid, err := makeGrid(spec.StageDir)
	if err != nil {
		return err
	}
	ocean := spec.Pieces[1]
	spec.Pieces, ocean.Script.Env = spec.Pieces[:1], []string{"TUTTI=" + program}
	for _, host := range hosts {
		ocean.Cluster = host.name + "/" + host.cluster
		spec.Pieces = append(spec.Pieces, proto.CloneOf(ocean))
		stage(spec.Pieces[len(spec.Pieces)-1].Script, host)
	}
	summary, err := home.Submit(ctx, spec)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.out, "\nSubmitted the climate workflow (%s) at harrowgate, as job %d.\n", summary.Where, summary.Id)
	if err := s.watch(ctx, home, summary.Id, func() {}); err != nil {
		return err
	}
	fmt.Fprintln(s.out)
	for _, host := range hosts {
		err = errors.Join(err, s.showResults(host, grid), s.showCharge(ctx, host))
	}
	return err
}

func (s *story) showCharge(ctx context.Context, host *facility) error {
	for ; ; time.Sleep(pollPeriod) {
		guests, err := host.admin.Jobs(ctx, client.Search{})
		if err != nil {
			return err
		} else if len(guests) == 1 && guests[0].State == tuttiv1.State_STATE_COMPLETED {
			g := guests[0]
			fmt.Fprintf(s.out, "The site %s ran %s as its job %d, for the user %s, and has charged %.0f node-seconds to %s.\n", host.name, g.Name, g.Id, g.User, g.NodeSeconds, g.Account)
			return nil
		}
	}
}

// openToGuests makes a folder for the workflow that another account can use, and returns a copy of this program in it.
func (s *story) openToGuests() (program string, _ error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(self)
	work := filepath.Dir(s.file)
	program = filepath.Join(work, "tutti")
	return program, errors.Join(
		err, os.Mkdir(work, 0o700), os.WriteFile(s.file, examples.Climate, 0o600), os.WriteFile(program, text, 0o700),
		os.Chmod(program, 0o755), os.Chmod(work, 0o777|os.ModeSticky), os.Chmod(filepath.Dir(work), 0o711))
}
