package dashboard

import (
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"puddlewick.example/puddlewick/reference/types"
)

// formatCount groups the digits in thousands.
func formatCount[T int | int64 | uint64](count T) string {
	return message.NewPrinter(language.English).Sprintf("%d", count)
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
