package config

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

var booleanWords = map[string]bool{"true": true, "yes": true, "on": true, "false": false, "no": false, "off": false}

// parseDecimal refuses a leading zero, which other parsers read as octal (NODE-FLAGS-1).
func parseDecimal(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || len(text) > 1 && text[0] == '0' {
		return 0, fmt.Errorf("value=%q, expected a decimal number without a leading zero", text)
	}
	return value, nil
}

// decimalValue restricts an integer flag to parseDecimal's form.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if _, err := parseDecimal(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}

// memberList is a flag with member indices. It implements pflag.Value and pflag.SliceValue.
type memberList []uint64

func (*memberList) Type() string { return "indices" }

func (l *memberList) String() string { return strings.Join(l.GetSlice(), ",") }

func (l *memberList) Set(text string) error {
	return l.Replace(append(l.GetSlice(), strings.FieldsFunc(text, func(character rune) bool { return character == ',' })...))
}

func (l *memberList) Append(text string) error {
	member, err := parseDecimal(strings.TrimSpace(text))
	if err != nil || member >= types.MaxMembers {
		return fmt.Errorf("member=%q, expected a decimal index below %d", text, types.MaxMembers)
	}
	*l = append(*l, member)
	return nil
}

func (l *memberList) Replace(texts []string) (err error) {
	*l = nil
	for _, text := range texts {
		err = errors.Join(err, l.Append(text))
	}
	return err
}

func (l *memberList) GetSlice() (texts []string) {
	for _, member := range *l {
		texts = append(texts, fmt.Sprint(member))
	}
	return texts
}
