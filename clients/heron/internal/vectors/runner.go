// Package vectors is the vector runner (vectors.md).
package vectors

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxValueBytes bounds the expansion of a list of runs.
const maxValueBytes = 1 << 30

// object is a JSON object of the output.
type object = map[string]any

// number is a decimal string.
type number uint64

func (n *number) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	*n = number(value)
	return err
}

// hexBytes is 0x hex, or a list of repeated runs.
type hexBytes []byte

func (h *hexBytes) UnmarshalJSON(data []byte) (err error) {
	if data[0] == '"' {
		*h, err = types.ParseHex(string(data[1 : len(data)-1]))
		return err
	}
	var runs []struct {
		Hex    hexBytes
		Repeat number
	}
	if err := json.Unmarshal(data, &runs); err != nil {
		return err
	}
	*h = hexBytes{}
	for _, run := range runs {
		if run.Repeat > maxValueBytes || len(*h)+len(run.Hex)*int(run.Repeat) > maxValueBytes {
			return fmt.Errorf("the runs expand to more than %d bytes", maxValueBytes)
		}
		*h = append(*h, bytes.Repeat(run.Hex, int(run.Repeat))...)
	}
	return nil
}

// toFixed converts an input of a fixed size; a wrong size is an error of the vector.
func toFixed[Array [32]byte | [48]byte | [64]byte | [96]byte](data hexBytes, err *error) (array Array) {
	if len(data) != len(array) {
		*err = fmt.Errorf("a value has size=%d, expected %d", len(data), len(array))
		return array
	}
	return Array(data)
}

func formatNumber[Integer uint64 | int64](value Integer) string { return fmt.Sprint(value) }

// input has the fields of all kinds.
type input struct {
	readinessInput
	Type         string
	Bytes        hexBytes
	Config       hexBytes
	NowMs        number `json:"now_ms"`
	Slot         number
	Slots        []number
	Items        []input
	PublicKey    hexBytes   `json:"public_key"`
	PublicKeys   []hexBytes `json:"public_keys"`
	Message      hexBytes
	Signature    hexBytes
	GenesisRoot  hexBytes `json:"genesis_root"`
	Transfer     hexBytes
	Genesis      hexBytes
	Blocks       []hexBytes
	IncludeState bool `json:"include_state"`
	Credential   hexBytes
	Role         number
	Subject      hexBytes
	Handoffs     hexBytes
	Record       hexBytes
	Bundle       hexBytes
	Steps        []step
	NodeKey      hexBytes `json:"node_key"`
	NodeCount    number   `json:"node_count"`
	MemberCount  number   `json:"member_count"`
	Member       number
	LinkMembers  []number `json:"link_members"`
}

var errUnsupported = errors.New("unsupported")

var handlers = map[string]func(*input) (object, error){
	"ssz": runSSZ, "clock": runClock, "ed25519": runEd25519, "bls": runBLS, "transfer": runTransfer,
	"genesis": runGenesis, "proposers": runProposers, "transition": runTransition, "bundle": runBundle,
	"credential": reportResult(runCredential), "record": reportResult(runRecord), "fork_choice": runForkChoice,
	"collector": runCollector, "grid": runGrid, "readiness": runReadiness,
}

func formatResult(err error) string {
	if err == nil {
		return "ok"
	}
	return string(rule.GetCode(err))
}

func reportResult(run func(*input) error) func(*input) (object, error) {
	return func(in *input) (object, error) {
		err := run(in)
		if err != nil && rule.GetCode(err) == "" {
			return nil, err
		}
		return object{"result": formatResult(err)}, nil
	}
}

// RunCase returns the output for one line.
func RunCase(line []byte) (map[string]any, error) {
	var envelope struct {
		Kind  string
		Input json.RawMessage
	}
	if err := json.Unmarshal(line, &envelope); err != nil {
		return nil, err
	}
	output, err := object(nil), errUnsupported
	if handler := handlers[envelope.Kind]; handler != nil {
		var in input
		err = json.Unmarshal(envelope.Input, &in)
		if err == nil {
			output, err = handler(&in)
		}
	}
	switch {
	case errors.Is(err, errUnsupported):
		return object{"unsupported": true}, nil
	case rule.GetCode(err) != "":
		return object{"error": rule.GetCode(err)}, nil
	}
	return output, err
}

// Run answers each line of reader with one line on writer.
func Run(reader io.Reader, writer io.Writer) error {
	lines, encoder := bufio.NewScanner(reader), json.NewEncoder(writer)
	lines.Buffer(nil, 256<<20)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		output, err := RunCase(lines.Bytes())
		if err == nil {
			err = encoder.Encode(output)
		}
		if err != nil {
			return fmt.Errorf("vector on line %d: %w", lineNumber, err)
		}
	}
	return lines.Err()
}
