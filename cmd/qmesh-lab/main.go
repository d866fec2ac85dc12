// Qmesh-lab runs real qmesh daemons through faults, and checks what they did
// against the promises. See docs/reference/lab.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"qmesh/internal/proof/lab"
)

func main() {
	profile()
	lab.Main()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "qmesh-lab:", err)
		os.Exit(1)
	}
}
