// Package governance drafts, describes, approves and submits the operations of spec/transition.md.
// An operation travels between members as a file, so that each can sign it offline.
package governance

import (
	"bytes"
	"cmp"
	"crypto"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	formatVersion = 1
	// maxApprovalCount is the limit of File.Approvals.
	maxApprovalCount = 4 * types.MaxMembers
)

// File is an operation with the approvals collected so far. It holds no secret.
type File struct {
	FormatVersion uint64          `json:"format_version"`
	GenesisRoot   types.Root      `json:"genesis_root"`
	Operation     types.Operation `json:"operation"`
	// Approvals is in ascending order of member and key. Only the state shows which key is a member's,
	// so an approval by one key never replaces that by another.
	Approvals []Approval `json:"approvals" limit:"1024"`
}

// Approval is a signature with the key that made it, so that it can be checked without the state.
type Approval struct {
	Member    uint64            `json:"member"`
	PublicKey types.EdKey       `json:"public_key"`
	Signature types.EdSignature `json:"signature"`
}

func compareApprovals(first, second Approval) int {
	return cmp.Or(cmp.Compare(first.Member, second.Member), bytes.Compare(first.PublicKey[:], second.PublicKey[:]))
}

// NewFile drafts an operation with its authority's next nonce in core. member is ignored for a consortium kind.
func NewFile(genesisRoot types.Root, core *types.StateCore, payload types.Payload, member, expirySlot uint64) (*File, error) {
	if types.IsConsortiumKind(payload.Kind()) {
		member = 0
	} else if err := CheckActiveMember(core, member); err != nil {
		return nil, err
	}
	operation, err := types.NewOperation(payload, member, getNextNonce(core, payload.Kind(), member), expirySlot)
	return &File{FormatVersion: formatVersion, GenesisRoot: genesisRoot, Operation: operation}, err
}

// getNextNonce requires that member exists in core, unless kind is one of the consortium.
func getNextNonce(core *types.StateCore, kind uint8, member uint64) uint64 {
	if types.IsConsortiumKind(kind) {
		return core.GovernanceNonce
	}
	return core.Members[member].Nonce
}

// ReadFile reads an operation for the chain genesisRoot and verifies each approval under its stated key.
func ReadFile(path string, genesisRoot types.Root) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parseFile(content, genesisRoot)
	if err != nil {
		return nil, fmt.Errorf("operation file %s: %w", path, err)
	}
	return file, nil
}

func parseFile(content []byte, genesisRoot types.Root) (*File, error) {
	var file File
	if err := ssz.UnmarshalJSON(content, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version=%d, expected %d", file.FormatVersion, formatVersion)
	}
	if file.GenesisRoot != genesisRoot {
		return nil, fmt.Errorf("genesis_root=%s, expected this network's, %s", file.GenesisRoot, genesisRoot)
	}
	if _, err := consensus.DecodePayload(file.Operation); err != nil {
		return nil, err
	}
	for index, approval := range file.Approvals {
		if index > 0 && compareApprovals(approval, file.Approvals[index-1]) <= 0 {
			return nil, fmt.Errorf("approvals[%d].member=%d, expected ascending members and keys", index, approval.Member)
		}
		if !types.VerifyEd(approval.PublicKey, file.Operation, genesisRoot, approval.Signature) {
			return nil, fmt.Errorf("GOV-6: the approval of member=%d does not verify; the file was changed after that member signed it", approval.Member)
		}
	}
	return &file, nil
}

// Write saves the file. It replaces an existing file only if that holds the same operation, and
// keeps the approvals in it, so that no collected signature is lost.
func (f *File) Write(path string) error {
	if _, err := os.Lstat(path); err == nil {
		existing, err := ReadFile(path, f.GenesisRoot)
		if err == nil {
			err = existing.Merge(f)
		}
		if err != nil {
			return fmt.Errorf("%s exists and is not replaced: %w", path, err)
		}
		f = existing
	}
	if len(f.Approvals) > maxApprovalCount {
		return fmt.Errorf("%s is not written: approval count=%d, expected at most %d", path, len(f.Approvals), maxApprovalCount)
	}
	var content bytes.Buffer
	if err := json.Indent(&content, ssz.MarshalJSON(f), "", "  "); err != nil {
		return err
	}
	return durable.UpdateFile(path, append(content.Bytes(), '\n'), 0o644)
}

