package resolver

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"cepheid.example/ceres/client"
)

// A job whose submitter has chosen its ID carries no event. Its ID names its day, and the job that it replaces.

// ownIDOrder makes such a job the one that is asked about beside a sent sheet.
const ownIDOrder = math.MaxInt64

// misspeltRevisionPattern matches the end of an ID that was probably meant as a revision.
var misspeltRevisionPattern = regexp.MustCompile(`(?i)/\s*revis[a-z]*[ _.-]*\d+\s*$`)

func (r *Resolution) addOwnIDFiles() {
	chains := map[string][]*file{}
	for id, result := range r.records.results {
		if r.files[id] == nil {
			r.files[id] = &file{Result: result, hasOwnID: true, sent: &Event{ID: id, Action: ActionSend, Day: GetDay(id), Order: ownIDOrder}}
		}
	}
	for id, f := range r.files {
		originalID, _ := SplitRevisions(id)
		chains[originalID] = append(chains[originalID], f)
	}
	for originalID, chain := range chains {
		slices.SortFunc(chain, func(left, right *file) int {
			return cmp.Or(slices.Compare(listRevisionNumbers(left), listRevisionNumbers(right)), cmp.Compare(left.ID, right.ID))
		})
		for index, f := range chain {
			if !f.hasOwnID {
				continue
			}
			f.idQuestion = checkRevision(originalID, chain[:index], f)
			if index > 0 {
				f.sent.Sheet, f.sent.IsWhole, f.sent.IsRevision = chain[index-1].ID, true, true
			}
		}
	}
}

func listRevisionNumbers(f *file) []uint64 {
	_, numbers := SplitRevisions(f.ID)
	return numbers
}

// checkRevision returns why f may not be meant to replace the earlier files of its chain, or "".
func checkRevision(originalID string, earlier []*file, f *file) string {
	switch {
	case len(earlier) == 0 && f.ID != originalID:
		return "it corrects " + originalID + ", which does not exist"
	case len(earlier) == 0 && misspeltRevisionPattern.MatchString(f.ID):
		return "its ID looks like a correction, but does not end in " + RevisionSeparator + "N"
	case len(earlier) == 0:
		return ""
	}
	previous := earlier[len(earlier)-1]
	if before, own := listRevisionNumbers(previous), listRevisionNumbers(f); len(before) > len(own) || slices.Equal(before, own) {
		return "it and " + previous.ID + " are two corrections of one sheet"
	}
	for _, baseline := range slices.Backward(earlier) {
		if baseline.State != client.SheetCounted {
			continue
		}
		if f.State == client.SheetCounted && !slices.Equal(f.Sites, baseline.Sites) {
			return "it covers other sites than " + baseline.ID + ", which it replaces"
		}
		break
	}
	return ""
}
