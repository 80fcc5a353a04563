package dashboard

import (
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"puddlewick.example/puddlewick/protocol/types"
)

// formatCount groups the digits in thousands.
func formatCount[T int | int64 | uint64](count T) string {
	return message.NewPrinter(language.English).Sprintf("%d", count)
}

// pluralize returns the form of a regular noun that follows count.
func pluralize[T int | int64 | uint64](count T, noun string) string {
	if count == 1 {
		return noun
	}
	return noun + "s"
}

func formatQuantity[T int | uint64](count T, noun string) string {
	return formatCount(count) + " " + pluralize(count, noun)
}

func formatDuration(duration time.Duration) string {
	if duration < 10*time.Minute {
		return fmt.Sprintf("%.1f s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}

func abbreviateRoot(root types.Root) string { return root.String()[:12] }

// getPercent returns 0 if total is 0.
func getPercent(part, total uint64) float64 { return 100 * float64(part) / float64(max(total, 1)) }
