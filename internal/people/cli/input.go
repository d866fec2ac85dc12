package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
)

const (
	maxText   = 64 << 20 // a list of 100,000 requests fits
	maxAnswer = 4 << 10
)

// readFile reads a file, or standard input for "-", of at most limit bytes.
func (a *app) readFile(name string, limit int64) ([]byte, error) {
	r := a.Stdin
	if name != "-" {
		f, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		r = f
	}
	data, err := io.ReadAll(io.LimitReader(r, limit+1))
	if err == nil && int64(len(data)) > limit {
		err = fmt.Errorf("%s: %w: more than %d MiB", name, wire.ErrOversized, limit>>20)
	}
	return data, err
}

// readText is readFile for a file that a person may have saved from an editor.
func (a *app) readText(name string) (string, error) {
	data, err := a.readFile(name, maxText)
	if err != nil {
		return "", err
	}
	return paste.Decode(data)
}

// confirm returns nil if --yes was given or the user answers yes.
func (a *app) confirm(ctx context.Context, question string) error {
	if a.yes {
		return nil
	}
	answer, err := a.ask(ctx, question+" [y/N] ", a.readLine)
	switch answer = strings.ToLower(strings.TrimSpace(answer)); {
	case errors.Is(err, io.EOF):
		return withNext(errors.New("no answer, so nothing was signed"), "pass --yes to sign without being asked")
	case err != nil:
		return err
	case answer != "y" && answer != "yes":
		return withNext(errors.New("declined, so nothing was signed"), "run it again and answer y to sign")
	}
	return nil
}

// askSecret reads a line without echo. Off a terminal it reads the next line
// of standard input, and returns io.EOF if there is none.
func (a *app) askSecret(ctx context.Context, prompt string) (string, error) {
	fd, ok := terminal(a.Stdin)
	if !ok {
		return a.ask(ctx, prompt, a.readLine)
	}
	before, err := term.GetState(fd)
	if err != nil {
		return "", fmt.Errorf("reading the terminal's settings: %w", err)
	}
	defer func() { _ = term.Restore(fd, before) }() // an interrupt leaves echo off
	return a.ask(ctx, prompt, func() (string, error) {
		secret, err := term.ReadPassword(fd)
		a.notef("")
		return string(secret), err
	})
}

func (a *app) ask(ctx context.Context, prompt string, read func() (string, error)) (string, error) {
	type reply struct {
		text string
		err  error
	}
	_, _ = io.WriteString(a.Stderr, safe(prompt))
	replies := make(chan reply, 1)
	go func() {
		text, err := read()
		replies <- reply{text, err}
	}()
	select {
	case r := <-replies:
		if _, echoed := terminal(a.Stdin); !echoed {
			a.notef("")
		}
		return r.text, r.err
	case <-ctx.Done():
		a.notef("")
		return "", ctx.Err()
	}
}

// readLine reads no further than the line's end, which leaves the rest of
// standard input for the next question.
func (a *app) readLine() (string, error) {
	var line []byte
	for b := make([]byte, 1); len(line) < maxAnswer; line = append(line, b[0]) {
		_, err := io.ReadFull(a.Stdin, b)
		if err != nil && len(line) == 0 {
			return "", err
		}
		if err != nil || b[0] == '\n' {
			return strings.TrimSuffix(string(line), "\r"), nil
		}
	}
	return "", fmt.Errorf("%w: an answer of more than %d bytes", wire.ErrOversized, maxAnswer)
}
