package cli

import (
	"context"
	"errors"
)

type chaosCommand struct{}

func (c *chaosCommand) Run(ctx context.Context, console *Console) error {
	return errors.ErrUnsupported
}
