package watchdog

import (
	"bufio"
	"os/user"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// A profile that might not fit in a piece's window is not run again after its prepare command's. That command's launcher tells its
// watchdog what the profile gave, and the agent adds this to the order to start. A quick one runs again, and so sees what the command has done.

const (
	slowProfile = core.StartDeadline / 2
	// loginFile has those variables, in the folder of a prepare command.
	loginFile = "login"
)

// tellLogin is the launcher's part.
func tellLogin(order *wire.StartShare, owner *user.User) {
	if ownLogin.took <= slowProfile || !jobspec.StagesIn(order) {
		return
	}
	login := &wire.Setting{LoginEnv: [][]byte{[]byte(jobenv.OfOwner(owner)[0])}} // A profile that gave nothing is not run again either.
	for _, entry := range ownLogin.profile.Env {
		login.LoginEnv = append(login.LoginEnv, []byte(entry))
	}
	_, _ = protodelim.MarshalTo(launchersEnd(), login) // Its watchdog may be gone.
}

// hearLogin is the watchdog's. It returns by the launcher's exec, which closes the gate.
func (w *watchdog) hearLogin() {
	login := &wire.Setting{}
	if jobspec.StagesIn(w.order) && (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(bufio.NewReader(w.gate), login) == nil {
		_ = w.folder.write(loginFile, login, false) // Without it, the profile runs again.
	}
}

// keptLogins are the agent's. They are not saved, so after its restart a start may be missed once more.
type keptLogins struct {
	mu sync.Mutex
	// byNode has the latest prepare command of each, with only its job, its attempt, its piece and those variables.
	byNode map[string]*wire.StartShare
}

// keep follows a prepare command that has ended in a folder.
func (k *keptLogins) keep(node string, order *wire.StartShare, f folder) {
	login := &wire.Setting{}
	_ = f.read(loginFile, login) // There is seldom one.
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byNode == nil {
		k.byNode = map[string]*wire.StartShare{}
	}
	k.byNode[node] = &wire.StartShare{Job: order.Job, Attempt: order.Attempt, Task: &wire.Task{Piece: order.Task.Piece, User: order.Task.User}, Setting: login}
}

// addTo returns an order with any that have been kept for its script.
func (k *keptLogins) addTo(order *wire.StartShare) *wire.StartShare {
	if standsBy(order) || order.Task.PrepareLimit == 0 || jobenv.Pieces(order) < 2 {
		return order
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, kept := range k.byNode {
		if kept.Job == order.Job && kept.Attempt == order.Attempt && kept.Task.Piece == order.Task.Piece && kept.Task.User == order.Task.User && kept.Setting.LoginEnv != nil {
			order = proto.CloneOf(order)
			order.Setting.LoginEnv = kept.Setting.LoginEnv
			break
		}
	}
	return order
}
