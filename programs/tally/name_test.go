package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/verify/knownbug"
	"cepheid.example/ceres/programs/tally/count"
)

const valleySites = inputHeader + "North,x,130\nSouth,x,210\nEast,x,260\n"

func TestMiscalculatedTotalUnderUnknownLabelIsAskedAbout(t *testing.T) {
	for _, input := range []string{
		valleySites + "Bonde zima,x,510\n",
		valleySites + "Bonde zima,x,340\n",
		valleySites + "Bonde zima,x,6000\n",
		valleySites + "Bonde zima,x,510\nNorth,y,3\nSouth,y,9\nWest,y,4\nBonde zima,y,14\n",
		inputHeader + "North,x,130\nSouth,x,210\nBonde zima,x,300\n",
		strings.Replace(valleySites, "North", "Bonde zima,x,510\nNorth", 1),
	} {
		expectQuestion(t, input, "name:bondezima")
	}
	expectOutput(t, valleySites+"Bonde zima,x,510\n", "East,x,260,\nNorth,x,130,\nSouth,x,210,\n", "--answers=name:bondezima=skip")
}

func TestLargestSiteNeedsNoAnswer(t *testing.T) {
	for _, input := range []string{
		inputHeader + "Hilltop,x,1250\n\nHilltop,y,40\nQuarry,x,300\nRiverside,x,75\n",
		valleySites + "Camp 7,x,510\n",
		valleySites + "Hilltop School,x,510\n",
		valleySites + "Hilltop,x,270\n",
		valleySites + "Hilltop,x,510\nQuarry,x,20\n",
		valleySites + "North,y,9\nSouth,y,9\nHilltop,x,510\nHilltop,y,4\n",
	} {
		if result := count.ReadSheet(strings.NewReader(input), supply.Options{}); !result.IsCounted() {
			t.Errorf("%q gives %q; expected no question", input, result.DescribeFailure())
		}
	}
}

// The same bytes are a correct sheet whose last site is of ordinary size, so only a list of sites can object.
func TestKnownBugTotalBelowOneOfItsPartsCounts(t *testing.T) {
	var violation error
	if count.ReadSheet(strings.NewReader(valleySites+"Bonde zima,x,60\n"), supply.Options{}).IsCounted() {
		violation = errors.New("the sheet counts; expected a question")
	}
	knownbug.Expect(t, violation)
}

// "mbovu" is "rotten".
func TestUnlistedWarningInAnItemNameIsAskedAbout(t *testing.T) {
	for item, key := range map[string]string{
		"Rice mbovu": "ricembovu", "mbovu RICE": "mbovurice", "Rice (mbovu)": "ricembovu", "Rice-mbovu 20": "ricembovu20",
		"Blanket mbovu": "blanketmbovu", "Oil mbovu 5 l": "oilmbovu5l", "Рис гнилой": "рисгнилой",
	} {
		expectQuestion(t, inputHeader+"A,"+item+",20\nB,Rice,0\nA,Blankets,5\nA,Oil 5 l,7\nA,РИС,9\n", "name:"+key)
	}
	const input = inputHeader + "A,Rice,130\nA,Rice mbovu,20\nA,Rice pishori,5\n"
	expectOutput(t, input, "A,Rice,130,\nA,Rice pishori,5,\n", "--answers=name:ricembovu=skip,name:ricepishori=count")
	expectOutput(t, input, "A,Rice,130,\nA,Rice pishori,5,\n", "--answers=name:ricembovu=skip,file:items=count")
}

func TestKindOfAnItemNeedsNoAnswer(t *testing.T) {
	const rows = "A,Rice,1,\nA,Rice 25 kg,2,\nA,Rice flour,3,\nA,Rice mbovu,0,\nA,Water,4,\nA,Water purification tablets,5,\n"
	expectOutput(t, outputHeader+rows, rows)
}

// BenchmarkSiteQuestions reports how often the last or first of some sites without a listed word is asked about,
// and how often a total that lacks one site, has one twice or has a wrong digit is not.
func BenchmarkSiteQuestions(b *testing.B) {
	for _, siteCount := range []int{2, 3, 4, 6, 12} {
		for _, itemCount := range []int{1, 5} {
			b.Run(fmt.Sprintf("sites=%d/items=%d", siteCount, itemCount), func(b *testing.B) {
				random, askedCount, missedCount := rand.New(rand.NewPCG(1, 2)), 0, 0
				for b.Loop() {
					rows, totalRows := generateSiteRows(random, siteCount, itemCount)
					if !count.ReadSheet(strings.NewReader(rows), supply.Options{}).IsCounted() {
						askedCount++
					}
					if count.ReadSheet(strings.NewReader(rows+totalRows), supply.Options{}).IsCounted() {
						missedCount++
					}
				}
				b.ReportMetric(100*float64(askedCount)/float64(b.N), "%asked")
				b.ReportMetric(100*float64(missedCount)/float64(b.N), "%missed")
			})
		}
	}
}

// generateSiteRows draws log-normal sizes of the sites, and varies each quantity around its site's size.
func generateSiteRows(random *rand.Rand, siteCount, itemCount int) (rows, totalRows string) {
	rows = inputHeader
	totals, slips, slipIndex, slipKind := make([]int, itemCount), make([]int, itemCount), random.IntN(siteCount), random.IntN(3)
	for site := range siteCount {
		size := 300 * math.Exp(0.7*random.NormFloat64())
		for item := range itemCount {
			quantity := 1 + int(size*math.Exp(0.5*random.NormFloat64()))
			rows, totals[item] = rows+fmt.Sprintf("%cbale,item %d,%d\n", 'A'+site, item, quantity), totals[item]+quantity
			if site == slipIndex {
				slips[item] = []int{-quantity, quantity, 100 - 200*random.IntN(2)}[slipKind]
			}
		}
	}
	for item, total := range totals {
		totalRows += fmt.Sprintf("Bonde zima,item %d,%d\n", item, max(1, total+slips[item]))
	}
	return rows, totalRows
}
