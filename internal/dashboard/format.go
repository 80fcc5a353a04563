package dashboard

import (
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
)

// formatCount groups the digits in thousands.
func formatCount[T int | int64 | uint64](count T) string {
	return message.NewPrinter(language.English).Sprintf("%d", count)
}

// formatCountWithNoun returns the form of a regular noun that follows count.
func formatCountWithNoun[T int | int64 | uint64](count T, noun string) string {
	if count == 1 {
		return noun
	}
	return noun + "s"
}

func formatQuantity[T int | uint64](count T, noun string) string {
	return formatCount(count) + " " + formatCountWithNoun(count, noun)
}

func formatDuration(duration time.Duration) string {
	if duration < 10*time.Minute {
		return fmt.Sprintf("%.1f s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}

func abbreviateRoot(root types.Root) string { return root.String()[:12] }

func formatTime(value time.Time) string { return value.UTC().Format(time.DateTime) + " UTC" }

func formatSlotTime(config types.Config, slot uint64) string {
	return formatTime(time.UnixMilli(config.SlotStartMs(slot)))
}

// formatMoney returns minor units as major units with grouped digits, and the currency's code.
func formatMoney(config types.Config, minorUnits uint64) string {
	amount := paymentfile.FormatAmount(minorUnits, config.CurrencyDecimals)
	majorUnits, _, _ := strings.Cut(amount, ".")
	for index := len(majorUnits) - 3; index > 0; index -= 3 {
		amount = amount[:index] + "," + amount[index:]
	}
	return amount + " " + string(config.Currency[:])
}

// formatMember accepts a nil core.
func formatMember(core *types.StateCore, member uint64) string {
	if core == nil || member >= uint64(len(core.Members)) {
		return fmt.Sprintf("member %d", member)
	}
	return fmt.Sprintf("%s (%d)", governance.GetMemberName(core, member), member)
}

// formatPosition returns the slot and, for a segment, which one it is.
func formatPosition(position types.Position) string {
	switch {
	case !position.IsSegment():
		return fmt.Sprint(position.GetSlot())
	case position.GetView() == 0:
		return fmt.Sprintf("%d, segment %d", position.GetSlot(), position.GetNumber())
	}
	return fmt.Sprintf("%d, segment %d of view %d", position.GetSlot(), position.GetNumber(), position.GetView())
}
