// Package blob stores programs, large inputs and large outputs as
// content-addressed files (Store) and copies them between devices over
// unreliable datagrams (Exchange). docs/payloads.md describes the disk layout,
// the wire format and the congestion control.
package blob
