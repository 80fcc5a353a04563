package wire

import "slices"

// ExtendsPenalty reports whether the penalties of a member's nodes, whose clients are penalizedClients, extend to its
// node of client. That takes minCount of them, and one client's bug spares the other clients (NET-MEMBER-2).
func ExtendsPenalty(penalizedClients []string, minCount int, client string) bool {
	return len(penalizedClients) >= minCount &&
		slices.ContainsFunc(penalizedClients, func(penalized string) bool { return penalized == client || penalized != penalizedClients[0] })
}
