package sheet

import "testing"

func TestCommandsWithTheWithdrawnIDDoNotMissItsRepair(t *testing.T) {
	for _, flags := range []string{"queued=day1", "queued=day1 name=other.csv", "replaces=first"} {
		t.Run(flags, func(t *testing.T) {
			newScript(t).runLines(`first: send A=1 add name=first.csv
				rejected: send A=500 add gap ` + flags + ` -> rejected
				withdraw rejected -> withdrawn
				repair: send A=500 add ` + flags + `
				other: send A=7 add name=third.csv
				reason rejected repair -> it was withdrawn, and its file was sent again as ID
				withdraw rejected -> invalid_request
				assign rejected day0 -> invalid_request
				replace other rejected -> invalid_request
				withdraw repair -> withdrawn
				withdraw rejected -> withdrawn
				sum day1 -> 8`)
		})
	}
}

// The outbox prints the ID of a for the correction that runs its file again.
func TestQueuedCorrectionFollowsARerun(t *testing.T) {
	newScript(t).runLines(`
		a: send A=100
		b: send A=300 replaces=a queued=day1 after=1m
		send A=100 replaces=b queued=day1 after=2m -> counted repeated
		send A=100 replaces=a queued=day1 after=3m crlf
		send A=300 replaces=a queued=day1 after=4m -> counted repeated
		send A=300 replaces=a queued=day1 after=4m -> counted repeated
		sum day1 -> 300`)
}
