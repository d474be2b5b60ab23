package shared

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

// A mesh from an earlier release lacks model.CatalogStartKey. Its leader, or the first lookup, lists the old logs, merges
// their latest versions into the catalog, and writes that key. A device that later brings old records repeats the merge.
// It has a mark under model.CatalogUnconvertedKey from before its admission until then, and lookups wait while it is a member.
const (
	// convertedValue is the value of model.CatalogStartKey in such a mesh.
	convertedValue = "converted"
	// partialLifetime is how long lookups share a conversion that blocked shards have left incomplete.
	partialLifetime         = 5 * time.Second
	conversionCheckInterval = time.Second
	maxConversionInterval   = 16 * time.Second
	// After the last known index of a log, so many must be in readable shards. Only a recovery leaves gaps.
	probedIndexCount, probedIndexCountAfterRecovery = 2, 5
)

// conversionState is what this process knows of the conversion.
type conversionState struct {
	group singleflight.Group
	// Only the function that group runs accesses partial and partialUntil.
	partial      *legacyListing
	partialUntil time.Time
	// checkedHistories is the set of the results of formatHistoryKey for which a lookup has finished a conversion.
	checkedHistories sync.Map
}

// legacyListing is the result of listLegacyNames.
type legacyListing struct {
	names        map[string]*legacyName
	failures     []model.ShardFailure
	hasRecovered bool
}

// checkName returns an error if a later version of name, or with "" of any known name, may be in a shard that has failed.
func (l *legacyListing) checkName(name string) error {
	if name == "" {
		var err error
		for known := range l.names {
			err = cmp.Or(err, l.checkName(known))
		}
		return err
	}
	known, probedCount := cmp.Or(l.names[name], &legacyName{}), probedIndexCount
	if l.hasRecovered {
		probedCount = probedIndexCountAfterRecovery
	}
	lastIndex := known.getLastIndex()
	for index := max(lastIndex, 1); index <= lastIndex+probedCount; index++ {
		shard := model.HashJobID(logPrefix + name + "/" + strconv.Itoa(index)).GetShard()
		if failed := slices.IndexFunc(l.failures, func(failure model.ShardFailure) bool { return failure.Shard == shard }); failed >= 0 {
			return event.ConvertFailures(l.failures[failed:])
		}
	}
	return nil
}

func isFromEarlierRelease(catalog model.Catalog) bool {
	versions := catalog.FindEntry(model.CatalogStartKey).ListVersions()
	return len(versions) == 0 || versions[0].Value == convertedValue
}

func hasRecovered(policy *model.Policy) bool {
	return policy.TrustedBefore > 0 || policy.AbandonedBefore > 0
}

// formatHistoryKey returns a text that changes whenever a device may have returned old records, or "" if none can have.
func formatHistoryKey(policy *model.Policy, catalog model.Catalog) string {
	marks := listMarks(catalog)
	if len(policy.Forks) == 0 && !hasRecovered(policy) && len(marks) == 0 {
		return ""
	}
	return fmt.Sprint(policy.AbandonedBefore, policy.GetVerificationEpoch(), len(policy.Forks), marks)
}

// listMarks returns the keys of the devices that have not yet converted the records of the history that they have left.
func listMarks(catalog model.Catalog) (keys []model.KeyFingerprint) {
	for _, version := range catalog.FindEntry(model.CatalogUnconvertedKey).ListVersions() {
		if version.Value != convertedValue {
			keys = append(keys, model.KeyFingerprint(version.ID))
		}
	}
	return keys
}

// checkMarks returns an error while a present member has a mark. It alone can read the records that the merge has superseded.
func (s *Service) checkMarks(ctx context.Context, catalog model.Catalog) error {
	marks := listMarks(catalog)
	if len(marks) == 0 {
		return nil
	}
	view, err := s.device.ReadView(ctx)
	if slices.ContainsFunc(view.Members, func(member *model.Member) bool {
		return !member.IsAbsent() && slices.Contains(marks, member.Device.GetKeyFingerprint())
	}) {
		return &event.UnavailableError{Answer: model.Answer{Cause: model.CauseMerging}}
	}
	return err
}

// removeMark replaces the mark of key, and what is left of the removed ones.
func (s *Service) removeMark(ctx context.Context, key model.KeyFingerprint) error {
	write := model.CatalogWrite{Key: model.CatalogUnconvertedKey, ID: HashTexts(rand.Text()), Value: convertedValue, IsConcurrent: true}
	for _, version := range s.device.GetCatalog().FindEntry(write.Key).ListVersions() {
		if version.ID == uint64(key) || version.Value == convertedValue {
			write.Parents = append(write.Parents, version.ID)
		}
	}
	_, err := s.UpdateCatalog(ctx, model.CatalogChange{Writes: []model.CatalogWrite{write}})
	return err
}

