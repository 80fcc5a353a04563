package governance

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// Description is an operation in plain terms. It is computed from the signed bytes alone.
type Description struct {
	Root types.Root `json:"root"`
	// Effects has one sentence for each thing that the operation does.
	Effects    []string  `json:"effects"`
	Authority  string    `json:"authority"`
	Nonce      uint64    `json:"nonce"`
	ExpirySlot uint64    `json:"expiry_slot"`
	ExpiryTime time.Time `json:"expiry_time,omitzero"`
	ApprovedBy []uint64  `json:"approved_by"`
}

// Describe explains the operation. config gives the currency and the slot clock.
func (f *File) Describe(config types.Config) (Description, error) {
	operation := f.Operation
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return Description{}, err
	}
	description := Description{
		Root: f.GetRoot(), Authority: fmt.Sprintf("member %d", operation.Member),
		Nonce: operation.Nonce, ExpirySlot: operation.ExpirySlot, ApprovedBy: []uint64{},
	}
	if types.IsConsortiumKind(operation.Kind) {
		description.Authority = "two thirds of the active members"
	}
	// A slot past the year 9999 has no RFC 3339 form; such an operation never expires in practice.
	if operation.ExpirySlot < types.MaxSlot {
		if expiryTime := time.UnixMilli(config.SlotStartMs(operation.ExpirySlot + 1)).UTC(); expiryTime.Year() <= 9999 {
			description.ExpiryTime = expiryTime
		}
	}
	for _, approval := range f.Approvals {
		description.ApprovedBy = append(description.ApprovedBy, approval.Member)
	}
	description.Effects, err = describePayload(payload, operation.Member, config)
	return description, err
}

func describePayload(payload types.Payload, member uint64, config types.Config) (effects []string, err error) {
	addEffect := func(format string, arguments ...any) { effects = append(effects, fmt.Sprintf(format, arguments...)) }
	formatMoney := func(amount uint64) string {
		return fmt.Sprintf("%s %s (%d minor units)", paymentfile.FormatAmount(amount, config.CurrencyDecimals), config.Currency[:], amount)
	}
	switch payload := payload.(type) {
	case *types.Issue:
		addEffect("Issue %s of new money to account %d.", formatMoney(payload.Amount), payload.Account)
	case *types.Redeem:
		addEffect("Redeem %s from account %d, and destroy that money.", formatMoney(payload.Amount), payload.Account)
	case *types.AdmitMember:
		addEffect("Admit the member %q with the key %s.", genesis.DecodeName(payload.Name), payload.PublicKey)
	case *types.RemoveMember:
		addEffect("Remove member %d for good. Its credentials stop working, and transfers from or to its accounts are rejected.", payload.Member)
	case *types.ChangeSet:
		addEffect("Change validator set %d. The change cannot be cancelled.", payload.SetNumber)
		for _, groupID := range payload.Removed {
			addEffect("Remove key group %d for good.", groupID)
		}
		for index, group := range payload.Added {
			publicKey, stake, err := genesis.SumValidators(group.Validators)
			if err != nil {
				return nil, fmt.Errorf("added[%d]: %w", index, err)
			}
			addEffect("Add a key group of member %d with %d validators, a stake of %d and the key %s.", group.Member, len(group.Validators), stake, publicKey)
		}
	case *types.RotateMemberKey:
		addEffect("Replace the key of member %d by %s. Credentials signed by its old key stop working.", payload.Member, payload.PublicKey)
	case *types.OpenAccounts:
		for _, publicKey := range payload.PublicKeys {
			addEffect("Open an account of member %d with the key %s.", member, publicKey)
		}
	case *types.RotateAccountKey:
		addEffect("Replace the key of account %d by %s.", payload.Account, payload.PublicKey)
	case *types.RevokeCredential:
		addEffect("Revoke the credential of member %d with serial %d.", member, payload.Serial)
	case *types.ScheduleUpgrade:
		addEffect("Move to protocol version %d at epoch %d. Nodes and signers that lack that version stop there.", payload.Version, payload.Epoch)
	case *types.SetAccountAllowance:
		addEffect("Allow member %d to open %d more accounts.", payload.Member, payload.Allowance)
	case *types.SetBlockLimit:
		addEffect("Limit each later block to %d transfers.", payload.BlockLimit)
	}
	return effects, nil
}

// CheckKeys fails if the operation would register a development key on a real network.
func (f *File) CheckKeys(config types.Config) error {
	payload, err := consensus.DecodePayload(f.Operation)
	if err != nil || config.IsDevelopment {
		return err
	}
	switch payload := payload.(type) {
	case *types.AdmitMember:
		return genesis.RefuseDevelopmentKeys(payload.PublicKey)
	case *types.RotateMemberKey:
		return genesis.RefuseDevelopmentKeys(payload.PublicKey)
	case *types.RotateAccountKey:
		return genesis.RefuseDevelopmentKeys(payload.PublicKey)
	case *types.OpenAccounts:
		return genesis.RefuseDevelopmentKeys(payload.PublicKeys...)
	case *types.ChangeSet:
		for _, group := range payload.Added {
			if err := genesis.RefuseDevelopmentValidators(group.Validators); err != nil {
				return err
			}
		}
	}
	return nil
}
