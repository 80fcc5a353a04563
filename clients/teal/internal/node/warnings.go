package node

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	stalledFinalitySlots    = 16
	pinErrorIntervalSlots   = 32
	newAbsenceIntervalSlots = 4
	credentialWarningPeriod = 30 * 24 * time.Hour
)

// warning limits how often a lasting condition is logged (NODE-WARN-1).
type warning struct {
	// loggedSlot is the slot of the last message, or nil if the condition has ended since.
	loggedSlot *int64
}

// updateCondition reports whether to log: when the condition begins, after each intervalSlots, and after the clock has stepped back.
func (w *warning) updateCondition(isActive bool, slot, intervalSlots int64) bool {
	switch {
	case !isActive:
		w.loggedSlot = nil
	case w.loggedSlot == nil || slot < *w.loggedSlot || slot-*w.loggedSlot >= intervalSlots:
		w.loggedSlot = new(slot)
		return true
	}
	return false
}

type warningState struct {
	absence, stall, credential, pin warning
	absentMembers                   []uint64 // As last logged.
}

// Participation describes the absent groups of the head's two sets, with the stakes of the weaker set (GRID-ABSENT-1).
type Participation struct {
	TotalStake, AbsentStake uint64
	AbsentGroups            []types.SetEntry
}

func (p Participation) getVotingRatio() float64 {
	return float64(p.TotalStake-p.AbsentStake) / float64(p.TotalStake)
}

func (p Participation) countByMember() map[uint64]int {
	counts := map[uint64]int{}
	for _, entry := range p.AbsentGroups {
		counts[entry.Member]++
	}
	return counts
}

func (s *Snapshot) getMemberName(member uint64) string {
	if member >= uint64(len(s.HeadCore.Members)) {
		return ""
	}
	return strings.ToValidUTF8(string(bytes.TrimRight(s.HeadCore.Members[member].Name[:], "\x00")), "?")
}

// logWarnings logs the conditions that need an operator's action (NODE-WARN-1).
func (s *scheduler) logWarnings(snapshot *Snapshot, slot int64) {
	epochSlots := int64(s.Network.SlotsPerEpoch)
	logIfDue := func(current *warning, isActive bool, intervalSlots int64, message string, attributes ...any) bool {
		isDue := current.updateCondition(isActive, slot, intervalSlots)
		if isDue {
			s.Logger.Warn(message, attributes...)
		}
		return isDue
	}
	credential := &s.GetHello().Credential.Credential
	logIfDue(&s.warnings.credential, snapshot.IsReady() && credential.IsExpired(s.GetTimeMs()+credentialWarningPeriod.Milliseconds()), epochSlots,
		"the credential expires soon", "expiry_time", time.Unix(int64(credential.ExpiryTime), 0).UTC())

	participation := s.Votes.GetParticipation()
	members, absenceInterval := slices.Sorted(maps.Keys(participation.countByMember())), epochSlots
	var names []string
	for _, member := range members {
		names = append(names, snapshot.getMemberName(member))
		if !slices.Contains(s.warnings.absentMembers, member) {
			absenceInterval = min(epochSlots, newAbsenceIntervalSlots)
		}
	}
	attributes := []any{"members", strings.Join(names, ", "), "voting_stake", fmt.Sprintf("%.1f%%", 100*participation.getVotingRatio())}
	isLogged := logIfDue(&s.warnings.absence, snapshot.IsReady() && len(members) > 0, absenceInterval, "groups are not voting", attributes...)
	if isLogged {
		s.warnings.absentMembers = members
	}
	isStalled := 3*participation.AbsentStake > participation.TotalStake || int64(snapshot.GetHead().Header.GetJustifiedSlot()) < slot-stalledFinalitySlots
	logIfDue(&s.warnings.stall, snapshot.IsReady() &&
		isStalled, epochSlots, "finality has stalled", append(attributes, "finalized_slot", snapshot.GetFinalized().Header.GetSlot())...)
}

// logUpgradeWarning follows each change of the chain, so that the warning precedes any report of that head (FC-UPGRADE-1).
func (c *ChainService) logUpgradeWarning() {
	n, upgrade := c.node, c.chain.GetHeadState().Core.GetUpgrade()
	isDue := c.upgradeWarning.updateCondition(upgrade.Version > types.LatestVersion, n.GetClockSlot(), int64(n.Network.SlotsPerEpoch))
	if isDue {
		n.Logger.Warn("this program lacks a scheduled protocol version: upgrade it (FC-UPGRADE-1)",
			"version", uint64(upgrade.Version), "epoch", n.Network.GetEpoch(upgrade.Slot))
	}
}

// logUnavailablePin applies step 3 of SYNC-PIN-2. A new peer ends the condition until it has answered, which
// does not restart the interval.
func (s *scheduler) logUnavailablePin(slot int64) {
	earliestSlot, isUnavailable := s.Syncer.FindPinUnavailability()
	if !isUnavailable {
		return
	}
	isDue := s.warnings.pin.updateCondition(true, slot, pinErrorIntervalSlots)
	if isDue {
		s.Logger.Error("no peer has the pinned block: set a newer pin in --wss-checkpoint, or add a boot node with that history (SYNC-PIN-2)",
			"wss_checkpoint", fmt.Sprintf("%#x:%d", s.pin.Root, s.pin.Epoch), "earliest_slot", earliestSlot)
	}
}
