package device

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"sync"
)

// An exchange answers an rpc.Client. An rpc.Server finds its methods by reflection, so the linker would
// keep every unused method of the program, and a device here would be megabytes larger than a real one.
type exchange struct {
	in      *gob.Decoder
	running sync.WaitGroup

	mu  sync.Mutex
	out *gob.Encoder
}

// A method reads a call's argument, and starts to answer it.
type method func(*exchange, rpc.Request) error

func (d *Device) methods() map[string]method {
	return map[string]method{
		"Device.Start":    methodOf(d.Start),
		"Device.Set":      methodOf(d.Set),
		"Device.Flush":    methodOf(d.Flush),
		"Device.Hears":    methodOf(d.Hears),
		"Device.Suspend":  methodOf(d.Suspend),
		"Device.Transfer": methodOf(d.Transfer),
		"Device.Sample":   methodOf(d.Sample),
		"Device.Laps":     methodOf(d.Laps),
	}
}

func methodOf[Argument, Result any](call func(Argument, *Result) error) method {
	return func(x *exchange, request rpc.Request) error {
		var argument Argument
		if err := x.in.Decode(&argument); err != nil {
			return err
		}
		x.running.Go(func() {
			var result Result
			response := rpc.Response{ServiceMethod: request.ServiceMethod, Seq: request.Seq}
			if err := call(argument, &result); err != nil {
				response.Error = err.Error()
			}
			x.mu.Lock()
			defer x.mu.Unlock()
			_, _ = x.out.Encode(response), x.out.Encode(&result) // these fail only once the runner has gone
		})
		return nil
	}
}

// answer serves calls until they end, and waits for the last answers.
func (d *Device) answer(in io.Reader, out io.Writer) error {
	x, methods := &exchange{in: gob.NewDecoder(in), out: gob.NewEncoder(out)}, d.methods()
	defer x.running.Wait()
	for {
		var request rpc.Request
		if err := x.in.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		start, ok := methods[request.ServiceMethod]
		if !ok {
			return fmt.Errorf("there is no call %s", request.ServiceMethod)
		}
		if err := start(x, request); err != nil {
			return err
		}
	}
}
