package cli

import (
	"context"
	"errors"
)

type clusterCommand struct{}

func (c *clusterCommand) Run(ctx context.Context, console *Console) error {
	return errors.ErrUnsupported
}
