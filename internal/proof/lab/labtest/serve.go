package labtest

import (
	"bufio"
	"io"
	"strings"

	"qmesh/internal/proof/lab"
)

// Serve is Background for a command that prints a line once it is ready. It returns that line.
func (l *Lab) Serve(device string, args ...string) (line string, stop func()) {
	l.t.Helper()
	printed, stdout := io.Pipe()
	end := l.start(lab.Command{Device: device, Args: args, Stdout: stdout}, func() { _ = stdout.Close() })
	line, err := bufio.NewReader(printed).ReadString('\n')
	if err != nil {
		l.t.Fatalf("%v printed nothing: %s", args, end().Stderr)
	}
	go io.Copy(io.Discard, printed) //nolint:errcheck // it ends with the command
	return strings.TrimSpace(line), func() { end() }
}
