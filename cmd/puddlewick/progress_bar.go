package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// newProgressBar draws on standard error if that is a terminal.
func newProgressBar(command *cobra.Command, total int, description string) *progressbar.ProgressBar {
	file, isFile := command.ErrOrStderr().(*os.File)
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionSetDescription(description), progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
}