// completeTable returns the table of catalog, which a barrier has just returned, after any conversion that it needs.
// Each process also repeats it once after a fork or a recovery: a device may have stopped between bringing old records and RunConversions.
func (s *Service) completeTable(ctx context.Context, catalog model.Catalog) (Table, error) {
	table, isConverted := makeCompleteTable(catalog), catalog.FindEntry(model.CatalogStartKey) != nil
	if !isFromEarlierRelease(catalog) {
		return table, nil
	}
	if err := s.checkMarks(ctx, catalog); err != nil {
		return Table{}, err
	}
	historyKey := formatHistoryKey(new(s.device.GetView().Policy), catalog)
	if _, isChecked := s.conversion.checkedHistories.Load(historyKey); isConverted && (isChecked || historyKey == "") {
		return table, nil
	}
	var result singleflight.Result
	select {
	case <-ctx.Done():
		return Table{}, ctx.Err()
	case result = <-s.startConversion(ctx):
	}
	switch listing, _ := result.Val.(*legacyListing); {
	case result.Err == nil && !isConverted:
		table.checkConverted = listing.checkName
		fallthrough
	case result.Err == nil:
		s.conversion.checkedHistories.Store(historyKey, true)
	case !isConverted:
		return Table{}, result.Err
	}
	var err error
	table.Catalog, err = s.UpdateCatalog(ctx, model.CatalogChange{})
	return table, err
}

// startConversion outlasts the request of ctx, as the listing of a large mesh does.
func (s *Service) startConversion(ctx context.Context) <-chan singleflight.Result {
	state := &s.conversion
	return state.group.DoChan("", func() (any, error) {
		if time.Now().Before(state.partialUntil) {
			return state.partial, nil
		}
		listing, err := s.convertNames(context.WithoutCancel(ctx))
		if err == nil && len(listing.failures) > 0 {
			state.partial, state.partialUntil = listing, time.Now().Add(partialLifetime)
		}
		return listing, err
	})
}

// RunConversions converts the names of an earlier release if this device leads, and again if it brings old records, until ctx ends.
// No other device could tell that those have arrived. It returns at once in a mesh that has none, and on an attached device.
func (s *Service) RunConversions(ctx context.Context) {
	isDue, supersededCount := false, 0
	for interval := conversionCheckInterval; isFromEarlierRelease(s.device.GetCatalog()) && !s.device.GetStatus().IsAttached; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		status, catalog := s.device.GetStatus(), s.device.GetCatalog()
		isDue = isDue || status.HasDisputes || status.Superseded.Count != supersededCount
		supersededCount = status.Superseded.Count
		needsStart := status.IsLeader && catalog.FindEntry(model.CatalogStartKey) == nil
		key := status.Device.GetKeyFingerprint()
		hasMark := slices.Contains(listMarks(catalog), key)
		if !isDue && !needsStart && !hasMark || !status.HasMajority || !isFromEarlierRelease(catalog) {
			interval = conversionCheckInterval
			continue
		}
		listing, err := s.convertNames(ctx)
		isDue = isDue && (err != nil || len(listing.failures) > 0 || status.HasDisputes)
		interval = min(2*interval, maxConversionInterval)
		// A listing succeeds only after the merge, and reports the shards in which this device still has a name's records.
		if hasMark && (err != nil || listing.checkName("") != nil || s.removeMark(ctx, key) != nil) {
			interval = conversionCheckInterval // Every lookup waits for the next attempt.
		}
	}
}

// convertNames merges the latest old versions of every name that no failed shard can have a later one of.
func (s *Service) convertNames(ctx context.Context) (*legacyListing, error) {
	listing, err := s.listLegacyNames(ctx)
	if err != nil {
		return nil, err
	}
	catalog := s.device.GetCatalog()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(listing.names)), func(name string) bool { return listing.checkName(name) != nil })
	entries, err := MapConcurrently(names, func(name string) (*model.CatalogEntry, error) {
		return s.convertName(ctx, name, listing.names[name], catalog)
	})
	if entries = slices.DeleteFunc(entries, func(entry *model.CatalogEntry) bool { return entry == nil }); err == nil && len(entries) > 0 {
		_, err = s.UpdateCatalog(ctx, model.CatalogChange{Entries: entries})
	}
	if err == nil && len(listing.failures) == 0 && catalog.FindEntry(model.CatalogStartKey) == nil {
		write := model.CatalogWrite{Key: model.CatalogStartKey, ID: HashTexts(convertedValue), Value: convertedValue}
		_, err = s.UpdateCatalog(ctx, model.CatalogChange{Writes: []model.CatalogWrite{write}})
	}
	return listing, err
}

