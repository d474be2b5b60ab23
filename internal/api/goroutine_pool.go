package api

import "time"

// goroutineLifetime is the age from which a goroutine of a pool takes no further task.
const goroutineLifetime = 2 * time.Second

// goroutinePool reuses goroutines, whose stacks have already grown. It never queues a task.
type goroutinePool struct{ handoffs chan func() }

func newGoroutinePool() *goroutinePool { return &goroutinePool{handoffs: make(chan func())} }

func (p *goroutinePool) runTask(task func()) {
	select {
	case p.handoffs <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *goroutinePool) runTasks(task func()) {
	for expired := time.After(goroutineLifetime); ; {
		task()
		select {
		case task = <-p.handoffs:
		case <-expired:
			return
		}
	}
}
