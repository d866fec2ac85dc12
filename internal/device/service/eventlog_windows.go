package service

import (
	"errors"
	"io"
	"regexp"
	"strings"

	"golang.org/x/sys/windows/registry"
	"golang.org/x/sys/windows/svc/eventlog"
)

// RegisterLog tells the Event Viewer to show the service's events as they were written.
// Uninstalling leaves that, so that earlier events stay readable.
func RegisterLog() error {
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, `SYSTEM\CurrentControlSet\Services\EventLog\Application\`+Name, registry.SET_VALUE)
	if err != nil {
		return err
	}
	return errors.Join(key.SetExpandStringValue("EventMessageFile", `%SystemRoot%\System32\EventCreate.exe`),
		key.SetDWordValue("TypesSupported", eventlog.Info|eventlog.Warning|eventlog.Error), key.Close())
}

type eventWriter struct{ log *eventlog.Log }

// OpenLog returns a writer that makes each line an event in Windows' Application log. It lasts as long as the process.
func OpenLog() (io.Writer, error) {
	log, err := eventlog.Open(Name)
	return eventWriter{log}, err
}

// The ids of events, by level.
const infoEvent, warningEvent, errorEvent = 1, 2, 3

// These match how the daemon's log begins a line, in text or JSON, and how a command does.
var (
	warningLine = regexp.MustCompile(`^(time=\S+ level=WARN|\{"time":"[^"]*","level":"WARN|WARNING:)`)
	errorLine   = regexp.MustCompile(`^(time=\S+ level=ERROR|\{"time":"[^"]*","level":"ERROR|qmesh:)`)
)

// Write implements io.Writer.
func (l eventWriter) Write(text []byte) (n int, err error) {
	for line := range strings.Lines(string(text)) {
		switch line = strings.TrimSpace(line); {
		case errorLine.MatchString(line):
			err = errors.Join(err, l.log.Error(errorEvent, line))
		case warningLine.MatchString(line):
			err = errors.Join(err, l.log.Warning(warningEvent, line))
		default:
			err = errors.Join(err, l.log.Info(infoEvent, line))
		}
	}
	return len(text), err
}