func (s *Service) listLegacyNames(ctx context.Context) (*legacyListing, error) {
	policy := s.device.GetView().Policy
	listing, hasFork := &legacyListing{names: map[string]*legacyName{}, hasRecovered: hasRecovered(&policy)}, len(policy.Forks) > 0
	var mutex sync.Mutex
	addJob := func(id string, arguments []string, origin model.Origin, isSuperseded bool) {
		name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(id, logPrefix), recordPrefix), "/")
		index, err := strconv.Atoi(path.Base(id))
		if err != nil || index < 1 || !namePattern.MatchString(name) {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		known, entry := cmp.Or(listing.names[name], &legacyName{entries: map[int]logEntry{}}), logEntry{index, arguments, origin}
		listing.names[name] = known
		switch {
		case strings.HasPrefix(id, logPrefix) && !isSuperseded:
			known.entries[index] = entry
		case entry.isLost():
		// After a recovery the generations order the versions. Images record no fork, and a superseded version is the only evidence of one.
		case hasFork || isSuperseded && !listing.hasRecovered:
			known.rivals = append(known.rivals, entry)
			fallthrough
		default:
			known.records = append(known.records, entry)
		}
	}
	for _, prefix := range []string{logPrefix, recordPrefix} {
		failures, err := s.jobs.VisitJobs(ctx, model.ListFilter{Prefix: prefix}, func(job *event.Job) {
			addJob(job.ID, job.Spec.Parameters.Decode().Arguments, job.Origin, false)
		})
		if err != nil {
			return nil, err
		}
		listing.failures = append(listing.failures, failures...)
	}
	for id, arguments := range s.device.GetStatus().Superseded.ReadArguments(logPrefix) {
		addJob(id, arguments, model.Origin{}, true)
	}
	return listing, nil
}

// convertName returns nil if catalog has the result already. Each version is a branch of its own, so that only its ID orders it.
// A result from more records thus replaces an earlier one, and competes with any publication since.
func (s *Service) convertName(ctx context.Context, name string, known *legacyName, catalog model.Catalog) (*model.CatalogEntry, error) {
	latest, replaced := known.resolveVersions()
	slices.SortFunc(latest, func(left, right legacyVersion) int { return cmp.Compare(left.computeID(), right.computeID()) })
	latest = slices.CompactFunc(latest, func(left, right legacyVersion) bool { return left.computeID() == right.computeID() })
	latest = latest[:min(len(latest), model.MaxConcurrentVersions)]
	entry := &model.CatalogEntry{Key: name}
	for _, version := range latest {
		entry.Versions = append(entry.Versions, model.CatalogVersion{ID: version.computeID(), Stamp: model.CatalogStamp{Branch: version.computeID()}})
	}
	for _, version := range replaced {
		if id := version.computeID(); !entry.HasWrite(id) && len(entry.ReplacedIDs) < model.MaxReplacedIDs {
			entry.ReplacedIDs = append(entry.ReplacedIDs, id)
		}
	}
	sourceHash := HashTexts(fmt.Sprint(entry.ListVersionIDs()))
	current, err := decodeVersions(catalog.FindEntry(name))
	if err != nil || !catalog.AcceptsEntry(entry) || slices.ContainsFunc(current, func(file File) bool { return file.sourceHash == sourceHash }) {
		return nil, err
	}
	for index, version := range latest {
		file := known.makeFile(name, version)
		if err := s.detectLegacyRole(ctx, &file); err != nil {
			return nil, err
		}
		file.sourceHash = sourceHash
		entry.Versions[index].Value = file.encodeValue()
	}
	return entry, nil
}

// mapNamePattern matches the names and file names that earlier releases took for maps.
var mapNamePattern = regexp.MustCompile(`(?i)road|flood|\.(osm|xml|(geo)?json)$`)

// detectLegacyRole gives file the role that publishing it would. A map that is unreadable now, or fails the
// check, gets RoleRoads: the web page then passes it to every route as before, which fails rather than omits it.
func (s *Service) detectLegacyRole(ctx context.Context, file *File) error {
	if file.Role != RoleData {
		return nil
	}
	content, err := s.ReadContent(ctx, file.Content)
	if unavailable, isUnavailable := errors.AsType[*event.UnavailableError](err); isUnavailable && unavailable.Answer.Cause == model.CauseShardBlocked ||
		errors.Is(err, client.CodeSharedMissing) || errors.Is(err, node.ErrOutputUnavailable) {
		if mapNamePattern.MatchString(file.Name) || mapNamePattern.MatchString(file.Origin.FileName) {
			file.Role = RoleRoads
		}
		return nil
	} else if err != nil {
		return err
	}
	file.Role, file.Content = detectPlainRole(content), model.MakeBlobRef(content)
	if file.Role != RoleData || !mapfile.IsMap(content) {
		return nil
	}
	switch layer, _ := mapfile.Compile(content, roadmap.Options{Label: file.Name}); {
	case layer == nil || layer.Role == roadmap.RoleRoads:
		file.Role = RoleRoads
	case len(layer.Content) == 0:
		file.Role = RoleClosures
	default:
		file.Role, file.Layer = RoleClosures, model.MakeBlobRef(layer.Content)
		return s.StoreContent(ctx, layer.Content, "")
	}
	return nil
}
