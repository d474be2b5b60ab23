package sim

import (
	"sync"
	"sync/atomic"
)

// Search runs options with seedCount consecutive seeds from options.Seed on
// workerCount goroutines. It calls visit for one result at a time and starts no
// further seed once visit returns false. Seeds start in ascending order, so
// every seed below a visited one is visited too.
func Search(options Options, seedCount uint64, workerCount int, visit func(seed uint64, result *Result) bool) error {
	scenario, err := findScenario(options)
	if err != nil {
		return err
	}
	var (
		startedCount atomic.Uint64
		isStopped    atomic.Bool
		visitMutex   sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for !isStopped.Load() {
				offset := startedCount.Add(1) - 1
				if offset >= seedCount {
					return
				}
				seeded := options
				seeded.Seed += offset
				result := scenario.simulate(seeded)
				visitMutex.Lock()
				if !visit(seeded.Seed, result) {
					isStopped.Store(true)
				}
				visitMutex.Unlock()
			}
		})
	}
	workers.Wait()
	return nil
}
