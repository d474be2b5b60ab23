package sheet

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"sync"

	"cepheid.example/ceres/internal/protocol/model"
)

// No index has every job, because one with its own ID writes no record. So a day's sum
// first lists the jobs of all days without their outputs, and chooses from those the days that it lists in full.

// inventory holds the jobs whose IDs name a day, by that day and by ID.
type inventory map[string]map[string]inventoryEntry

type inventoryEntry struct {
	inputDigest, outputDigest string // outputDigest is empty while the job is pending
	// isSent means that the job has the first entry of a sheet's log, and so is not imported.
	isSent bool
}

func (c *collector) loadInventory(ctx context.Context) error {
	var mutex sync.Mutex
	c.inventory = inventory{}
	isRecord := map[string]bool{}
	err := c.visitPages(ctx, model.ListFilter{Prefix: ProgramName + "/"}, func(_ context.Context, page model.ListPage) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, listed := range page.Jobs {
			if day := GetDay(listed.ID); listed.Spec.Program.Digest == recordDigest {
				isRecord[listed.ID] = true
			} else if isDay(day) {
				c.inventory.addJob(day, listed)
			}
		}
		return nil
	})
	for _, jobs := range c.inventory {
		for id, entry := range jobs {
			_, fingerprint := cutFingerprint(id)
			entry.isSent = entry.isSent && fingerprint != "" && isRecord[formatSheetLog(id)+"0"]
			jobs[id] = entry
		}
	}
	return err
}

func (i inventory) addJob(day string, listed model.ListedJob) {
	entry := inventoryEntry{inputDigest: hex.EncodeToString(listed.Spec.Input.Digest[:]), isSent: !slices.Contains(legacyPrograms, listed.Spec.Program.Digest.String())}
	if listed.Outcome != nil {
		entry.outputDigest = hex.EncodeToString(listed.Outcome.OutputRef.Digest[:])
	}
	if i[day] == nil {
		i[day] = map[string]inventoryEntry{}
	}
	i[day][listed.ID] = entry
}

// hashDay changes whenever a job is added under the prefix of day.
func (i inventory) hashDay(day string) string {
	return hashKey(slices.Sorted(maps.Keys(i[day]))...)
}