// GetRoot returns root(operation), which members compare over a second channel before they sign.
func (f *File) GetRoot() types.Root { return ssz.HashTreeRoot(f.Operation) }

// Approve adds member's approval by key.
func (f *File) Approve(member uint64, key crypto.Signer) error {
	if member >= types.MaxMembers {
		return fmt.Errorf("member=%d, expected below %d", member, types.MaxMembers)
	}
	if !types.IsConsortiumKind(f.Operation.Kind) && member != f.Operation.Member {
		return fmt.Errorf("GOV-5: member=%d cannot approve this operation, expected member=%d alone", member, f.Operation.Member)
	}
	signature, err := keys.SignMessage(key, f.Operation, f.GenesisRoot)
	if err != nil {
		return err
	}
	f.addApproval(Approval{Member: member, PublicKey: keys.GetPublicKey(key), Signature: signature})
	return nil
}

func (f *File) addApproval(approval Approval) {
	index, isPresent := slices.BinarySearchFunc(f.Approvals, approval, compareApprovals)
	if isPresent {
		f.Approvals[index] = approval
	} else {
		f.Approvals = slices.Insert(f.Approvals, index, approval)
	}
}

// Merge adds the approvals of another copy of the same operation.
func (f *File) Merge(other *File) error {
	if other.GetRoot() != f.GetRoot() {
		return fmt.Errorf("operation root=%s, expected %s", other.GetRoot(), f.GetRoot())
	}
	for _, approval := range other.Approvals {
		f.addApproval(approval)
	}
	return nil
}

// classifyApprovals returns the approvals under the key of an active member in core, and the members
// that have only other approvals. A rotation's signature by its new key is neither.
func (f *File) classifyApprovals(core *types.StateCore) (verified []types.Approval, unverifiedMembers []uint64) {
	isVerified, rotation := map[uint64]bool{}, f.GetRotation()
	for _, approval := range f.Approvals {
		if CheckActiveMember(core, approval.Member) == nil && core.Members[approval.Member].PublicKey == approval.PublicKey {
			verified = append(verified, types.Approval{Member: approval.Member, Signature: approval.Signature})
			isVerified[approval.Member] = true
		} else if rotation == nil || approval.PublicKey != rotation.PublicKey {
			unverifiedMembers = append(unverifiedMembers, approval.Member)
		}
	}
	return verified, slices.DeleteFunc(slices.Compact(unverifiedMembers), func(member uint64) bool { return isVerified[member] })
}

// SelectApprovals returns the operation with the approvals that count in core. It fails if they are
// too few, or hold too little stake (GOV-5).
func (f *File) SelectApprovals(core *types.StateCore) (types.SignedOperation, error) {
	approvals, unverifiedMembers := f.classifyApprovals(core)
	signed := types.SignedOperation{Operation: f.Operation, Approvals: approvals}
	err := checkApprovers(core, signed)
	if err != nil && len(unverifiedMembers) > 0 {
		err = fmt.Errorf("%w; members %v are not active or did not sign with their current key", err, unverifiedMembers)
	}
	return signed, err
}

func checkApprovers(core *types.StateCore, signed types.SignedOperation) error {
	requiredCount := GetRequiredApprovals(core, signed.Operation.Kind)
	if len(signed.Approvals) < requiredCount {
		return fmt.Errorf("GOV-5: approval count=%d, expected %d", len(signed.Approvals), requiredCount)
	}
	if !types.IsConsortiumKind(signed.Operation.Kind) || core.GetVersion(core.Position.GetSlot()+1) < types.Version2 {
		return nil
	}
	stakeByMember, totalStake := SumStakeByMember(core)
	var approvingStake uint64
	for _, approval := range signed.Approvals {
		approvingStake += stakeByMember[approval.Member]
	}
	if 3*approvingStake < 2*totalStake {
		return fmt.Errorf("GOV-5: the approving members hold stake=%d, expected two thirds of %d", approvingStake, totalStake)
	}
	return nil
}

// GetRequiredApprovals returns how many approvals an operation of this kind needs (GOV-5).
func GetRequiredApprovals(core *types.StateCore, kind uint8) int {
	if !types.IsConsortiumKind(kind) {
		return 1
	}
	activeCount := 0
	for _, member := range core.Members {
		if member.IsActive {
			activeCount++
		}
	}
	return (2*activeCount + 2) / 3
}
