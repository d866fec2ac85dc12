// Package command runs the system's own tools.
package command

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"time"
)

const timeout = 10 * time.Second

// Run is Output for a tool that has nothing to say.
func Run(name string, args ...string) error {
	_, err := Output(name, args...)
	return err
}

// Output returns what a tool printed. It ends one that hangs, and an error quotes the start of its complaint.
func Output(name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	said, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w", bytes.TrimSpace(fmt.Appendf(nil, "%s %.200s", name, bytes.Join(bytes.Fields(said), []byte(" ")))), err)
	}
	return string(said), nil
}
