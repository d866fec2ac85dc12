//go:build !linux

package failover

import (
	"context"
	"errors"
	"io"
)

// Run fails, since keepalived runs only on Linux.
func Run(context.Context, string, io.Writer) error {
	return errors.New("a gateway with a standby needs Linux, for keepalived")
}
