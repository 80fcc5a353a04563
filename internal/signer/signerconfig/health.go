package signerconfig

import "puddlewick.example/puddlewick/protocol/types"

// Health is the body of a signer's /health.
type Health struct {
	// Status is ok, or not_voting with a Reason.
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	// GenesisRoot and GroupID identify the signer, because another one may have taken its port.
	GenesisRoot     types.Root `json:"genesis_root"`
	GroupID         *uint64    `json:"group_id,string"`
	UsableClients   int        `json:"usable_clients"`
	RequiredClients int        `json:"required_clients"`
	// HighestVersion is the highest protocol version that it implements. Signers up to release 0.4.0 omit it.
	HighestVersion uint64 `json:"highest_version,omitempty"`
}
