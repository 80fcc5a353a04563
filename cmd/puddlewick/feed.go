package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	cursorFileVersion    = 1
	retryWarningInterval = 30 * time.Second
)

// cursorFile is the content of --cursor-file.
type cursorFile struct {
	FormatVersion int        `json:"format_version"`
	GenesisRoot   types.Root `json:"genesis_root"`
	Member        uint64     `json:"member"`
	Cursor        sdk.Cursor `json:"cursor"`
	// Pin is the latest validator set that the feed has seen.
	Pin sdk.Pin `json:"pin,omitzero"`
}

// loadCursor leaves the cursor unchanged if the file does not exist.
func (f *cursorFile) loadCursor(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// A file without a cursor must not restart the feed, which would book every payment again.
	missing := sdk.Cursor{Index: math.MaxUint64}
	stored := cursorFile{Cursor: missing}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.Cursor == missing {
		err = errors.New("it has no cursor, expected POSITION-INDEX-CHAIN")
	}
	f.Cursor, f.Pin = stored.Cursor, stored.Pin
	if err == nil && stored != *f {
		err = fmt.Errorf("format_version=%d genesis_root=%s member=%d, expected %d, %s and %d",
			stored.FormatVersion, stored.GenesisRoot, stored.Member, f.FormatVersion, f.GenesisRoot, f.Member)
	}
	if err != nil {
		return fmt.Errorf("--cursor-file %s: %w", path, err)
	}
	f.Cursor.ChainID = cmp.Or(f.Cursor.ChainID, sdk.NewChainID(f.GenesisRoot)) // The file binds an unbound cursor.
	return nil
}

func (f *cursorFile) storeCursor(path string) error {
	var content bytes.Buffer
	if err := printJSON(&content, f); err != nil {
		return err
	}
	return durable.WriteFile(path, content.Bytes(), 0o644)
}

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed --member INDEX",
		Short: "List a member's finalized transfers, incoming and outgoing",
		Long: "List a member's finalized transfers in chain order. Each line has the cursor that resumes after it, on any node.\n" +
			"With --json, each line is one JSON object.",
		Args: cobra.NoArgs,
	}
	progress := cursorFile{FormatVersion: cursorFileVersion}
	addDecimalFlag(command, &progress.Member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.Flags().TextVar(&progress.Cursor, "cursor", sdk.Cursor{}, "start at this `cursor`, as an earlier run printed it")
	var fromSlot uint64
	addDecimalFlag(command, &fromSlot, "from-slot", "start at this `slot`")
	cursorPath := command.Flags().String("cursor-file", "", "start at the cursor in this `file`, and update it after each page is written")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file", "from-slot")
	isFollowing := command.Flags().Bool("follow", false, "keep listing new transfers until interrupted")
	flags, isJSON := addQueryFlags(command), addJSONFlag(command)

	warnings := rate.Sometimes{Interval: retryWarningInterval}
	flags.onRetry = func(err error) { warnings.Do(func() { command.PrintErrln("retrying:", err) }) }

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, verifier, err := c.openVerifyingPool(progress.Member)
		if err != nil {
			return err
		}
		progress.GenesisRoot = c.network.GenesisRoot
		if command.Flags().Changed("from-slot") {
			progress.Cursor = verifier.NewCursor(types.NewPlainPosition(min(fromSlot, types.SegmentBase-1)))
		}
		if command.Flags().Changed("cursor-file") {
			if err := progress.loadCursor(*cursorPath); err != nil {
				return err
			}
			// Fail now, not after the first page, if the file cannot be written.
			if err := progress.storeCursor(*cursorPath); err != nil {
				return err
			}
		}
		if err := verifier.AddPin(progress.Pin); err != nil {
			return err
		}
		if err := terminatePartialLine(command.OutOrStdout()); err != nil {
			return err
		}
		var freshness sdk.Freshness
		handlePage := func(page sdk.FeedPage) error {
			freshness = page.Freshness
			err := c.printFeedPage(command.OutOrStdout(), page, *isJSON)
			if err != nil || *cursorPath == "" || page.NextCursor == progress.Cursor {
				return err
			}
			if len(page.Items) > 0 {
				if err := syncOutput(command.OutOrStdout()); err != nil {
					return err
				}
			}
			progress.Cursor, progress.Pin = page.NextCursor, verifier.GetPin()
			return progress.storeCursor(*cursorPath)
		}
		if !*isFollowing {
			_, err := nodes.ReadFeed(command.Context(), progress.Member, progress.Cursor, handlePage)
			if err := c.recordFreshness(freshness, err); err != nil {
				return err
			}
			if *isJSON { // Standard output has only transfers.
				return json.NewEncoder(command.ErrOrStderr()).Encode(freshness)
			}
			_, err = fmt.Fprint(command.ErrOrStderr(), c.describeFreshness())
			return err
		}
		err = nodes.FollowFeed(command.Context(), progress.Member, progress.Cursor, handlePage)
		if command.Context().Err() != nil { // An interrupt is how it ends.
			return nil
		}
		return err
	}
	return command
}

// terminatePartialLine ends the line that a full disk or a crash has cut in a regular file, so that the next line is valid.
// A file that cannot be read gets a line end in any case.
func terminatePartialLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	if reader, err := os.Open(file.Name()); err == nil { // A shell opens standard output for writing only.
		defer reader.Close()
		var lastByte [1]byte
		if _, err := reader.ReadAt(lastByte[:], info.Size()-1); err == nil && lastByte[0] == '\n' {
			return nil
		}
	}
	_, err = file.WriteString("\n")
	return err
}

// syncOutput makes output durable if it is a regular file, so that a power loss cannot leave the cursor ahead of it.
func syncOutput(output io.Writer) error {
	file, isFile := output.(interface {
		Stat() (fs.FileInfo, error)
		Sync() error
	})
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

func (c *connection) printFeedPage(output io.Writer, page sdk.FeedPage, isJSON bool) error {
	writer := bufio.NewWriter(output)
	encoder := json.NewEncoder(writer)
	for _, item := range page.Items {
		line := c.newFeedItemOutput(item)
		line.Cursor = new(item.GetNextCursor())
		if !isJSON {
			fmt.Fprintf(writer, "%-34s %s\n", line.Cursor, c.describeFeedItem(item))
		} else if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return writer.Flush()
}
