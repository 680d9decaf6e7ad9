package crossing

import "google.golang.org/protobuf/reflect/protoreflect"

// fields gives each field's kind, after a colon unless it crosses as it is. Those that cross make up the version of the link
// between sites, so a change to them needs a new endpoint.PartnerProtocol.
//
// What stays is a right that only the host can give, is about other jobs, or belongs to a booking or a hetjob.
var fields = map[protoreflect.FullName]string{
	// Orders.
	"tutti.wire.ToChild": `watch ask decline hold commit abort go extend release forget withdraw doubt settle aims watched ask_estimates
		signal partners retime cues places visit copy rank prolong:stays job_news:stays standby:stays recount:stays reserve:stays allow_epilogs:stays`,
	"tutti.wire.Part": `job:job user begin:time limit:span fixed_start pieces candidate_of:job way at_once limits:span slack:span no_requeue grace:span
		account:stays priority order submitted:stays booked:stays was_booked:stays had:stays all_pieces:stays has_results:stays fenced home:stays deadline:time longest:span stops_within:stays reservation:stays evicts
		name:stays gid:stays max_idle:stays`,
	"tutti.wire.SharedOrder":  `most_priority tie_break since`,
	"tutti.wire.Rank":         `job:job priority attempt`,
	"tutti.wire.Watch":        `part`,
	"tutti.wire.Watched":      ``,
	"tutti.wire.Withdraw":     `job:job final`,
	"tutti.wire.Aims":         `parts number settled:stays read:stays`,
	"tutti.wire.Aim":          `job:job start:time tier slips_until:time reach:span distant rough barred_until:time`,
	"tutti.wire.Ask":          `id part dry precise unsurveyed unwatched firm:stays`,
	"tutti.wire.AskEstimates": `id jobs:job`,
	"tutti.wire.Decline":      `job:job apart lone`,
	"tutti.wire.Hold":         `part attempt revision start:time tasks falls_back clear_by:time`,
	"tutti.wire.Commit":       `job:job attempt revision fallback tasks hope evict after_epilogs`,
	"tutti.wire.Fallback":     `start:time until:time`,
	"tutti.wire.Hope":         `start:time until:time`,
	"tutti.wire.Retime":       `job:job attempt revision start:time`,
	"tutti.wire.Settle":       `job:job`,
	"tutti.wire.Abort":        `job:job attempt revision overtaken:stays`,
	"tutti.wire.Doubt":        `job:job attempt until:time`,
	"tutti.wire.Go":           `job:job attempt revision meeting key:stays`,
	"tutti.wire.Meeting":      `leads rendezvous ports sites groups:stays`,
	"tutti.wire.Visit":        `job:job piece node owner token files host_job hail identities:stays cluster:stays agent:stays abroad:stays partner:stays`,
	"tutti.wire.CopyOrder":    `token id sends results owner script paths earlier stop job array outputs fetch moves unrun stopped submitted:stays home:stays limit:stays partner:stays`,
	"tutti.wire.Hail":         `job word from to again`,
	"tutti.wire.Extend":       `job:job attempt lease:span script_started:stays`,
	"tutti.wire.SignalPart":   `job:job attempt signals of_pieces`,
	"tutti.wire.Cues":         `job:job attempt begin finish cancel leave`,
	"tutti.wire.Places":       `job:job attempt places`,
	"tutti.wire.Place":        `piece version nodes lead port awaits`,
	"tutti.wire.Readiness":    `limit:span after:span`,
	"tutti.wire.Signals":      `count earlier latest:stays`,
	"tutti.wire.Release":      `job:job attempt outcome fallback hopeless script_ended:stays payer:stays`,
	"tutti.wire.Forget":       `job:job attempt charged_until:stays end:stays`,
	"tutti.wire.Partners":     `job:job attempt in_doubt`,
	"tutti.wire.Task": `piece limit:span script runtime:span exit_code name array_id array_index array sizes false_starts alternative where no_requeue grace:span
		names waits readiness service stop_order ignore_exit world user:stays account:stays gid:stays warning:stays limits:stays abroad:stays home_job:stays home:stays comment:stays features:stays
		prepare_limit:stays on_node_loss restarts:stays exclude:barred booked:stays preemptible all_nodes far_nodes longest:span feeds`,
	"tutti.wire.Signals.Streak": `signal times`,

	// News.
	"tutti.wire.ToParent":   `inventory quote nudge held report survey traits estimates copied job_news:stays lacks:stays epilog_debts:stays`,
	"tutti.wire.Inventory":  `reports fenced answers:stays restored_alone:stays marks:stays`,
	"tutti.wire.CopyReport": `token finished trouble bytes:stays done:stays connected:stays changed:stays note:stays missing:stays steps:stays far:stays local:stays folder:stays others:stays writers:stays at_home:stays no_owner:stays`,
	"tutti.wire.Traits":     `overhead:span hold_delay:span commit_delay:span`,
	"tutti.wire.Quote": `id job:job turn estimate:time reason from:time room kept_until:time serial surveyed refused likely:time latest:time
		growth least hope overhead:span clear_by:time`,
	"tutti.wire.Growth":    `from:time nodes`,
	"tutti.wire.Estimates": `id quotes`,
	"tutti.wire.Nudge":     `job:job revision hope_lost keeps overtaken:stays`,
	"tutti.wire.Held":      `job:job attempt revision ok`,
	"tutti.wire.Survey":    `parts front:job heard number:stays`,
	"tutti.wire.Openings":  `job:job edges:time slips_until:time held tier unreached distant barred_until:time`,
	"tutti.wire.Report":    `job:job attempt phase revision tentative pieces reason doubt:time lasting start:time room:stays fatal stage_ins lingers after_epilogs progress emptied payer:stays`,
	"tutti.wire.RunStatus": `piece nodes lead started:time lease:span outcome stopped:time released held_up:span exit_code ended:time output detail
		error script_ended:time port node_seconds partial script_unstarted all_cpus all_gpus portion told costs_try untold frozen:span out_of_memory slow_profile swaps
		silence unheard fence:time basis exited_with_zero zero_at_down:stays wish limit:stays waiting ready ready_at:time begun_at:time signals dismissed last_words host_job
		failed_in_doubt whole_pieces:stays cut_from undelivered lasted:stays cpus:stays if_alive:stays changes idle:stays files:stays`,
	"tutti.wire.Changes": `count latest first_nodes version awaits loss felt_until:time waits_again waited_from:time waited_until:time restarted`,
	"tutti.wire.End":     `outcome at:time ordered exit_code detail costs_try failed_in_doubt late`,
	"tutti.v1.Event":     `detail:stays at:time text start:stays ended:stays where:stays nodes:stays cpus:stays gpus:stays portions:stays node_seconds:stays`,
	"tutti.wire.Silence": `nodes since:time awaited`,

	// What users ask for. A JobSpec is never sent.
	"tutti.v1.JobSpec": `key:stays name:stays user:stays account:stays priority:stays limit:stays begin:stays fixed_start:stays pieces:stays
		runtime:stays exit_code:stays array:stays after:stays held:stays comment:stays no_requeue:stays for_parent:stays refusals:stays
		fresh_key:stays submitted_by:stays stage_dir:stays stage_home:stays grace:stays notify:stays notify_to:stays retry_on:stays retries:stays keep_waiting:stays urgent:stays preemptible:stays deadline:stays max_idle:stays reservation:barred book:barred`,
	"tutti.v1.Piece": `nodes cpus memory gpus gpu_type storage features exclusive slices tasks cpus_per_task max_nodes limit alternative name
		cluster:stays script:stays or:stays service:stays service_exit:stays needs:stays ready_limit:stays ready_after:stays world:stays on_node_loss
		prepare_limit account:barred partition:barred qos:barred exclude:barred`,
	"tutti.v1.Script": `text env dir output error input args patterns append umask warning ready
		limits:stays gid:stays login:stays file:stays guest:stays hetjob:barred prepare inputs stage_in:stays stage_out:stays`,
	"tutti.v1.Script.File": `name data executable`,
	"tutti.v1.Array":       `indices throttle whole`,
	"tutti.v1.Warning":     `signal before`,
	"tutti.v1.Signal":      `number target restart`,
}
