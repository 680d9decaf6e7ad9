// Package endpoint holds what a scheduler's API and its clients agree on beyond
// the messages themselves.
package endpoint

// Headers of requests and responses.
const (
	// LeaderHeader, on an Unavailable answer, is the number of the replica to
	// try next. It is absent if no leader is known.
	LeaderHeader = "Tutti-Leader"
	// LeaderAddressHeader is that replica's host:port.
	LeaderAddressHeader = "Tutti-Leader-Address"
	// UnseenHeader, set to "yes" on such an answer, says that no scheduler saw any
	// part of the request, which therefore changed nothing.
	UnseenHeader = "Tutti-Unseen"
	// ForwardHeader, set to ForwardNo, has a follower name the leader instead of
	// relaying the request to it.
	ForwardHeader = "Tutti-Forward"
	ForwardNo     = "no"
	// RetryHeader marks a ResourceExhausted answer as shed load: nothing was
	// changed, and the same request may succeed later.
	RetryHeader = "Retry-After"
	// ClustersHeader, on every answer, is how many clusters the site has. A client
	// that knows of fewer finds the rest at DirectoryPath.
	ClustersHeader = "Tutti-Clusters"
	// RestoreHeader, on every answer of a site that has been restored, rises with each restore. If it is above
	// a client's, the clusters that the client knows of may differ from those at DirectoryPath.
	RestoreHeader = "Tutti-Restore"
	// PlacementHeader, on every answer of a scheduler that has gained or moved replicas, rises with each such change. If it is
	// above the client's, DirectoryPath has the new addresses.
	PlacementHeader = "Tutti-Placement"
	// SchedulerHeader, on a request, names the scheduler that it is meant for. Any other refuses it.
	SchedulerHeader = "Tutti-Scheduler"
	// RevokedHeader, on every answer once a replica has been revoked, changes with the list at RevokedReplicasPath.
	RevokedHeader = "Tutti-Revoked"
)

// PeerProtocol and the stored format make the ALPN name that tells a peer's connection from an API client's.
const PeerProtocol = "tutti-peer/"

// ReadyPath answers a GET with 200 once the replica that is asked has caught up
// since it started, and so counts toward a majority.
const ReadyPath = "/ready"

// HealthPath answers a GET with 200 while the replica that is asked can do its part,
// and MetricsPath with its figures for Prometheus.
const (
	HealthPath  = "/health"
	MetricsPath = "/metrics"
)

// DirectoryPath answers a GET with every scheduler's name and addresses, in JSON.
const DirectoryPath = "/directory"

// RevokedReplicasPath answers a GET with the revocations of replicas, in JSON.
const RevokedReplicasPath = "/revoked-replicas"

// Paths for admins. A POST to RevocationsPath exchanges lists of revocations, and a GET
// of BackupPath gives a leader's rows.
const (
	RevocationsPath = "/revocations"
	BackupPath      = "/backup"
	// BackedUpPath takes a POST once a whole backup has been written. It is new in format 8.
	BackedUpPath = "/backed-up"
	// SiteFilePath answers a GET with the site file that the replica started from. It is new in format 5.
	SiteFilePath = "/site-file"
	// SiteTimePath answers a GET with site time there, in nanoseconds since 1970. It is new in format 7.
	SiteTimePath = "/site-time"
	// HushParameter of that GET is how long the leader is to send other schedulers nothing, as "100ms".
	HushParameter = "hush"
	// OnlyTell is the query with which that POST gives nothing, and asks for no promise of a disk.
	OnlyTell = "only-tell"
)

// Limits on one request.
const (
	MaxRequestBytes = 16 << 20
	// MaxBatch is the most jobs in a SubmitBatch.
	MaxBatch = 10_000
	// MaxMessages is the most jobs, pieces and scripts, taken together.
	MaxMessages = 200_000
)

// MaxAnswerBytes bounds every answer, as binary. It has room for a listing of millions of jobs.
const MaxAnswerBytes = 512 << 20

// MaxListedIDs is the most ids that one List or Details call may name.
const MaxListedIDs = 1000

// MaxChangedIDs bounds the ids in a ChangeRequest.
const MaxChangedIDs = 1_000_000
