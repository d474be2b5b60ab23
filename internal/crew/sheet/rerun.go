package sheet

import (
	"cmp"

	"cepheid.example/ceres/client"
)

// The rerun of a withdrawn sheet replaces nothing, and has an ID that a device cannot predict while it is cut off. Its
// sender may therefore know it by the ID of the withdrawn sheet, and a command with that ID must not succeed without it.

func formatRerunToken(rerunID string) string { return hashKey("rerun", rerunID) }

// linkRerun must precede the job of a rerun, so that no such command misses one that counts.
func (r *sending) linkRerun() {
	if r.rerunOf != nil && r.rerunOf.isWithdrawn && r.rerunOf.id != r.id {
		r.appendToSheet(r.rerunOf.id, record{Action: actionName, Token: formatRerunToken(r.id), Others: []string{r.id}})
	}
}

// listRerunIDs returns the sheets that linkRerun has linked to v.
func (v *version) listRerunIDs() (ids []string) {
	for _, entry := range v.entries {
		if id := cmp.Or(entry.Others...); entry.Action == actionName && entry.Token == formatRerunToken(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// findRerun returns the current version of a rerun of the withdrawn sheet v that is not withdrawn too, or nil.
func (r *Resolution) findRerun(v *version, visited map[*version]bool) *version {
	visited[v] = true
	for _, id := range v.listRerunIDs() {
		rerun := r.versions[id]
		if !v.isWithdrawn || rerun == nil || visited[rerun] {
			continue
		}
		if current := rerun.getCurrent(); !current.isWithdrawn {
			return current
		}
		if next := r.findRerun(rerun, visited); next != nil {
			return next
		}
	}
	return nil
}

// checkRerun refuses a command that names the sheet id and may mean its rerun, unless the command is about that rerun.
func (r *request) checkRerun(id string) {
	if r.err != nil {
		return
	}
	if rerun := r.findRerun(r.versions[id], map[*version]bool{}); rerun != nil && rerun.id != r.id {
		r.err = newError(client.CodeInvalidRequest, "sheet %q was withdrawn, and its file was sent again as %q; to change that sheet, name it", id, rerun.id)
	}
}

// isReplacedByRerun reports whether the sheet that counts instead of v has run the file of v again, so that a queued correction knows it by the ID of v.
func (r *Resolution) isReplacedByRerun(v *version) bool {
	member := v.head
	for range len(r.versions) {
		if member == nil || member == v {
			break
		}
		member = r.versions[member.sent.RerunOfID]
	}
	return member == v
}
