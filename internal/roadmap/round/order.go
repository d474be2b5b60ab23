package round

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// perturbationCount is the number of local searches. More gained nothing on 50 stops (journal/rounds.md).
	perturbationCount = 300
	// minGain, in metres, keeps rounding from cycling the search.
	minGain = 0.01
)

// orderStops returns a short cycle through all indexes of distances, from 0. One-way streets make distances asymmetric.
// It is an iterated local search with a fixed seed, so equal input gives an equal order.
func orderStops(distances [][]float64) []int {
	best := make([]int, len(distances), len(distances)+1)
	for index := range best {
		best[index] = index
	}
	// Each stop is first followed by the nearest other one. On a one-way ring, no local move leaves a wrong order.
	for index := range best[1:] {
		last, rest := best[index], best[index+1:]
		nearest := slices.Index(rest, slices.MinFunc(rest, func(a, b int) int {
			return cmp.Compare(distances[last][a], distances[last][b])
		}))
		rest[0], rest[nearest] = rest[nearest], rest[0]
	}
	best = append(best, 0)
	improveTour(best, distances)
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := 0; iteration < perturbationCount && len(distances) > 3; iteration++ {
		// A double bridge reorders three parts, which no single move of improveTour undoes.
		cuts := random.Perm(len(distances))[:4]
		slices.Sort(cuts)
		a, b, c, d := cuts[0]+1, cuts[1]+1, cuts[2]+1, cuts[3]+1
		tour := slices.Concat(best[:a], best[c:d], best[b:c], best[a:b], best[d:])
		improveTour(tour, distances)
		if measureTour(tour, distances) <= measureTour(best, distances) {
			best = tour
		}
	}
	return best[:len(distances)]
}

func measureTour(tour []int, distances [][]float64) (length float64) {
	for index, next := range tour[1:] {
		length += distances[tour[index]][next]
	}
	return length
}

// improveTour reverses a part of tour, or exchanges two adjacent parts, until neither shortens it. Its ends stay.
func improveTour(tour []int, distances [][]float64) {
	getLeg := func(from, to int) float64 { return distances[tour[from]][tour[to]] }
	for isImproved := true; isImproved; {
		isImproved = false
		for first := 1; first < len(tour)-1; first++ {
			reversalCost := 0.0 // of the legs inside the part from first to last
			for last := first + 1; last < len(tour)-1; last++ {
				reversalCost += getLeg(last, last-1) - getLeg(last-1, last)
				oldLegs := getLeg(first-1, first) + getLeg(last, last+1)
				isChanged := getLeg(first-1, last)+getLeg(first, last+1)+reversalCost < oldLegs-minGain
				for middle := first + 1; middle <= last && !isChanged; middle++ {
					if isChanged = getLeg(first-1, middle)+getLeg(last, first)+getLeg(middle-1, last+1) < oldLegs+getLeg(middle-1,
						middle)-minGain; isChanged {
						slices.Reverse(tour[first:middle])
						slices.Reverse(tour[middle : last+1])
					}
				}
				if isChanged {
					slices.Reverse(tour[first : last+1])
					isImproved = true
					break
				}
			}
		}
	}
}
