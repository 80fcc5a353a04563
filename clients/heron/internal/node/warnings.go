package node

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits of NODE-WARN-1.
const (
	stalledJustificationSlots = 16
	minAbsenceWarningSlots    = 4
	expiryWarningPeriod       = 30 * 24 * time.Hour
)

// warner logs each condition when it begins, and again in each epoch while it lasts.
type warner struct {
	core   *core.Core
	logger *slog.Logger
	// warnedSlots holds the clock slot of the latest warning for each condition that holds, by message.
	warnedSlots map[string]int64
	// absentMembers is the subject of the latest warning about absent groups.
	absentMembers map[uint64]int
}

func (w *warner) warnIf(isTrue bool, message string, attributes ...any) (hasWarned bool) {
	clockSlot := w.core.Chain.GetClockSlot()
	warnedSlot, wasTrue := w.warnedSlots[message]
	if !isTrue {
		delete(w.warnedSlots, message)
		return false
	}
	if wasTrue && max(clockSlot-warnedSlot, warnedSlot-clockSlot) < int64(w.core.Config.SlotsPerEpoch) {
		return false
	}
	w.warnedSlots[message] = clockSlot
	w.logger.Warn(message, attributes...)
	return true
}

// checkConditions implements NODE-WARN-1 and step 1 of FC-UPGRADE-1.
func (w *warner) checkConditions(credentialExpiry uint64) {
	const absenceMessage = "groups are not voting"
	view, clockSlot := w.core.Chain.GetView(), w.core.Chain.GetClockSlot()
	head := &view.HeadState.Core
	w.warnIf(view.IsUpgradeScheduled(), "an upgrade is scheduled to a protocol version that this program lacks",
		"version", head.UpgradeVersion, "epoch", w.core.Config.GetEpoch(head.UpgradeSlot), "highest_version", types.HighestVersion)
	if !w.core.IsReady() {
		return
	}
	if credentialExpiry < uint64(time.UnixMilli(w.core.Chain.Clock.NowMs()).Add(expiryWarningPeriod).Unix()) {
		w.warnIf(true, "the credential expires soon", "expiry_time", time.Unix(int64(credentialExpiry), 0).UTC())
	}

	participation := w.core.Votes.GetParticipation()
	absentMembers := participation.CountAbsentByMember()
	var names []string
	for _, member := range slices.Sorted(maps.Keys(absentMembers)) {
		names = append(names, participation.Members[member].FormatName())
		if w.absentMembers[member] == 0 && clockSlot-w.warnedSlots[absenceMessage] >= minAbsenceWarningSlots {
			delete(w.warnedSlots, absenceMessage)
		}
	}
	attributes := []any{"members", strings.Join(names, ", "), "voting_stake_ratio", math.Round(1000*participation.GetVotingRatio()) / 1000}
	hasWarned := w.warnIf(len(names) > 0, absenceMessage, attributes...)
	if hasWarned {
		w.absentMembers = absentMembers
	}
	isStalled := !state.IsTwoThirds(participation.TotalStake-participation.AbsentStake, participation.TotalStake) ||
		types.IsOlder(head.Justified.Position.GetSlot(), clockSlot, stalledJustificationSlots)
	w.warnIf(isStalled, "finality has stalled", append(attributes, "finalized_slot", view.Finalized.Header.GetSlot())...)
}
