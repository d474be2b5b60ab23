// Package roadmap checks a map and compiles it for the program route.
//
// One check serves a publication (Compile) and a job that gets a map as text (Load). It reduces each feature to a
// road with a graph.Style, a closure, a barrier, a divider, or a doubt. A doubt is a feature whose effect on routes
// the check does not know. Compile refuses a layer while any doubt concerns a road, so a compiled layer has none,
// and no request on it is refused for what the map says.
//
// A property restricts nothing only if schema.go lists its key or an answer names it. The exception is a tag of the
// OpenStreetMap database, for which nobody can answer: it closes its road if it resembles a closure, and is
// otherwise repeated as a note of the route.
//
// The packages below this one are geo (positions), source (text formats) and graph (the compiled form), which are
// all linked into the program, and mapfile (the other formats) and round, which are not.
package roadmap
