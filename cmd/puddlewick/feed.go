package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const cursorFileVersion = 1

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
	missing := sdk.Cursor{Slot: math.MaxUint64}
	stored := cursorFile{Cursor: missing}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.Cursor == missing {
		err = errors.New("it has no cursor, expected SLOT-INDEX")
	}
	f.Cursor, f.Pin = stored.Cursor, stored.Pin
	if err == nil && stored != *f {
		err = fmt.Errorf("format_version=%d genesis_root=%s member=%d, expected %d, %s and %d", stored.FormatVersion, stored.GenesisRoot, stored.Member, f.FormatVersion, f.GenesisRoot, f.Member)
	}
	if err != nil {
		return fmt.Errorf("--cursor-file %s: %w", path, err)
	}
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
	position := cursorFile{FormatVersion: cursorFileVersion}
	addDecimalFlag(command, &position.Member, "member", "the member's `index`")
	requireFlags(command, "member")
	command.Flags().TextVar(&position.Cursor, "cursor", sdk.Cursor{}, "start at this `SLOT-INDEX`")
	cursorPath := command.Flags().String("cursor-file", "", "start at the cursor in this `file`, and update it after each page is written")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	isFollowing := command.Flags().Bool("follow", false, "keep listing new transfers until interrupted")
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, verifier, err := c.openVerifyingPool(position.Member)
		if err != nil {
			return err
		}
		position.GenesisRoot = c.network.GenesisRoot
		if command.Flags().Changed("cursor-file") {
			if err := position.loadCursor(*cursorPath); err != nil {
				return err
			}
			// Fail now, not after the first page, if the file cannot be written.
			if err := position.storeCursor(*cursorPath); err != nil {
				return err
			}
		}
		if err := verifier.AddPin(position.Pin); err != nil {
			return err
		}
		if err := terminatePartialLine(command.OutOrStdout()); err != nil {
			return err
		}
		var finalizedSlot uint64
		handlePage := func(page sdk.FeedPage) error {
			finalizedSlot = page.FinalizedSlot
			err := c.printFeedPage(command.OutOrStdout(), page, *isJSON)
			if err != nil || *cursorPath == "" || page.NextCursor == position.Cursor {
				return err
			}
			if len(page.Items) > 0 {
				if err := syncOutput(command.OutOrStdout()); err != nil {
					return err
				}
			}
			position.Cursor, position.Pin = page.NextCursor, verifier.GetPin()
			return position.storeCursor(*cursorPath)
		}
		if !*isFollowing {
			members := []uint64{position.Member}
			endSlot, endError := c.selectCurrentNode(command.Context(), nodes, &sdk.Subject{SenderMembers: members, RecipientMembers: members})
			if endError != nil && !errors.Is(endError, sdk.ErrInconclusive) {
				return endError
			}
			if _, err := nodes.ReadFeed(command.Context(), position.Member, position.Cursor, handlePage); err != nil {
				return err
			}
			if endError != nil {
				return fmt.Errorf("the output is valid, but could lack payments after finalized slot=%d: %w", finalizedSlot, endError)
			}
			return checkEndSlot(finalizedSlot, endSlot)
		}
		err = nodes.FollowFeed(command.Context(), position.Member, position.Cursor, handlePage)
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
			fmt.Fprintf(writer, "%-12s %s\n", line.Cursor, c.describeFeedItem(item))
		} else if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return writer.Flush()
}
