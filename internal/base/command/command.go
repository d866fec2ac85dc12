// Package command runs the system's own tools.
package command

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"time"

	"qmesh/internal/base/prompt"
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
	var output bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdout, cmd.Stderr = &output, &output
	err := cmd.Start()
	if err == nil {
		prompt.Disown(cmd.Process.Pid)
		err = cmd.Wait()
	}
	said := output.Bytes()
	if err != nil {
		return "", fmt.Errorf("%s: %w", bytes.TrimSpace(fmt.Appendf(nil, "%s %.200s", name, bytes.Join(bytes.Fields(said), []byte(" ")))), err)
	}
	return string(said), nil
}
