package model

// RefusalReason is the admission limit behind CauseOverloaded.
type RefusalReason uint8

// The values of RefusalReason.
const (
	RefusalNone RefusalReason = iota // the request is admitted
	RefusalMemoryLimit
	RefusalQueueWait
	RefusalDeadline
	RefusalFairShare
	RefusalSavePermits
	RefusalUploadBacklog
	RefusalConcurrencyLimit
	RefusalRateLimit
	RefusalJobInProgress
	RefusalReasonCount // the number of reasons
)

var refusalTexts = [RefusalReasonCount]struct{ name, description string }{
	RefusalNone:             {"none", "no limit applies"},
	RefusalMemoryLimit:      {"memory_limit", "it holds the maximum number or size of requests"},
	RefusalQueueWait:        {"queue_wait", "the queue for the workers is too long"},
	RefusalDeadline:         {"deadline", "the job would not commit within the request's wait"},
	RefusalFairShare:        {"fair_share", "its clients have had their share of the mesh's workers"},
	RefusalSavePermits:      {"save_permits", "the workers have as many saved jobs as they can commit in 60 s"},
	RefusalUploadBacklog:    {"upload_backlog", "too many inputs or outputs wait for its uplink"},
	RefusalConcurrencyLimit: {"concurrency_limit", "its round trips show congestion, so it limits its requests in progress"},
	RefusalRateLimit:        {"rate_limit", "the network is congested, so the mesh limits each device's request rate"},
	RefusalJobInProgress:    {"job_in_progress", "another device has the job, and has not finished running it or sending its output"},
}

// String returns the reason's name in error messages and metrics.
func (r RefusalReason) String() string { return refusalTexts[r].name }

// GetDescription returns a clause about the refusing device.
func (r RefusalReason) GetDescription() string { return refusalTexts[r].description }

// MakeRefusal returns the answer to a request that is not admitted.
func MakeRefusal(reason RefusalReason) Answer {
	return Answer{Cause: CauseOverloaded, RefusalReason: reason}
}
