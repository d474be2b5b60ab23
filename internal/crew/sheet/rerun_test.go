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
