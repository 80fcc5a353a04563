package governance

import (
	"cmp"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// Description is an operation in plain terms.
type Description struct {
	Root types.Root `json:"root"`
	// Effects has one sentence for each thing that the operation does.
	Effects    []string  `json:"effects"`
	Authority  string    `json:"authority"`
	Nonce      uint64    `json:"nonce"`
	ExpirySlot uint64    `json:"expiry_slot"`
	ExpiryTime time.Time `json:"expiry_time,omitzero"`
	ApprovedBy []uint64  `json:"approved_by"`
	// UnverifiedMembers have an approval only by a key that the state does not show to be theirs.
	UnverifiedMembers []uint64 `json:"unverified_members,omitempty"`
}

// Owners has the member of each account up to some state. *sdk.Owners implements it.
type Owners interface {
	GetAccountCount() uint64
	GetMember(account uint64) uint64
}

// AccountList implements Owners.
type AccountList []types.Account

// GetAccountCount implements Owners.
func (l AccountList) GetAccountCount() uint64 { return uint64(len(l)) }

// GetMember implements Owners.
func (l AccountList) GetMember(account uint64) uint64 { return l[account].Member }

// Describe explains the signed bytes of the operation. It takes the members' names and the accounts'
// owners from a state and never from the file, whose author could forge them. Neither ever changes,
// so the genesis state is sufficient for those that it has.
func (f *File) Describe(config types.Config, core *types.StateCore, owners Owners) (Description, error) {
	operation := f.Operation
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return Description{}, err
	}
	formatter := formatter{config, core, owners}
	description := Description{
		Root: f.GetRoot(), Authority: formatter.formatMember(operation.Member), Nonce: operation.Nonce,
		ExpirySlot: operation.ExpirySlot, ExpiryTime: getSlotTime(config, min(operation.ExpirySlot, types.MaxSlot)+1), ApprovedBy: []uint64{},
	}
	if types.IsConsortiumKind(operation.Kind) {
		description.Authority = "two thirds of the active members (from protocol version 2, also of the stake)"
	}
	approvals, unverifiedMembers := f.classifyApprovals(core)
	description.UnverifiedMembers = unverifiedMembers
	for _, approval := range approvals {
		description.ApprovedBy = append(description.ApprovedBy, approval.Member)
	}
	description.Effects, err = formatter.describePayload(payload, operation.Member)
	return description, err
}

// getSlotTime returns the start of a slot, or the zero time if that is past the year 9999 and so has no RFC 3339 form.
func getSlotTime(config types.Config, slot uint64) time.Time {
	if slot > types.MaxSlot {
		return time.Time{}
	}
	startTime := time.UnixMilli(config.SlotStartMs(slot)).UTC()
	if startTime.Year() > 9999 {
		return time.Time{}
	}
	return startTime
}

// FormatEpoch returns an epoch's number with its start time.
func FormatEpoch(config types.Config, epoch uint64) string {
	startTime := getSlotTime(config, min(epoch, types.MaxSlot+1)*config.SlotsPerEpoch)
	if startTime.IsZero() {
		return fmt.Sprintf("epoch %d (never in practice)", epoch)
	}
	return fmt.Sprintf("epoch %d (%s)", epoch, startTime.Format(time.RFC3339))
}

type formatter struct {
	config types.Config
	core   *types.StateCore
	owners Owners
}

func (f formatter) formatMoney(amount uint64) string {
	return fmt.Sprintf("%s %s (%d minor units)", paymentfile.FormatAmount(amount, f.config.CurrencyDecimals), f.config.Currency[:], amount)
}

func (f formatter) formatMember(member uint64) string {
	if member >= uint64(len(f.core.Members)) {
		return fmt.Sprintf("member %d (unknown at slot %d)", member, f.core.Position.GetSlot())
	}
	return fmt.Sprintf("member %d (%q)", member, GetMemberName(f.core, member))
}

