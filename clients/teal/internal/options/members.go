package options

import (
	"fmt"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// MemberList is a flag with comma-separated member indices. It implements pflag.Value.
type MemberList []uint64

// Set appends the indices in text.
func (l *MemberList) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		member, err := strconv.ParseUint(strings.TrimSpace(item), 10, 64)
		if err != nil || member >= types.MaxMembers || !decimalPattern.MatchString(strings.TrimSpace(item)) {
			return fmt.Errorf("member=%q, expected a decimal index below %d", item, types.MaxMembers)
		}
		*l = append(*l, member)
	}
	return nil
}

func (l *MemberList) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]uint64(*l)), "[]"), " ", ",")
}

// Type names the value in the help text.
func (*MemberList) Type() string { return "members" }
