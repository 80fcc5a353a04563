package wire

import (
	"slices"
	"strings"
)

// GetClientName returns the client of a Hello without its version.
func GetClientName(client []byte) string {
	name, _, _ := strings.Cut(string(client), "/")
	return name
}

// IsPenaltyExtended reports whether a penalty that minCount nodes extend to their member applies to its node
// of client. penalizedClients has the client of each of the member's penalized nodes (NET-MEMBER-2).
func IsPenaltyExtended(penalizedClients []string, minCount int, client string) bool {
	return len(penalizedClients) >= minCount && (penalizedClients[0] == client || slices.Min(penalizedClients) != slices.Max(penalizedClients))
}
