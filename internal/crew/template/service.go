package template

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/count"
)

const (
	// MaxArgumentsSize bounds the arguments of [Service.Prepare], so that a sheet's job has room for other arguments.
	MaxArgumentsSize = 2560
	// maxCachedTemplateCount bounds the memory of the listings that a service keeps.
	maxCachedTemplateCount = 256
	// maxConcurrentReadings bounds their memory, which is about that of a job each.
	maxConcurrentReadings = 4
)

// Service is safe for concurrent use.
type Service struct {
	store        *event.Store
	readingSlots chan struct{}

	mutex    sync.Mutex
	listings map[string]*listing // by template
}

// listing is the events of one template. It is not modified once it is in Service.listings.
type listing struct {
	Answers
	// nextHintIndex is the first that had no event.
	nextHintIndex int
	// unhintedIDs are the answer events that no hint names.
	unhintedIDs []string
}

// NewService returns a service that stores answers through device.
func NewService(device event.Device) *Service {
	return &Service{
		store: event.NewStore(device), listings: map[string]*listing{},
		readingSlots: make(chan struct{}, min(maxConcurrentReadings, runtime.NumCPU())),
	}
}

// Sheet is a file for tally, and what its sender has said about it.
type Sheet struct {
	Content    []byte
	Day        string // YYYY-MM-DD, or empty
	IsDelivery bool
}

// computeFileDigest identifies the file in an answer about it.
func (s Sheet) computeFileDigest() string {
	digest := sha256.Sum256(s.Content)
	return hex.EncodeToString(digest[:12])
}

// readSheet runs the logic of tally outside the sandbox, so a panic becomes the sheet's error, as it would in a job.
func (s *Service) readSheet(sheet Sheet, answers map[string]string) (result *count.Result) {
	s.readingSlots <- struct{}{}
	defer func() {
		<-s.readingSlots
		if cause := recover(); cause != nil {
			result = &count.Result{Err: fmt.Errorf("the sheet cannot be read: %v", cause)}
		}
	}()
	options := supply.Options{Answers: answers, Day: sheet.Day, IsDelivery: sheet.IsDelivery}
	if options.Day == client.NoDay {
		options.Day = ""
	}
	return count.ReadSheet(bytes.NewReader(sheet.Content), options)
}

// Job is the arguments of a sheet's job, and the outcome that the node's own reading predicts. No total comes from that.
type Job struct {
	Arguments []string
	// Output is nil unless the sheet counts.
	Output []byte
	Stderr string
}

func predictJob(result *count.Result, arguments []string) Job {
	var output bytes.Buffer
	if !result.IsCounted() || result.WriteTotals(&output) != nil {
		return Job{Arguments: arguments}
	}
	return Job{arguments, output.Bytes(), result.Report.FormatStderr()}
}

// Prepare returns the job of sheet. A sheet that can need no answer causes no request to the mesh.
func (s *Service) Prepare(ctx context.Context, sheet Sheet) (Job, error) {
	result := s.readSheet(sheet, nil)
	if !result.MayUseAnswers || result.Template == "" {
		return predictJob(result, result.UsedOptions.FormatArguments()), nil
	}
	listed, err := s.getListing(ctx, result.Template)
	if err != nil {
		return Job{}, err
	}
	if answers := listed.getValues(result.Template, sheet.computeFileDigest()); len(answers) > 0 {
		result = s.readSheet(sheet, answers)
	}
	arguments, isWhole := formatArguments(result, sheet)
	if !isWhole || !result.IsCounted() && len(result.Questions)+len(result.RejectedRows) > 0 {
		digest := sha256.Sum256(sheet.Content)
		_, err = s.store.Append(ctx, inputPrefix+hex.EncodeToString(digest[:]), sheet.Content)
		return Job{Arguments: arguments}, err
	}
	return predictJob(result, arguments), nil
}

