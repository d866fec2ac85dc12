//go:build !unix

package device

import (
	"errors"
	"os"
	"time"
)

// The signals that pause and resume a process. They are nil where there are none.
var PauseSignal, ResumeSignal os.Signal

func stopSelf() error { return errors.ErrUnsupported }

func processorTime() time.Duration { return 0 }
