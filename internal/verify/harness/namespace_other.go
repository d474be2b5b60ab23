//go:build !linux

package harness

import "errors"

type namespace struct{}

func createNamespace() (*namespace, error) { return nil, errors.New("camps require Linux") }

func (*namespace) runInside(action func() error) error { return action() }

func (*namespace) getPath() string { return "" }
