package cli

import (
	"context"
	"errors"
)

type benchCommand struct{}

func (c *benchCommand) Run(ctx context.Context, console *Console) error {
	return errors.ErrUnsupported
}
