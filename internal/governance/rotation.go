package governance

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// GetRotation returns the payload of a rotation of a member's key, and nil for any other operation.
func (f *File) GetRotation() *types.RotateMemberKey {
	payload, err := consensus.DecodePayload(f.Operation)
	rotation, isRotation := payload.(*types.RotateMemberKey)
	if err != nil || !isRotation {
		return nil
	}
	return rotation
}

// CheckPossession fails for a rotation that its new key has not signed. A key that nobody holds cuts
// off the member's nodes, and with over a third of the stake nothing could correct it (GOV-5).
// A development network is exempt, because its operations are approved and submitted in one step.
func (f *File) CheckPossession(config types.Config) error {
	rotation := f.GetRotation()
	if rotation == nil || config.IsDevelopment ||
		slices.ContainsFunc(f.Approvals, func(approval Approval) bool { return approval.PublicKey == rotation.PublicKey }) {
		return nil
	}
	return fmt.Errorf("the new public_key=%s has not signed this operation, so it may be mistyped; "+
		"member %d must run `governance sign FILE --member-key NEXT_KEY --member %[2]d` before it can be submitted", rotation.PublicKey, rotation.Member)
}
