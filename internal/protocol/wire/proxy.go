package wire

import "cepheid.example/ceres/internal/protocol/model"

// Between an attached device and its proxy travel no envelopes, but the frames of package proxy. These are their bodies.
var (
	ProxyPingFormat     = Format[ProxyPing]{"proxy ping", codeProxyPing}
	ProxyPongFormat     = Format[ProxyPong]{"proxy pong", codeProxyPong}
	ProxyRequestFormat  = Format[ProxyRequest]{"proxy request", codeProxyRequest}
	ProxyResponseFormat = Format[ProxyResponse]{"proxy response", codeProxyResponse}
	// AttachedPolicyFormat is the part of the policy that an attached device stores.
	AttachedPolicyFormat = Format[model.Policy]{"policy", codePolicy}
)

// ProxyPing asks a member whether it can serve as a proxy.
type ProxyPing struct {
	Site uint32 // as model.Member.Site
	// PolicyDigest is the latest ProxyPong.PolicyDigest that the device has applied.
	PolicyDigest      uint64
	RequestsReferrals bool
	// AnswersQueries asks the member to pass on the queries that include attached devices.
	AnswersQueries bool
	Worker         model.WorkerOffer
}

// ProxyPong describes a member and its mesh. Its size does not depend on the number of members.
type ProxyPong struct {
	IsMember, HasQuorum, HasMajority, HasDiskSpace bool
	// IsNear means that the member is in the device's site, and HasWorkers that some member runs jobs.
	IsNear, HasWorkers                  bool
	Epoch                               model.Epoch
	MemberCount, AbsentCount, FieldSize uint32
	// IsGuest means that the member gives the device only a guest's rights.
	IsGuest bool
	// Policy lacks the secret, and the lists that have an entry for each member. It is nil if the ping had PolicyDigest.
	PolicyDigest uint64
	Policy       *model.Policy
	// RenewalToken, which comes with Policy, keeps the device admitted after its invite has been replaced.
	RenewalToken string
	// Referrals are the addresses of members, the preferred ones first. The first NearCount are in the device's site.
	Referrals []string
	NearCount uint32
}

func codeProxyPing(c *coder, ping *ProxyPing) {
	codeUint(c, &ping.Site)
	codeRandomUint(c, &ping.PolicyDigest)
	codeFlags(c, &ping.RequestsReferrals, &ping.AnswersQueries)
	codeWorkerOffer(c, &ping.Worker)
}

func codeWorkerOffer(c *coder, offer *model.WorkerOffer) {
	codeSparseUints(c, &offer.Workers, &offer.Speed, &offer.Platform)
}

func codeProxyPong(c *coder, pong *ProxyPong) {
	codeFlags(c, &pong.IsMember, &pong.HasQuorum, &pong.HasMajority, &pong.HasDiskSpace, &pong.IsNear, &pong.HasWorkers, &pong.IsGuest)
	codeUint(c, &pong.Epoch)
	codeSparseUints(c, &pong.MemberCount, &pong.AbsentCount, &pong.FieldSize, &pong.NearCount)
	codeRandomUint(c, &pong.PolicyDigest)
	codeOptional(c, &pong.Policy, codePolicy)
	codeIf(c, pong.Policy != nil, &pong.RenewalToken, codeString)
	codeList(c, &pong.Referrals, codeString)
}

// ProxyOperation selects what a proxy does, and which fields of the request and the response are set.
type ProxyOperation uint8

// The operations. Each is safe to repeat, at any member.
const (
	ProxySubmit        ProxyOperation = iota // Job, Proofs, Worker and WaitMillis; Answer
	ProxyRead                                // Job.ID and WaitMillis; Answer
	ProxyDescribe                            // Job.ID; Description
	ProxyFetchOutput                         // Job.ID and Answer; the proxy then has the blob
	ProxyListPage                            // Filter and From; Page
	ProxyUpdateCatalog                       // Change and CatalogDigest; Cause, CatalogDigest and Catalog
	ProxyQueryMembers                        // Query; QueryResult
	ProxyReadView                            // View
	// ProxyQueryAttached comes from a member. Another member passes it to its attached devices, and such a device answers it.
	ProxyQueryAttached // Query; QueryResult
	// ProxyRun goes from a member to an attached device, and is never repeated.
	ProxyRun // Job; Run
	ProxyOperationCount
)

