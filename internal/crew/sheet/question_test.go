package sheet

import "testing"

func TestSumAsksAboutAnUnlistedReplacement(t *testing.T) {
	const setup = "old: job tally/day-3/a.csv A=48000\nassign old day1\nnew: send A=480 -> undecided same_site\nreplace new old\n"
	for name, lines := range map[string]string{
		"prefix":                 setup + "sum tally/day-3/ -> 0 undecided\nsum day1 -> 480",
		"withdrawn replacement":  setup + "withdraw new -> withdrawn\nsum tally/day-3/ -> 48000",
		"replacement in a chain": setup + "withdraw new -> withdrawn\nsend A=490 replaces=new -> undecided withdrawn_version\nsum tally/day-3/ -> 0 undecided",
		"day": `first: send A=47000 day=day0
			old: send A=48000 replaces=first
			assign first day1 -> replaced
			new: send A=480 -> undecided same_site
			replace new old
			undo first -> undecided unassigned
			sum day0 -> 0 undecided undecided`,
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

func TestLegacyQuestionClosesOnlyWithItsAnswer(t *testing.T) {
	const setup = `a: legacy tally/2027-01-08/a.csv A=100,A:Oil=5,A:Salt=2
		b: legacy tally/2027-01-08/b.csv A=110,A:Oil=5,A:Salt=2
		sum day1 -> 100 undecided
		`
	for name, lines := range map[string]string{
		"correction":         "c: send A=120,A:Oil=5,A:Salt=2 replaces=b -> undecided same_site\nsum day1 -> 100 undecided\nconfirm c a\nsum day1 -> 220\nsend A=130,A:Oil=5,A:Salt=2 replaces=c\nsum day1 -> 230",
		"same file":          "c: send A=110,A:Oil=5,A:Salt=2 replaces=b -> undecided same_site\nsum day1 -> 100 undecided\nreplace c a\nsum day1 -> 110",
		"revision":           "c: job b+/revision-1 A=120,A:Oil=5,A:Salt=2\nsum day1 -> 100 undecided\nconfirm c\nsum day1 -> 220",
		"other confirmation": "c: send B=7\nconfirm b c -> undecided same_site\nsum day1 -> 107 undecided",
		"other replacement":  "c: send B=7\nreplace b c -> undecided same_site\nsum day1 -> 100 undecided",
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(setup + lines) })
	}
}

func TestConfirmationAfterAnotherAnswerLeavesTheNextQuestion(t *testing.T) {
	newScript(t).runLines(`send A=500 day=day0
		a: send A=480
		b: send A=500 -> undecided other_day
		send A=500 again -> undecided repeated same_site
		confirm b -> undecided same_site
		sum day1 -> 480 undecided
		confirm b a
		sum day1 -> 980`)
}

func TestSheetCannotAddToOneThatItHasReplaced(t *testing.T) {
	newScript(t).runLines(`a: send A=500
		b: send A=30 -> undecided same_site
		replace b a
		confirm b a -> invalid_request
		sum day1 -> 30
		undo b -> undecided same_site
		confirm b a
		sum day1 -> 530`)
}

func TestCopyOfAWithdrawnCorrectionNamesAnEarlierVersion(t *testing.T) {
	const setup = "a: send A=500\nc: send A=490 replaces=a\nb: send A=48000 replaces=c\nwithdraw b -> withdrawn\n"
	for _, line := range []string{"send A=48000 replaces=a -> invalid_request", "send A=48000 replaces=a queued=day1 -> withdrawn repeated"} {
		newScript(t).runLines(setup + line + "\nsum day1 -> 490\nundo b\nsum day1 -> 48000")
	}
}

func TestReplacementOfACopyAnswersForItsOriginal(t *testing.T) {
	const setup = "a: send A=500\ncopy: job tally/2027-01-08/copy.csv A=500\nsum day1 -> 500\n"
	for name, lines := range map[string]string{
		"other sites":       setup + "b: send B=500 replaces=copy other_sites\nsum day1 -> 500\nget a -> replaced\nundo b -> undecided other_sites",
		"same site":         setup + "send A=480 replaces=copy\nsum day1 -> 480",
		"dropped totals":    setup + "b: send B=400 replaces=copy -> undecided other_sites\nsum day1 -> 500 undecided\nreplace b a\nsum day1 -> 400",
		"replace":           setup + "b: send B=400\nreplace b copy -> undecided other_sites\nconfirm b a\nsum day1 -> 900",
		"revision":          setup + "b: job copy+/revision-1 B=400\nget b -> undecided same_site\nreplace b a\nsum day1 -> 400",
		"original is later": "copy: job tally/2027-01-08/copy.csv A=500\nsend B=400 replaces=copy other_sites\nsend A=500\nsum day1 -> 500 undecided",
		"two jobs":          "job tally/2027-01-08/a.csv A=500\ncopy: job tally/2027-01-08/copy.csv A=500\nsend B=400 replaces=copy other_sites\nsum day1 -> 400",
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

func TestCorrectionWithAnotherCountedSheetChangesNothing(t *testing.T) {
	newScript(t).runLines(`a: send A=500 add
		b: send B=3000
		send B=3000 replaces=a -> invalid_request
		sum day1 -> 3500
		undo b -> not_found
		send B=3000 replaces=a other_sites -> counted repeated
		sum day1 -> 3000`)
}

func TestRequestFindsTheRevisionOfASentSheet(t *testing.T) {
	newScript(t).runLines(`a: send A=500
		b: job a+/revision-1 A=480
		get a -> replaced
		sum day1 -> 480
		withdraw a -> invalid_request
		assign a day0 -> replaced
		sum day0 -> 480
		withdraw b -> withdrawn
		get a
		sum day0 -> 500`)
}

func TestAssigningAWithdrawnSheetChangesNoSum(t *testing.T) {
	for name, lines := range map[string]string{
		"copy in the new day": "a: send A=500 day=day0\nwithdraw a -> withdrawn\njob tally/2027-01-08/copy.csv A=500\nsum day1 -> 500\nassign a day1 -> withdrawn\nsum day1 -> 500\nundo a -> withdrawn\nsum day1 -> 500",
		"copy in the old day": "a: send A=500\njob tally/2027-01-08/copy.csv A=500\nwithdraw a -> withdrawn\nsum day1 -> 0\nassign a day0 -> withdrawn\nsum day1 -> 0",
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

// Each sum also checks that Get returns its states.
func TestRequestReadsTheRevisionsOfOtherSheets(t *testing.T) {
	for name, lines := range map[string]string{
		"target": `a: send A=1 add
			send A=3 replaces=a
			job a+/revision-1 B=1
			sum day1 -> 0 undecided undecided`,
		"neighbor": `a: send A=1
			send A=3 add -> undecided same_site
			job a+/revision-1 B=1
			sum day1 -> 3 undecided`,
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}