func (f formatter) formatAccount(account uint64) string {
	if account >= f.owners.GetAccountCount() {
		return fmt.Sprintf("account %d (owner unknown at slot %d)", account, f.core.Position.GetSlot())
	}
	return fmt.Sprintf("account %d of %s", account, f.formatMember(f.owners.GetMember(account)))
}

func (f formatter) describePayload(payload types.Payload, member uint64) (effects []string, err error) {
	addEffect := func(format string, arguments ...any) { effects = append(effects, fmt.Sprintf(format, arguments...)) }
	switch payload := payload.(type) {
	case *types.Issue:
		addEffect("Issue %s of new money to %s.", f.formatMoney(payload.Amount), f.formatAccount(payload.Account))
	case *types.Redeem:
		addEffect("Redeem %s from %s, and destroy that money.", f.formatMoney(payload.Amount), f.formatAccount(payload.Account))
	case *types.AdmitMember:
		addEffect("Admit the member %q with the key %s.", genesis.DecodeName(payload.Name), payload.PublicKey)
	case *types.RemoveMember:
		addEffect("Remove %s for good. Its credentials stop working, and transfers from or to its accounts are rejected.", f.formatMember(payload.Member))
	case *types.ChangeSet:
		addEffect("Change validator set %d. The change cannot be cancelled.", payload.SetNumber)
		for _, groupID := range payload.Removed {
			addEffect("Remove %s for good.", f.formatGroup(groupID))
		}
		for index, group := range payload.Added {
			publicKey, stake, err := genesis.SumValidators(group.Validators)
			if err != nil {
				return nil, fmt.Errorf("added[%d]: %w", index, err)
			}
			addEffect("Add a key group of %s with %d validators, a stake of %d and the key %s.", f.formatMember(group.Member), len(group.Validators), stake, publicKey)
		}
	case *types.RotateMemberKey:
		addEffect("Replace the key of %s by %s. Credentials signed by its old key stop working.", f.formatMember(payload.Member), payload.PublicKey)
	case *types.OpenAccounts:
		for _, publicKey := range payload.PublicKeys {
			addEffect("Open an account of %s with the key %s.", f.formatMember(member), publicKey)
		}
	case *types.RotateAccountKey:
		addEffect("Replace the key of %s by %s.", f.formatAccount(payload.Account), payload.PublicKey)
	case *types.RevokeCredential:
		addEffect("Revoke the credential of %s with serial %d.", f.formatMember(member), payload.Serial)
	case *types.ScheduleUpgrade:
		addEffect("Move to protocol version %d at %s. Nodes that lack that version stop there.", payload.Version, FormatEpoch(f.config, payload.Epoch))
	case *types.SetAccountAllowance:
		addEffect("Allow %s to open %d more accounts.", f.formatMember(payload.Member), payload.Allowance)
	case *types.SetBlockLimit:
		addEffect("Limit each later block to %d transfers.", payload.BlockLimit)
	case *types.SetSegmentInterval:
		addEffect("Set the segment interval to %d ms. A slot has %d ms.", payload.SegmentIntervalMs, f.config.SlotDurationMs)
	case *types.SuspendMember:
		if payload.Suspension == 0 {
			addEffect("End the suspension of %s.", f.formatMember(payload.Member))
			break
		}
		addEffect("Suspend %s: reject the %s of all its accounts.", f.formatMember(payload.Member), cmp.Or(suspensionNames[payload.Suspension], "(invalid)"))
	case *types.BlockAccounts:
		addEffect("Replace the blocked accounts of %s: reject debits of %v, and credits of %v.", f.formatMember(member), payload.DebitBlocked, payload.CreditBlocked)
	}
	return effects, nil
}

func (f formatter) formatGroup(groupID uint64) string {
	if groupID >= uint64(len(f.core.Groups)) {
		return fmt.Sprintf("key group %d (owner unknown at slot %d)", groupID, f.core.Position.GetSlot())
	}
	return fmt.Sprintf("key group %d of %s", groupID, f.formatMember(f.core.Groups[groupID].Member))
}