// ProxyRequest is a client's request, which the proxy makes as its own.
type ProxyRequest struct {
	Operation                             ProxyOperation
	BypassesLoadLimits, AllowsDiskReserve bool
	ReadsHint                             bool
	Job                                   model.Job
	// Worker, unless it is zero, asks for Job to run on the device itself, without a copy of its input.
	Worker model.WorkerOffer
	// Proofs shows that a guest has the inputs of Job that are blobs.
	Proofs     []model.Digest
	WaitMillis uint32
	Answer     model.Answer
	Filter     model.ListFilter
	From       model.JobKey
	Change     model.CatalogChange
	// CatalogDigest is that of the catalog that the device has.
	CatalogDigest model.Digest
	Query         model.Query
}

// ProxyView is the part of a view that commands show. A device requests it for one command, and keeps none.
type ProxyView struct {
	Epoch     model.Epoch
	GroupSize uint32
	Members   []*model.Member
	Missing   model.MissingDevices
	Policy    model.Policy
}

// AttachedRun is the result of a run on an attached device. The flags stand for a machine.UnconfirmedFailureError.
type AttachedRun struct {
	Outcome                     model.Outcome
	IsUnconfirmed, NeedsWitness bool
}

func codeAttachedRun(c *coder, run *AttachedRun) {
	codeOutcome(c, &run.Outcome)
	codeFlags(c, &run.IsUnconfirmed, &run.NeedsWitness)
}

// ProxyResponse has one of its pointers set, or none.
type ProxyResponse struct {
	// Failure, unless 0, is the kind of an error, as package node numbers them. FailureText is its message.
	Failure     uint8
	FailureText string
	// Blob holds the encoding of a response that is too large for a message.
	Blob        *model.BlobRef
	Answer      *model.Answer
	Description *model.JobDescription
	Page        *model.ListPage
	QueryResult *model.QueryResult
	View        *ProxyView
	Run         *AttachedRun
	// Cause is why there is no catalog. Catalog is also nil if the request had its digest.
	Cause   model.Cause
	Catalog *model.Catalog
}

func codeProxyRequest(c *coder, request *ProxyRequest) {
	codeUint(c, &request.Operation)
	c.require(request.Operation < ProxyOperationCount, "a known operation")
	codeFlags(c, &request.BypassesLoadLimits, &request.AllowsDiskReserve, &request.ReadsHint)
	codeUint(c, &request.WaitMillis)
	switch request.Operation {
	case ProxySubmit:
		codeJob(c, &request.Job)
		codeList(c, &request.Proofs, codeDigest)
		codeWorkerOffer(c, &request.Worker)
	case ProxyRun:
		codeJob(c, &request.Job)
	case ProxyRead, ProxyDescribe:
		codeString(c, &request.Job.ID)
	case ProxyFetchOutput:
		codeString(c, &request.Job.ID)
		codeAnswer(c, &request.Answer)
	case ProxyListPage:
		codeProxyFilter(c, &request.Filter)
		codeOptionalKey(c, &request.From)
	case ProxyUpdateCatalog:
		codeList(c, &request.Change.Writes, codeCatalogWrite)
		codeList(c, &request.Change.Entries, codeCatalogEntryPointer)
		codeDigest(c, &request.CatalogDigest)
	case ProxyQueryMembers, ProxyQueryAttached:
		codeString(c, &request.Query.Text)
		codeFlags(c, &request.Query.EndsAtMajority, &request.Query.IncludesAttached)
	case ProxyReadView, ProxyOperationCount:
	}
}

func codeProxyResponse(c *coder, response *ProxyResponse) {
	codeUint(c, &response.Failure)
	codeIf(c, response.Failure != 0, &response.FailureText, codeString)
	codeOptional(c, &response.Blob, codeBlobRef)
	codeOptional(c, &response.Answer, codeAnswer)
	codeOptional(c, &response.Description, codeJobDescription)
	codeOptional(c, &response.Page, codeListPage)
	codeOptional(c, &response.QueryResult, codeQueryResult)
	codeOptional(c, &response.View, codeProxyView)
	codeOptional(c, &response.Run, codeAttachedRun)
	codeAnswerCause(c, &response.Cause)
	codeOptional(c, &response.Catalog, CatalogFormat.code)
}

