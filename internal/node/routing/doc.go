// Package routing selects the path of each datagram: direct, or through other devices of the mesh.
package routing
