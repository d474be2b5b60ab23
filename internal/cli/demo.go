package cli

import (
	"context"
	"errors"
)

type demoCommand struct{}

func (c *demoCommand) Run(ctx context.Context, console *Console) error {
	return errors.ErrUnsupported
}
