// Package machine is the runtime of the protocol's deterministic state machines: the interfaces
// through which they reach the world, their timers, their timing, and the fence that holds their
// output until the disk has caught up.
//
// # Normal path
//
// A driver (the real node or the simulator) calls the state machines from one goroutine. One such
// call is a step. They write to Storage, send through Env and start timers. Env.RunPending then
// delivers the device's messages to itself and fires the timers that are due.
//
// # States
//
// Output leaves at once while no fence is pending. Each Env.Fence queues later output until its
// own sync has finished.
//
// # Invariants
//
//   - The driver runs every callback as a step of its own, never inside the Host method that registered it.
//   - Held output leaves in order, and a held message only under the incarnation that sent it.
//   - Timers with equal deadlines fire in the order in which they were started.
//   - Each shared field of Env has one package that writes it.
package machine