func codeDigest(c *coder, digest *model.Digest) { codeArray(c, digest[:]) }

func codeAnswerCause(c *coder, cause *model.Cause) {
	codeUint(c, cause)
	c.require(*cause < model.CauseCount, "a known cause")
}

func codeWholeOrigin(c *coder, origin *model.Origin) {
	codeDevice(c, &origin.Device)
	codeUint(c, &origin.UnixSeconds)
	codeString(c, &origin.DeviceName)
	codeString(c, &origin.FileName)
}

func codeAnswer(c *coder, answer *model.Answer) {
	codeUint(c, &answer.State)
	codeSpec(c, &answer.Spec)
	codeOptional(c, &answer.Receipt, codeReceipt)
	codeOptional(c, &answer.Outcome, codeOutcome)
	c.require((answer.Outcome != nil) == (answer.State == model.StateCommitted), "an outcome in exactly the committed answers")
	codeWholeOrigin(c, &answer.Origin)
	codeList(c, &answer.Holders, codePeer)
	codeShard(c, &answer.Shard)
	codeAnswerCause(c, &answer.Cause)
	codeUint(c, &answer.RefusalReason)
	c.require(answer.RefusalReason < model.RefusalReasonCount, "a known reason for a refusal")
	codeList(c, &answer.AwaitedDevices, codeDevice)
	codeOptional(c, &answer.Phases, codePhaseTimes)
}

func codeProxyFilter(c *coder, filter *model.ListFilter) {
	codeString(c, &filter.Prefix)
	codeFlags(c, &filter.IncludesOutputs, &filter.IsProbe)
	codeDevice(c, &filter.Worker)
	codeList(c, &filter.Programs, codeDigest)
	codeList(c, &filter.ExcludedPrefixes, codeString)
}

func codeListPage(c *coder, page *model.ListPage) {
	codeAnswerCause(c, &page.Cause)
	codeList(c, &page.Jobs, func(c *coder, job *model.ListedJob) {
		codeIDAndOrigin(c, &job.ID, &job.Origin, false, func() {})
		codeSpec(c, &job.Spec)
		codeOptional(c, &job.Outcome, codeOutcome)
	})
	codeList(c, &page.Failures, func(c *coder, failure *model.ShardFailure) {
		codeShard(c, &failure.Shard)
		codeAnswerCause(c, &failure.Cause)
		codeList(c, &failure.AwaitedDevices, codeDevice)
	})
	codeOptionalKey(c, &page.Next)
}

func codeJobDescription(c *coder, description *model.JobDescription) {
	codeUint(c, &description.Epoch)
	codeUint(c, &description.IntervalStart)
	codeList(c, &description.Devices, func(c *coder, device *model.DeviceReport) {
		codePeer(c, &device.Peer)
		codeBool(c, &device.IsInGroup)
		codeOptional(c, &device.Report, codeJobReport)
	})
}

func codeQueryResult(c *coder, result *model.QueryResult) {
	var agreeing, objecting []model.DeviceID
	for device, isObjecting := range result.Objections {
		if isObjecting {
			objecting = append(objecting, device)
		} else {
			agreeing = append(agreeing, device)
		}
	}
	codeList(c, &agreeing, codeDevice)
	codeList(c, &objecting, codeDevice)
	codeBool(c, &result.HasRefusedFork)
	if !c.isDecoding {
		return
	}
	result.Objections = map[model.DeviceID]bool{}
	for _, device := range agreeing {
		result.Objections[device] = false
	}
	for _, device := range objecting {
		result.Objections[device] = true
	}
}

func codeProxyView(c *coder, view *ProxyView) {
	codeUint(c, &view.Epoch)
	codeUint(c, &view.GroupSize)
	codeList(c, &view.Members, codeMemberPointer)
	codeMissingDevices(c, &view.Missing)
	codePolicy(c, &view.Policy)
}
