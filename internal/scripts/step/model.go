package step

import (
	"errors"
	"io"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// Only a script's own machine has its variables, folder and limits. So a visitor to another first
// fetches a model from there: the launch that it would complete, given one with no command.

// A Model is such a launch.
type Model struct{ launch *wire.Launch }

// Model returns that for a command with some variables, and closes the visit.
func (v *Visit) Model(env []string) (Model, error) {
	defer v.Close()
	v.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{Tasks: []*wire.Launch_Member{{}}, Env: JoinWords(env)}}})
	answer, launch := &wire.FromTasks{}, &wire.Launch{}
	if err := v.link.Receive(answer); err != nil {
		return Model{}, err
	}
	if answer.GetOutput() == nil {
		return Model{}, errors.New(answer.GetRefusal())
	}
	return Model{launch}, proto.Unmarshal(answer.GetOutput(), launch)
}

// SendModel is the node's answer.
func SendModel(visitor io.Writer, launch *wire.Launch) {
	model := proto.CloneOf(launch)
	model.Env = JoinWords(slices.DeleteFunc(Words(launch.Env), func(entry string) bool {
		return strings.HasPrefix(entry, MarkName+"=") || strings.HasPrefix(entry, "PWD=") || strings.HasPrefix(entry, "SLURM_TASK_PID=")
	}))
	data, _ := proto.Marshal(model) // Its text is all bytes.
	NewLink(nil, visitor).Send(&wire.FromTasks{Body: &wire.FromTasks_Output{Output: data}})
}
