// Package proxy carries the requests of an attached device to one member, its proxy, and moves them to another.
//
// Requests and responses are opaque here. Each request must be safe to repeat, at any member, because a call that
// loses its proxy starts again at the next. So no view lists an attached device, and the loss of a proxy loses nothing.
// Members make the same calls to pass a query to attached devices.
//
// Requester, Selector and Responder are deterministic, so the simulator runs them. Caller, Client and Server add the lock,
// the clock and the goroutines of a real process.
//
// # Frames
//
// A frame is its kind (1 byte), the ID of its call (8) and a body. The caller sends first, and the server only answers.
//
//	ping      → pong       the keepalive, and the probe of a search
//	request   → pending    at once, and later the response; or busy, if the member has too many calls
//	poll      → pending    or response, if that was lost; or unknown, and the device repeats the request
//	hold      → pending    the device has the response, and still fetches a blob that it names
//	release                ends the call; without it, the call expires
//
// # Moving
//
// A proxy that acknowledges neither a request nor then a ping, each within a round trip's timeout, starts a search, and
// the calls that it has not acknowledged move to the first other member that answers. All others move after silenceTimeout.
// An unanswered keepalive starts a search too, and so does a proxy that lacks a majority or disk space.
//
// A search pings the contacts a few at a time, the preferred ones first, and
// takes the first member that can serve, which among those is the one with the shortest round trip. If that is in
// another site, the device then looks for one in its own, also by discovery, and repeats that every referralInterval.
package proxy
