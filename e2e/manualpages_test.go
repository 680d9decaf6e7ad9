package e2e

// The reasons for which a block is not run.
const (
	isExcerpt     = "it is an excerpt or a picture, and not a whole file or command"
	needsMachines = "it needs several machines"
	needsSystemd  = "it needs root and systemd"
	needsSlurm    = "it needs a real Slurm"
	needsPerson   = "it needs a person at a terminal"
	needsTheirJob = "it names a job of the reader's"
	needsFault    = "it is for a machine that has failed"
	takesMinutes  = "it takes minutes, or many cores"
)

// The page about using a partner begins where the page about approving one ends.
const approvingPage = "docs/approving-a-partner.md"

// readings has every page with a block that cannot simply be followed.
var readings = map[string]reading{
	"README.md": {
		notRun:  map[string]string{"export GOTOOLCHAIN": "it runs these tests"},
		ownSite: true,
		swap: map[string]string{
			"go install ./cmd/tutti && export PATH=$(go env GOPATH)/bin:$PATH": "",
			"tutti web": `exec 3< <(exec tutti web); grep -m1 http://127.0.0.1 <&3; kill -INT $!; wait $!`,
		},
		after: "grep 'ocean: year 3' tutti-*-1.out",
	},

	"docs/services.md": {tag: "redis"},
	"docs/training.md": {tag: "workflowtools"},
	"docs/python.md":   {tag: "python", notRun: map[string]string{"pip install": "the step that runs this test has installed it"}},
	"docs/checkpoints.md": {
		// The model saves when it is warned, and ends when it finds what it saved.
		before: `printf '%s\n' '#!/bin/sh' 'trap "touch saved; exit" USR1' '[ -e saved ] && exec touch resumed' 'sleep 60 & wait' > model; chmod +x model`,
		after:  "tutti submit -M basalt --limit 1m --signal B:USR1@56 --wait segment.sh; ls resumed",
	},
	"docs/staging.md": {
		follows: approvingPage,
		notRun:  map[string]string{"id=$(tutti submit --quiet --hold": "it needs Globus"},
		swap:    map[string]string{"~/runs": "{home}/runs"},
		before:  "chmod a+x . ..; chmod 1777 $TMPDIR; mkdir -m 777 ~/runs",
	},
	"docs/partners.md": {
		follows: approvingPage,
		swap:    map[string]string{"~/runs": "{home}/runs"},
		before:  "chmod a+x . ..; chmod 1777 $TMPDIR; mkdir -m 777 ~/runs",
	},

	"docs/operations.md": {ownSite: true},
	"docs/notices.md": {
		ownSite: true,
		swap:    map[string]string{"/etc/tutti": "{home}", "/usr/sbin/sendmail": "{home}/sendmail"},
		before:  `printf '%s\n' '#!/bin/sh' '{ echo "$@"; cat; } >> "${0%/*}/mail"' > sendmail; chmod +x sendmail`,
		after:   `until grep -s '^Subject: Job .* (trial) has failed$' mail; do sleep 0.2; done; grep -x -- '-i -- ann@example.org' mail`,
	},
	"docs/slices.md": {ownSite: true},
	"docs/deploying.md": {
		notRun:  map[string]string{"packaging/release": needsSystemd, "rsync": needsMachines},
		ownSite: true,
		after:   "ls site/{site,roster}.toml site/processes/{parent-replica-1,basalt-replica-3,basalt-agent-2}",
	},
	"docs/node-programs.md": {
		notRun:  map[string]string{"#!/bin/sh -e\nipmitool": needsMachines, "mkdir -p /shared": isExcerpt},
		ownSite: true,
		swap:    map[string]string{"/etc/tutti": "{home}", "/scratch": "{home}/scratch"},
	},
	// A time of day could be this very moment.
	"docs/maintenance.md": {swap: map[string]string{"--from 08:00": "--from +6h"}},
	"docs/bookings.md":    {swap: map[string]string{"--begin 22:00": "--begin +6h"}},
	approvingPage:         {swap: map[string]string{"guest1": "{guest}"}, after: "tutti partner end harrowgate --dir coast"},

	"docs/api.md": {notRun: map[string]string{"go mod edit": "it needs a module of the reader's, and the network"}, tag: "workflowtools"},
	"docs/arrays.md": {
		notRun: map[string]string{"tutti submit segment-7.toml": needsTheirJob},
		before: "echo sleep 600 | tee prep.sh report.sh alert.sh; cp examples/climate.toml .",
	},
	"docs/benchmarking.md": {
		notRun:  map[string]string{"tutti gen site": takesMinutes, "tutti gen --site site.toml": needsMachines},
		ownSite: true,
		before:  "tutti gen site --compress 60 --out fast.toml",
	},
	"docs/changing.md": {
		notRun:  map[string]string{"ready() {": needsMachines},
		ownSite: true,
		before: "sed s/ash/basalt/ > site.toml <<END\n" + smallSite + `END
			sed 's/1-4/1-8/' site.toml > larger.toml; tutti up --site site.toml; tutti init --site site.toml --dir site`,
	},
	"docs/choices.md": {
		notRun: map[string]string{"[[piece]]": isExcerpt},
		before: `echo '#!/bin/sh' | tee job.sh model.sh; tutti slurm-links $TMPDIR`,
	},
	"docs/commands.md": {
		swap:   map[string]string{"python train.py": "true"},
		before: "echo true | tee job.sh air.sh sea.sh sort.sh; cp examples/climate.toml .",
	},
	"docs/slurm-commands.md": {before: `echo '#!/bin/sh' > job.sh`},
	"docs/slurm-scripts.md":  {ownSite: true, before: "tutti gen site --out site.toml; cp examples/mpi/coupled.sh climate.sh"},
	"docs/storage.md":        {notRun: map[string]string{"tutti replica": needsFault}},

	"docs/architecture.md":    {notRun: map[string]string{"  client": isExcerpt}},
	"docs/audit.md":           {notRun: map[string]string{"$ tutti audit": isExcerpt}},
	"docs/checking.md":        {notRun: map[string]string{"go build": takesMinutes, "check site": needsMachines, `{"kind"`: isExcerpt}},
	"docs/containers.md":      {notRun: map[string]string{"#!/bin/bash\n#SBATCH": "it needs Apptainer", "#!/bin/bash\nfor": "it needs Apptainer"}},
	"docs/forecasts.md":       {notRun: map[string]string{"tutti gen": takesMinutes}},
	"docs/formats.md":         {notRun: map[string]string{`{"at"`: isExcerpt}},
	"docs/mpi.md":             {notRun: map[string]string{"#!/bin/bash": "it needs MPI programs of the reader's"}},
	"docs/outliving.md":       {notRun: map[string]string{"[ -e checkpoint ]": isExcerpt, "lead=": isExcerpt}},
	"docs/silent-machines.md": {notRun: map[string]string{"tutti dead": needsFault}},
	"docs/simulator.md":       {notRun: map[string]string{"tutti gen": takesMinutes, "tutti explore": takesMinutes}},
	"docs/steps.md":           {notRun: map[string]string{"#!/bin/sh": isExcerpt, "srun --het-group": isExcerpt}},
	"docs/web.md":             {notRun: map[string]string{"tutti web": needsPerson, "ssh": needsMachines}},
	"docs/jobs.md": {notRun: map[string]string{
		"prepare =": isExcerpt, "retry_on =": isExcerpt, "tutti output": needsTheirJob, "srun -p": needsPerson, "tutti exec": needsTheirJob,
	}},
	"docs/monitoring.md": {notRun: map[string]string{
		"tutti credential": needsMachines, "curl": needsMachines, "rule_files:": isExcerpt,
	}},
	"docs/site-file.md": {notRun: map[string]string{
		"[policy]": isExcerpt, "[policy.users]": isExcerpt, "[[account]]": isExcerpt, "[[cluster.agent]]": isExcerpt,
	}},
	"docs/ssh.md": {notRun: map[string]string{
		"sudo apt": needsSlurm, "name =": needsSlurm, "tutti up": needsSlurm, "limit =": needsSlurm, "Host ": isExcerpt,
	}},
	"docs/slurm-rights.md": {notRun: map[string]string{"sacctmgr": needsSlurm, "tutti ALL": isExcerpt}},
	"docs/slurm-clusters.md": {notRun: map[string]string{
		"sudo apt": needsSlurm, "[[cluster]]": needsSlurm, "systemctl": needsSystemd, "tutti submit": needsSlurm,
	}},
}
