package sheet

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSheetsThatHaveWaited(t *testing.T) {
	for name, lines := range map[string]string{
		"an equal delivery follows one that has left the day": `
			a: send A=500 add name=late.csv
			assign a day0
			send A=500 add name=late.csv -> invalid_request
			b: send A=500 add name=late.csv again -> undecided other_day
			send A=500 add name=today.csv -> undecided repeated other_day
			sum day1 -> 0 undecided
			confirm b
			send A=500 add name=late.csv again -> counted repeated
			sum day0 -> 500
			sum day1 -> 500`,
		"an equal delivery is queued after one has left the day": `
			a: send A=500 add queued=day1 again
			assign a day0
			send A=500 add queued=day1 again -> counted repeated
			send A=500 add queued=day1 after=-1h -> counted repeated
			send A=500 add queued=day1 after=1h -> undecided other_day`,
		"an equal delivery is queued under the date of an assigned one": `
			node day2
			b: send B=7 add queued=day1 doubt -> undecided unassigned
			assign b day2
			send B=7 add queued=day1 doubt
			c: send B=7 add queued=day1 doubt after=1h -> undecided unassigned
			send B=7 add queued=day1 doubt after=1h -> undecided unassigned
			withdraw c -> withdrawn
			send B=7 add queued=day1 day=day1 again after=2h -> withdrawn`,
		"a delivery names its day after an equal undated one was assigned": `
			node day2
			a: send A=7 add queued=day1 doubt -> undecided unassigned
			assign a day2
			send A=7 add queued=day1 day=day1 again after=1h
			sum day1 -> 7
			sum day2 -> 7`,
		"a correction follows its target that is saved without a day": `
			a: send A=100 queued=1970-01-01 -> undecided unassigned
			b: send B=80 queued=1970-01-01 after=1m other_sites replaces=tally/1970-01-01/stock.csv@dfb95f77a170
			send B=80 queued=1970-01-01 after=1m other_sites replaces=tally/1970-01-01/stock.csv@dfb95f77a170 -> counted repeated
			get a -> replaced
			assign tally/1970-01-01/stock.csv@dfb95f77a170 day1 -> replaced
			sum day1 -> 80`,
		"the queued ID withdraws an undated sheet": `
			send A=100 queued=1970-01-01 -> undecided unassigned
			withdraw tally/1970-01-01/stock.csv@dfb95f77a170 -> withdrawn`,
		"a correction of an undated sheet leaves an equal one of the clock's day": `
			a: send A=100
			node day2
			send A=100 queued=day1 doubt -> undecided unassigned
			send A=80 queued=day1 doubt after=1m replaces=a -> undecided unassigned
			get a`,
		"the queued ID finds a correction whose target is lost": `
			a: send A=100 queued=day1 name=recount.csv replaces=tally/2027-01-08/stock.csv@000000000000 -> undecided unassigned
			assign a day1
			get tally/2027-01-08/stock.csv@dfb95f77a170
			b: send A=100 queued=none name=recount.csv replaces=hilltop -> undecided unassigned
			withdraw hilltop@dfb95f77a170 -> withdrawn`,
		"the late copy of a correction of a job with its own ID is settled": `
			a: job tally/hilltop A=500
			assign a day1
			b: send A=490 replaces=a
			send A=480 replaces=b
			send A=490 replaces=a queued=none -> replaced repeated
			sum day1 -> 480`,
		"a saved sheet is not saved again when today is in doubt": `
			send A=500
			a: send A=48000 queued=day1 doubt -> undecided same_site
			b: send A=7 -> undecided same_site
			withdraw a -> withdrawn
			withdraw b -> withdrawn
			node day3
			send A=48000 queued=day1 doubt -> withdrawn repeated
			send A=7 queued=day1 saved=b -> withdrawn repeated
			sum day1 -> 500
			send A=500 queued=day1 after=1h -> undecided unassigned`,
		"a delayed correction restores no withdrawn sheet": `
			a: send A=500
			b: send A=48000 -> undecided same_site
			withdraw b -> withdrawn
			send A=48000 replaces=a delayed -> undecided repeated same_site
			get a
			c: send B=5
			send B=6 replaces=c delayed`,
		"an entry without a time restores no withdrawn sheet": `
			a: send A=500
			b: send A=48000 -> undecided same_site
			withdraw b -> withdrawn
			send A=48000 replaces=a queued=day1 untimed -> undecided repeated same_site
			sum day1 -> 500 undecided`,
		"the clock of another device does not make a delivery a repetition": `
			a: send A=500 add
			assign a day0
			device 1
			send A=500 add queued=day1 after=-1h -> undecided other_day`,
		"the queued ID names the copy of a delivery that has left the day": `
			a: send A=500 add name=late.csv
			assign a day0
			send A=500 add name=today.csv again queued=day1 after=1h -> undecided other_day
			b: send A=450 queued=day1 after=2h replaces=tally/2027-01-08/today.csv@8168b222399a -> undecided other_day
			confirm b
			sum day0 -> 500
			sum day1 -> 450`,
		"the queued ID is also that of the delivery that has left the day": `
			a: send A=500 add
			assign a day0
			b: send A=500 add again queued=day1 after=1h -> undecided other_day
			withdraw a -> invalid_request
			confirm a -> invalid_request
			assign a day2 -> invalid_request
			send A=450 replaces=a -> invalid_request
			c: send A=450 replaces=a queued=day1 after=2h -> undecided unassigned
			withdraw c -> withdrawn
			confirm b
			sum day0 -> 500
			send A=490 replaces=a -> invalid_request
			undo a -> invalid_request
			withdraw b -> withdrawn
			send A=490 replaces=a -> invalid_request
			undo a -> invalid_request
			device 1
			send A=490 replaces=a -> invalid_request
			device 0
			moved: get a+/moved
			send A=490 replaces=moved
			sum day0 -> 490`,
		"the queued ID is also that of an undated sheet that was assigned": `
			a: send A=100 add queued=1970-01-01 -> undecided unassigned
			assign a day1
			send A=100 add queued=1970-01-01 after=1h -> undecided unassigned
			withdraw tally/1970-01-01/stock.csv@dfb95f77a170 -> invalid_request
			send A=80 queued=1970-01-01 after=2h replaces=tally/1970-01-01/stock.csv@dfb95f77a170 -> undecided unassigned
			get a`,
		"the mesh has begun a later day before a sheet is queued": `
			epoch 5
			send A=7
			node day2
			epoch 6
			send A=5
			device 1
			send B=1 queued=day1 epoch=5
			send C=1 queued=day1 epoch=6 -> undecided unassigned
			send D=1 queued=day1 epoch=6 day=day1
			send E=1 queued=day1 epoch=6 after=24h
			send F=1 queued=day2 epoch=6 after=24h
			device 0
			send G=1 queued=day1 epoch=6`,
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

// The job of the ID has other bytes, so "pending" would promise the sender a run that never happens.
func TestRepairOfAPendingFileIsNotReportedAsSaved(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=100 gap -> rejected")
	s.mesh.SetJob(s.values["a"], tallyPrograms[len(tallyPrograms)-1], "other bytes", nil)
	s.runLines("send A=100 -> timeout")
}

func TestOutageOverMidnightKeepsTheDayOfQueuedSheets(t *testing.T) {
	for _, state := range []model.OutboxState{model.OutboxHasSheets, model.OutboxUnknown} {
		s := newScript(t)
		s.runLines("epoch 5\nsend A=7\nnode day2")
		s.mesh.OtherOutboxes = map[model.DeviceID]model.OutboxState{{1}: state}
		s.runLines(`
			send B=1 queued=day1 epoch=5
			device 1
			send C=1 queued=day1 epoch=5
			send D=1 queued=day1 epoch=6 -> undecided unassigned
			device 2
			send E=1 queued=day1 epoch=5 -> undecided unassigned`)
	}
}

func TestFirstConfirmationFollowsAnAnswerInAdvance(t *testing.T) {
	newScript(t).runLines(`
		send A=40 day=day0
		send A=100
		b: send A=40 name=annex.csv again -> undecided same_site
		confirm b
		sum day1 -> 140`)
}

func TestEqualDeliveryAfterAnAssignmentIsNotDropped(t *testing.T) {
	newScript(t).runLines(`
		send A=7 add name=morning.csv
		a: send A=500 add
		assign a day0
		send A=500 add -> invalid_request
		sum day1 -> 7
		b: send A=500 add again -> undecided other_day
		confirm b
		sum day1 -> 507
		sum day0 -> 500`)
}

// The queued copy has the ID of the sheet that has left the day.
func TestQueuedIDDoesNotReadAsTheAssignedSheet(t *testing.T) {
	newScript(t).runLines(`
		a: send A=500 add
		assign a day0
		b: send A=500 add again queued=day1 after=1h -> undecided other_day
		get a -> invalid_request
		confirm b
		get a
		c: send B=100 add queued=1970-01-01 -> undecided unassigned
		assign c day1
		d: send B=100 add queued=1970-01-01 after=1h -> undecided unassigned
		get tally/1970-01-01/stock.csv@` + computeFingerprint([]byte(formatSheet("B=100")))[:idFingerprintSize] + ` -> invalid_request
		withdraw d -> withdrawn
		get c`)
}

// The mesh's day has no epoch if 0.2.0 has begun it.
func TestLateClockIsNoticedOnADayOfEarlierRelease(t *testing.T) {
	s := newScript(t)
	s.runLines(`
		send A=7
		node day2
		send A=5
		epoch 6
		device 1
		b: send B=1000 add queued=day1 epoch=6 -> undecided unassigned
		send C=1 add queued=day2 epoch=6 after=24h`)
	s.runCommand("sites accept day1") // the first device has left
	s.runLines("sum day1 -> 7 undecided\nassign b day1\nget b")
}

func TestRefusedDeliveryRestoresItsAnnouncement(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=500 add\nassign a 2027-01-02")
	id := formatAnnouncementLog(s.values["a"], "2027-01-02") + "0"
	s.runLines("lose " + id + "\nsend A=500 add -> invalid_request\nsum 2027-01-02 -> 500")
}
