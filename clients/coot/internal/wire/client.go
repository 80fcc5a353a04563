package wire

import (
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// GetClientName returns the client of a Hello without its version.
func GetClientName(hello *types.Hello) string {
	name, _, _ := strings.Cut(string(hello.Client), "/")
	return name
}

// IsPenaltyExtended reports whether a penalty of at least minCount of a member's nodes, which run penalizedClients,
// extends to its nodes that run client (NET-MEMBER-2).
func IsPenaltyExtended(penalizedClients []string, minCount int, client string) bool {
	return len(penalizedClients) >= minCount && (penalizedClients[0] == client || slices.Min(penalizedClients) != slices.Max(penalizedClients))
}
