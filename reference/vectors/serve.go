package vectors

import (
	"encoding/json"
	"errors"
	"io"
)

// Serve is the executable spec's vector runner: it answers each case on input with one line on output.
func Serve(input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	for {
		var c Case
		if err := decoder.Decode(&c); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		answer := Object{"unsupported": true}
		if decoded, err := c.DecodeInput(); err == nil {
			answer = decoded.Run(new(Failures))
		}
		if err := encoder.Encode(answer); err != nil {
			return err
		}
	}
}
