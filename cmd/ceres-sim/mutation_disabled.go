//go:build !mutation

package main

// mutationCommands is empty without the build tag "mutation".
type mutationCommands struct{}