// formatArguments omits all answers if they exceed MaxArgumentsSize. The job then asks, and [Service.Ask] explains why.
func formatArguments(result *count.Result, sheet Sheet) (arguments []string, isWhole bool) {
	options := result.UsedOptions
	arguments = options.FormatArguments()
	if len(options.Answers) == 0 {
		return arguments, true
	}
	arguments = append(arguments, templateFlag+result.Template)
	for key := range options.Answers {
		if strings.HasPrefix(key, supply.FileKeyPrefix) {
			arguments = append(arguments, fileFlag+sheet.computeFileDigest())
			break
		}
	}
	if len(strings.Join(arguments, " ")) < MaxArgumentsSize {
		return arguments, true
	}
	options.Answers = nil
	return options.FormatArguments(), false
}

// LoadInput returns the file with this SHA-256 digest, and whether [Service.Prepare] has stored it.
func (s *Service) LoadInput(ctx context.Context, digest [sha256.Size]byte) (content []byte, isStored bool, err error) {
	stored, err := s.store.Read(ctx, inputPrefix+hex.EncodeToString(digest[:]))
	if stored == nil {
		return nil, false, err
	}
	return stored.Value, true, nil
}

// LoadAnswers returns the answers about all templates.
func (s *Service) LoadAnswers(ctx context.Context) (*Answers, error) {
	events, err := s.store.List(ctx, Prefix)
	answers := &Answers{}
	for _, listed := range events {
		answers.AddEvent(listed.ID, listed.Value)
	}
	return answers, err
}

// LoadAnswersOf returns the answers about the templates that the arguments of some jobs name. It takes one read for
// each template, and a listing only after a new hint.
func (s *Service) LoadAnswersOf(ctx context.Context, argumentLists [][]string) (*Answers, error) {
	answers := &Answers{byTemplate: map[string]map[scopedKey]*keyHistory{}}
	for _, arguments := range argumentLists {
		template := findFlag(arguments, templateFlag)
		if _, isLoaded := answers.byTemplate[template]; isLoaded || template == "" {
			continue
		}
		listed, err := s.getListing(ctx, template)
		if err != nil {
			return nil, err
		}
		answers.byTemplate[template] = listed.byTemplate[template]
	}
	return answers, nil
}

func formatHintID(template string, index int) string {
	return Prefix + template + hintInfix + strconv.Itoa(index)
}

// getListing returns the last listing of template, unless a hint has followed it.
func (s *Service) getListing(ctx context.Context, template string) (*listing, error) {
	s.mutex.Lock()
	listed := s.listings[template]
	s.mutex.Unlock()
	if listed == nil {
		listed = &listing{}
	}
	hint, err := s.store.Read(ctx, formatHintID(template, listed.nextHintIndex))
	if hint == nil {
		return listed, err
	}
	return s.listTemplate(ctx, template)
}

// listTemplate lists the events of template, and keeps the result.
func (s *Service) listTemplate(ctx context.Context, template string) (*listing, error) {
	events, err := s.store.List(ctx, Prefix+template+"/")
	if err != nil {
		return nil, err
	}
	listed, hints, isHinted := &listing{}, map[string]string{}, map[string]bool{}
	for _, found := range events {
		if strings.Contains(found.ID, hintInfix) {
			hints[found.ID], isHinted[string(found.Value)] = string(found.Value), true
		} else {
			listed.AddEvent(found.ID, found.Value)
			listed.unhintedIDs = append(listed.unhintedIDs, found.ID)
		}
	}
	// A listing is no snapshot, so it can have a hint and lack its event.
	for slices.Contains(listed.unhintedIDs, hints[formatHintID(template, listed.nextHintIndex)]) {
		listed.nextHintIndex++
	}
	listed.unhintedIDs = slices.DeleteFunc(listed.unhintedIDs, func(id string) bool { return isHinted[id] })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.listings) >= maxCachedTemplateCount {
		clear(s.listings)
	}
	s.listings[template] = listed
	return listed, nil
}

// addHints makes every node list the template again before it next uses it.
func (s *Service) addHints(ctx context.Context, template string, listed *listing) error {
	index := listed.nextHintIndex
	for _, id := range listed.unhintedIDs {
		for isOwn := false; !isOwn; index++ {
			var err error
			if isOwn, err = s.store.Append(ctx, formatHintID(template, index), []byte(id)); err != nil {
				return err
			}
		}
	}
	return nil
}
